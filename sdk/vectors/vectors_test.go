package vectors

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/rootfence/rootfence/client"
	"github.com/rootfence/rootfence/reason"
	"github.com/rootfence/rootfence/token"
)

func load(t *testing.T, name string, into any) {
	t.Helper()
	text, err := os.ReadFile(name)
	if err == nil {
		err = json.Unmarshal(text, into)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// errorOf returns the error that an answer stands for, or nil.
func errorOf(answer string) error {
	if answer != strings.ToUpper(answer) {
		return nil
	}
	return reason.Reason(answer).Errorf("scripted")
}

// told returns what a caller learns: the value, or the error's reason.
func told(value string, err error) string {
	if err != nil {
		return string(reason.Of(err))
	}
	return value
}

type claims struct {
	Cluster, Carrier, Root string
	Epoch, Ordinal         uint32
	Audiences              []string
	Allow                  [][]string
}

type tokenVectors struct {
	Parse []struct {
		Name, Token string
		Want        claims
	}
	Narrow, Damaged []struct {
		Name, Token, Want string
		Services          []string
	}
}

func TestTokens(t *testing.T) {
	var vectors tokenVectors
	load(t, "tokens.json", &vectors)
	for _, v := range vectors.Parse {
		parsed, err := token.Parse(v.Token)
		if err != nil {
			t.Fatalf("%s: %v", v.Name, err)
		}
		c := parsed.Carrier
		got := claims{
			hex.EncodeToString(parsed.Cluster[:]), c.String(), c.Birth.Name(), c.Birth.Epoch(), c.Ordinal, nil,
			append([][]string{}, parsed.Caveats.Allowed()...),
		}
		for audience := range parsed.Audiences() {
			got.Audiences = append(got.Audiences, audience)
		}
		if !reflect.DeepEqual(got, v.Want) {
			t.Errorf("%s: got %+v, want %+v", v.Name, got, v.Want)
		}
	}
	for _, v := range vectors.Narrow {
		if got := told(client.Narrow(v.Token, v.Services...)); got != v.Want {
			t.Errorf("%s: got %s, want %s", v.Name, got, v.Want)
		}
	}
	for _, v := range vectors.Damaged {
		if _, err := token.Parse(v.Token); told("parsed", err) != v.Want {
			t.Errorf("%s: got %v, want %s", v.Name, err, v.Want)
		}
	}
}
