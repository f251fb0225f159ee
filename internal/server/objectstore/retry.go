package objectstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/rootfence/rootfence/internal/base/backoff"
	"github.com/rootfence/rootfence/internal/base/pause"
)

// fewAttempts is how often a call is tried whose failure may well last, such as a refused connection.
const fewAttempts = 5

var errStalled = errors.New("it has stopped answering")

// isBusy reports whether the store is there, and has failed only for now.
func isBusy(err error) bool {
	switch answer := minio.ToErrorResponse(err); answer.StatusCode {
	case http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusInternalServerError,
		http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return true
	default:
		return errors.Is(err, errStalled) || answer.Code == "RequestTimeout" || answer.Code == "SlowDown" ||
			answer.Code == "ConditionalRequestConflict"
	}
}

// insist repeats an attempt until the store itself has given a lasting answer, or the call's patience has run out.
func (b *bucket) insist(attempt func(context.Context) error) error {
	giveUp, stall := time.Now().Add(b.patience), b.stall
	for failures := 1; ; failures++ {
		err := watch(b.life, stall, attempt)
		unanswered := err != nil && minio.ToErrorResponse(err).StatusCode == 0
		if again := isBusy(err) || unanswered && failures < fewAttempts; !again || time.Now().After(giveUp) ||
			!pause.For(b.life, backoff.DelayAfterOverload(failures)) {
			return err
		}
		if errors.Is(err, errStalled) {
			stall *= 2
		}
	}
}

// progressKey is where an attempt's context has the function that notes its progress.
type progressKey struct{}

// watch ends an attempt that moves no byte for that long. A slow one may take as long as it needs.
func watch(ctx context.Context, stall time.Duration, attempt func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(stall, func() { cancel(errStalled) })
	defer timer.Stop()
	err := attempt(context.WithValue(ctx, progressKey{}, func() { timer.Reset(stall) }))
	if err != nil && errors.Is(context.Cause(ctx), errStalled) {
		return errStalled
	}
	return err
}

type watchedBody struct {
	io.ReadCloser
	progress func()
}

func (w watchedBody) Read(p []byte) (int, error) {
	defer w.progress()
	return w.ReadCloser.Read(p)
}

// storeOnly refuses the answers of whatever stands in front of the store. The S3 library would take a load
// balancer's 404 for a missing object, and its web page for an object or an empty folder.
type storeOnly struct{ http.RoundTripper }

func (s storeOnly) RoundTrip(request *http.Request) (*http.Response, error) {
	progress, watched := request.Context().Value(progressKey{}).(func())
	if watched && request.Body != nil && request.Body != http.NoBody {
		request = request.Clone(request.Context())
		request.Body = watchedBody{request.Body, progress}
	}
	response, err := s.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if watched {
		response.Body = watchedBody{response.Body, progress}
	}
	switch {
	case response.StatusCode == http.StatusNotFound:
		const maxErrorBytes = 64 << 10
		defer response.Body.Close()
		var answer minio.ErrorResponse
		body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
		if err == nil && xml.Unmarshal(body, &answer) == nil && answer.Code != "" {
			response.Body = io.NopCloser(bytes.NewReader(body))
			return response, nil
		}
	case response.StatusCode == http.StatusOK && request.Method == http.MethodGet &&
		strings.HasPrefix(response.Header.Get("Content-Type"), "text/html"):
		response.Body.Close()
	default:
		return response, nil
	}
	return nil, fmt.Errorf("the answer %q is not an S3 store's; check the endpoint, and any proxy or load balancer "+
		"in front of it", response.Status)
}
