package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/core/archive"
	"github.com/rootfence/rootfence/test/must"
)

// fakeS3 is a bucket of objects in one folder.
type fakeS3 struct {
	mu      sync.Mutex
	objects map[string][]byte
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func (s *fakeS3) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	name := strings.TrimPrefix(r.URL.Path, "/bucket/")
	data, exists := s.objects[name]
	switch {
	case name == "":
		fmt.Fprint(w, "<ListBucketResult>")
		for name := range s.objects {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	case r.Method == http.MethodPut && exists && r.Header.Get("If-None-Match") == "*":
		refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
	case r.Method == http.MethodPut:
		s.objects[name] = must.Get(io.ReadAll(r.Body))
	case !exists:
		refuse(w, http.StatusNotFound, "NoSuchKey")
	default:
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(data))
	}
}

// front stands between the client and the store.
type front func(store http.Handler, w http.ResponseWriter, r *http.Request)

func behind(t *testing.T, f front) *bucket {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
	store := &fakeS3{objects: map[string][]byte{"old": []byte("0123456789")}}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { f(store, w, r) }))
	t.Cleanup(server.Close)
	return must.Get(Open(t.Context(), "s3://bucket?region=here&endpoint="+server.URL)).(*bucket)
}

func failing(status int, code string) front {
	return func(_ http.Handler, w http.ResponseWriter, _ *http.Request) { refuse(w, status, code) }
}

// strangers answer in the store's place.
var strangers = map[string]front{
	"a load balancer's 404": func(_ http.Handler, w http.ResponseWriter, r *http.Request) { http.NotFound(w, r) },
	"an empty 404": func(_ http.Handler, w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNotFound)
	},
	"a web page": func(_ http.Handler, w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		fmt.Fprint(w, "<html><p>Sign in</p></html>")
	},
}

func TestPassingFaultsChangeNoAnswer(t *testing.T) {
	faults := map[string]front{
		"SlowDown":              failing(http.StatusServiceUnavailable, "SlowDown"),
		"429":                   failing(http.StatusTooManyRequests, "TooManyRequests"),
		"a load balancer's 404": strangers["a load balancer's 404"],
		"a stall": func(_ http.Handler, _ http.ResponseWriter, r *http.Request) {
			must.Get(io.ReadAll(r.Body))
			<-r.Context().Done()
		},
		"an answer that is lost": func(store http.Handler, _ http.ResponseWriter, r *http.Request) {
			store.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		},
		"a range that is ignored": func(store http.Handler, w http.ResponseWriter, r *http.Request) {
			r.Header.Del("Range")
			store.ServeHTTP(w, r)
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			var requests atomic.Int32
			b := behind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
				if requests.Add(1)%3 == 0 {
					store.ServeHTTP(w, r)
				} else {
					fault(store, w, r)
				}
			})
			b.stall = 50 * time.Millisecond
			must.Do(t, errors.Join(b.Put("a", []byte("x")), b.Create("b", []byte("y"))))
			got := fmt.Sprintf("%s %s %v",
				must.Get(b.Get("old", 2, 3)), must.Get(b.Get("b", 0, 9)), must.Get(b.List("")))
			if want := "234 y [a b old]"; got != want {
				t.Errorf("got %s, want %s", got, want)
			}
		})
	}
}

func TestOnlyTheStoreCanSayThatAnObjectIsMissing(t *testing.T) {
	if _, err := behind(t, http.Handler.ServeHTTP).Get("new", 0, 1); !errors.Is(err, archive.ErrMissing) {
		t.Errorf("the store's own 404 gives %v", err)
	}
	check := func(name string, f front, want string) {
		b := behind(t, f)
		b.patience = 0
		_, getting := b.Get("old", 0, 1)
		_, listing := b.List("")
		for _, err := range []error{getting, listing, b.Create("new", nil)} {
			if err == nil || errors.Is(err, archive.ErrMissing) || !strings.Contains(err.Error(), want) {
				t.Errorf("%s gives %v", name, err)
			}
		}
	}
	for name, stranger := range strangers {
		check(name, stranger, "load balancer")
	}
	check("throttling that lasts", failing(http.StatusServiceUnavailable, "SlowDown"), "try again later")
	check("a refusal", failing(http.StatusForbidden, "AccessDenied"), "refuses these credentials")
}

func TestMissingCredentialsAreNamed(t *testing.T) {
	for _, variable := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"} {
		b := behind(t, failing(http.StatusForbidden, "AccessDenied"))
		t.Setenv(variable, "")
		if err := b.Put("a", nil); err == nil || !strings.Contains(err.Error(), variable) {
			t.Errorf("without %s: %v", variable, err)
		}
	}
}

func TestOneOfManyCreatesAnObject(t *testing.T) {
	for _, store := range []archive.Store{directory(t.TempDir()), behind(t, http.Handler.ServeHTTP)} {
		var callers sync.WaitGroup
		results := make([]error, 16)
		for i := range results {
			callers.Go(func() { results[i] = store.Create("claim", []byte{byte(i)}) })
		}
		callers.Wait()
		winner := must.Get(store.Get("claim", 0, 9))
		for i, err := range results {
			if won := i == int(winner[0]); won && err != nil || !won && !errors.Is(err, archive.ErrExists) {
				t.Errorf("%T: caller %d got %v, and the object is %v", store, i, err, winner)
			}
		}
		must.Do(t, store.Create("claim", winner))
	}
}

func TestCreateAtAStoreWithoutConditions(t *testing.T) {
	b := behind(t, func(store http.Handler, w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("If-None-Match") != "" {
			refuse(w, http.StatusNotImplemented, "NotImplemented")
		} else {
			store.ServeHTTP(w, r)
		}
	})
	must.Do(t, b.Create("new", []byte("x")))
	if err := b.Create("new", []byte("y")); !errors.Is(err, archive.ErrExists) {
		t.Errorf("got %v", err)
	}
}
