package relay

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"
)

func TestWhichKeysAreUsedAfterAFetch(t *testing.T) {
	issuer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, r.FormValue("answer"))
	}))
	defer issuer.Close()
	web := NewOutside(time.Minute)
	defer web.Close()
	key := func(id, more string) string {
		return fmt.Sprintf(`{"kty":"OKP","crv":"Ed25519","kid":%q,"x":"%sA%s"}`, id, strings.Repeat(id, 42), more)
	}
	set := func(keys string) string { return `{"keys":[` + keys + `]}` }
	answering := func(text string) string { return issuer.URL + "?answer=" + url.QueryEscape(text) }
	last, err := web.FetchKeys(t.Context(), answering(set(key("a", ""))), nil)
	if err != nil {
		t.Fatal(err)
	}
	many := strings.Repeat(key("b", "")+",", maxKeys)
	for _, c := range []struct {
		answer, want string
		fails        bool
	}{
		{`{"error":"down"}`, "a", true},
		{set(""), "", true},
		{set(many + key("c", "")), "", true},
		{set(many + key("a", "")), "a", true},
		{set(key("b", `=","x5t":"slip=`) + `,{"kty":"new"}`), "b", false},
		{set(key("b", "") + "," + key("c", "!")), "b", true},
	} {
		keys, err := web.FetchKeys(t.Context(), answering(c.answer), last)
		var ids []string
		for _, key := range keys {
			ids = append(ids, key.KeyID)
		}
		if strings.Join(ids, ",") != c.want || (err != nil) != c.fails {
			t.Errorf("%.200s gives the keys %q, and %v", c.answer, ids, err)
		}
	}
}
