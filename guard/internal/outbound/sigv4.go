package outbound

import (
	"bytes"
	"io"
	"net/http"
	"strings"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"
)

// PayloadHashHeader has the SHA-256 of a signed request's body. A request without it is sent with an unsigned body.
const PayloadHashHeader = "X-Amz-Content-Sha256"

// Signs reports whether requests get an AWS Signature Version 4 for S3.
func (s *Secrets) Signs() bool { return s.file.settings[awsKeyID] != "" }

// sign returns the request with its signature, and with its path and query spelled as they were signed.
func (f *file) sign(request *http.Request) *http.Request {
	signed := request.Clone(request.Context())
	signed.URL.Opaque, signed.URL.RawPath = "", s3utils.EncodePath(signed.URL.Path)
	if signed.Header.Get(PayloadHashHeader) == "" {
		signed.Header.Set(PayloadHashHeader, "UNSIGNED-PAYLOAD")
	}
	s := f.settings
	return signer.SignV4(*signed, s[awsKeyID], s[awsSecret], s[awsSession], s[awsRegion])
}

// withoutSignature masks the request's signature in the body of an error. S3 quotes one that it refuses,
// and an agent could use it to send the request past the proxy.
func withoutSignature(body io.ReadCloser, signed *http.Request) io.ReadCloser {
	authorization := signed.Header.Get("Authorization")
	return &errorBody{ReadCloser: body, signature: []byte(authorization[strings.LastIndexByte(authorization, '=')+1:])}
}

type errorBody struct {
	io.ReadCloser
	signature []byte
	masked    io.Reader
}

func (b *errorBody) Read(p []byte) (int, error) {
	if b.masked == nil {
		text, err := io.ReadAll(io.LimitReader(b.ReadCloser, MaxAnswer))
		if err != nil {
			return 0, err
		}
		b.masked = bytes.NewReader(bytes.ReplaceAll(text, b.signature, bytes.Repeat([]byte("*"), len(b.signature))))
		if len(text) == MaxAnswer {
			b.masked = io.MultiReader(b.masked, b.ReadCloser)
		}
	}
	return b.masked.Read(p)
}
