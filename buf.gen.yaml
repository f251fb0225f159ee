version: v2
# The messages of common.proto get a Go package with no gRPC in it, so that reason and token need none.
plugins:
  - local: [go, run, google.golang.org/protobuf/cmd/protoc-gen-go@v1.36.12]
    out: .
    opt:
      - module=github.com/rootfence/rootfence
      - Mrootfence/v1/common.proto=github.com/rootfence/rootfence/api/commonv1;commonv1
  - local: [go, run, google.golang.org/grpc/cmd/protoc-gen-go-grpc@v1.6.2]
    out: .
    opt:
      - module=github.com/rootfence/rootfence
      - Mrootfence/v1/common.proto=github.com/rootfence/rootfence/api/commonv1;commonv1
  # Codecs without reflection, for batches of effects and spawns, certificates, signed leaves, and pages of the ledger. They do not check that text is UTF-8.
  - local: [go, run, github.com/planetscale/vtprotobuf/cmd/protoc-gen-go-vtproto@v0.6.1-0.20240319094008-0393e58bdf10]
    out: .
    opt:
      - module=github.com/rootfence/rootfence
      - Mrootfence/v1/common.proto=github.com/rootfence/rootfence/api/commonv1;commonv1
      - features=marshal+size+unmarshal_unsafe
    types:
      - rootfence.v1.SinkBatch
      - rootfence.v1.SinkAnswers
      - rootfence.v1.ListAcceptancesResponse
      - rootfence.v1.SpawnBatch
      - rootfence.v1.SpawnAnswers
      - rootfence.v1.StreamedCertificate
      - rootfence.leaf.v1.SignedLeaf
      - rootfence.internal.v1.SignedLeaves
