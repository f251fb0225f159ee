package gate_test

import (
	"encoding/base64"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/guard/internal/gate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/token"
)

func mint(root string) string {
	keyring := token.Keyring{Masters: map[uint16][]byte{0: []byte("master")}}
	return keyring.Mint(ident.Carrier{Birth: ident.NewRoot(root, 1), Ordinal: 1}, []string{"tools"})
}

func inBase64(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func TestATokenIsTakenOrRefusesItsRequest(t *testing.T) {
	own, other := mint("a"), mint("b")
	escaped := strings.Replace(own, "_", "%5F", 1)
	const taken, refused, unfenced = "taken", "refused", "unfenced"
	for _, c := range []struct{ target, headers, want string }{
		{"/", "Authorization: bearer " + own, taken},
		{"/", "Authorization: token " + own, taken},
		{"/", "Authorization: " + own, taken},
		{"/", `Authorization: Token token="` + own + `"`, taken},
		{"/", "Authorization: Basic " + inBase64(own+":"), taken},
		{"/", "Authorization: Basic " + inBase64("ada@example.com:"+own), taken},
		{"/", "X-Goog-Api-Key: " + own, taken},
		{"/", "X-Shop: " + own, taken},
		{"/", "Apikey: " + own + "\nAuthorization: Bearer " + own, taken},
		{"/", "Rootfence-Token: " + own + "\nPrivate-Token: " + own, taken},
		{"/", "Apikey: " + own + "\nAuthorization: Bearer " + other, refused},
		{"/", "Idempotency-Key: " + own, refused},
		{"/", "User-Agent: " + own, refused},
		{"/", "Cookie: a=b; session=" + escaped, refused},
		{"/", "X-Auth: " + inBase64(own), refused},
		{"/", "X-Auth: " + inBase64("a"+own), refused},
		{"/", "X-Auth: " + inBase64(`{"key":"`+own+`"}`), refused},
		{"/", `X-Args: {"key": "` + strings.Replace(own, "_", `\u005f`, 1) + `"}`, refused},
		{"/?key=" + own, "", refused},
		{"/bot" + strings.Replace(escaped, "%", "%25", 1) + "/send", "", refused},
		{"/?state=" + inBase64("a"+own), "", refused},
		{"/v1/" + base64.RawURLEncoding.EncodeToString([]byte("??>~"+own)) + "/send", "", refused},
		{"/files/" + strings.ReplaceAll(own, ".", "%2E") + ".json", "", refused},
		{"/search?q=" + token.Prefix, "", unfenced},
		{"/", "X-Request-Id: Zk3" + token.Prefix + "x8QmT0aLw-5yHcVd2NpRs7uJ", unfenced},
		{"/files/" + token.Prefix + "notes.txt", "", unfenced},
		{"/orders?cursor=Zk3" + token.Prefix + "x8QmT0aLw-5yHcVd2NpRs7uJ", "", unfenced},
		{"/orders?cursor=" + inBase64(token.Prefix+" is how a token begins, and this is none"), "", unfenced},
		{"/?key=its-own", "Authorization: Basic " + inBase64("ada:its-own"), unfenced},
	} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, c.target, nil)
		for line := range strings.Lines(c.headers) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), ": ")
			r.Header.Add(name, value)
		}
		gate.TakeToken(r, func(name string) bool { return name == "X-Shop" })
		got := refused
		if gate.LacksToken(r.Header) {
			got = unfenced
		} else if r.Header.Get(gate.TokenHeader) != "" {
			got = taken
		}
		if got != c.want || got == taken && (r.Header.Get(gate.TokenHeader) != own || len(r.Header) != 1) {
			t.Errorf("%s with %q is %s, want %s; it has %v", c.target, c.headers, got, c.want, r.Header)
		}
	}
}
