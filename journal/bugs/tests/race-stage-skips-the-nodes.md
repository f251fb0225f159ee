# The race stage did not check real nodes and edges

Status: fixed in part.

**Found by** a reader of the tests. `make race` gave `-race` to `go test` alone, and the tests build the program with a `go build` of their own. So no node's or edge's process met the detector there.

**Fix.** The flag is now in `GOFLAGS`, which that build inherits. A race ends its node, and a node that ends by itself fails the test.

**Open.** The integration tests, and the adapters in the independent check, still run without the detector.
