package certificate

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/go-json-experiment/json"
	"google.golang.org/protobuf/proto"

	"github.com/rootfence/rootfence/api/leafv1"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/test/must"
)

// forge edits a certificate, and signs it again with the authority's real key.
func forge(t *testing.T, h *history, edit func(*statement)) []byte {
	t.Helper()
	var s statement
	if err := json.Unmarshal(payloadOf(h.issue(t)), &s); err != nil {
		t.Fatal(err)
	}
	edit(&s)
	return must.Get(signers[Authority].envelopeOf(&s, MaxSize))
}

// rewriteLeaf edits a leaf. It signs it again unless signer is empty.
func rewriteLeaf(r *LeafRecord, signer string, edit func(*leafv1.Leaf)) {
	l := new(leafv1.Leaf)
	if err := proto.Unmarshal(r.Body, l); err != nil {
		panic(err)
	}
	edit(l)
	r.Body = must.Get(proto.Marshal(l))
	if signer != "" {
		signed := signers[signer].SignLeaf(l)
		*r = recordOf(signed)
	}
}

func TestForgingNothingVerifies(t *testing.T) {
	sealed := forge(t, forced(), func(s *statement) {
		rewriteLeaf(&s.Predicate.Leaves[0], "mail", func(*leafv1.Leaf) {})
	})
	if _, err := Verify(sealed, trust); err != nil {
		t.Fatal(err)
	}
}

func TestWrongButSignedByTheAuthority(t *testing.T) {
	const anotherManifest = "signed for another manifest"
	leafOf := func(root ident.Root) LeafRecord { return fleet(root, 1, 0).verified(t).Leaves[6] }
	for name, tc := range map[string]struct {
		from func() *history
		edit func(*Certificate)
		want string
	}{
		"a dropped carrier": {quiescent, func(c *Certificate) {
			c.Carriers, c.Counts.Rejected = slices.Delete(c.Carriers, idle, idle+1), 0
		}, anotherManifest},
		"an added carrier": {quiescent, func(c *Certificate) {
			c.Carriers = append(c.Carriers, Carrier{ID: "run-42/2/9", Bucket: Rejected})
		}, anotherManifest},
		"a repeated carrier": {
			quiescent, func(c *Certificate) {
				c.Carriers = append(c.Carriers, c.Carriers[idle])
			}, "in the manifest twice",
		},
		"a renamed carrier": {quiescent, func(c *Certificate) { c.Carriers[idle].Name = "other" }, anotherManifest},
		"another kind":      {quiescent, func(c *Certificate) { c.Carriers[idle].Kind = "task" }, anotherManifest},
		"another parent":    {quiescent, func(c *Certificate) { c.Carriers[idle].Parent = "" }, anotherManifest},
		"a narrowed scope":  {quiescent, func(c *Certificate) { c.Carriers[planner].Scope = 1 }, anotherManifest},
		"an unlisted scope": {quiescent, func(c *Certificate) { c.Carriers[planner].Scope = -1 }, "not listed"},
		"an unsorted scope": {quiescent, func(c *Certificate) { slices.Reverse(c.Scopes[0]) }, "not sorted"},
		"an unused scope": {
			quiescent, func(c *Certificate) { c.Scopes = append(c.Scopes, []string{"sms"}) }, `"scopes"`,
		},
		"no scope and no leaf": {
			quiescent, func(c *Certificate) { c.Scopes, c.Leaves = make([][]string, 3), nil }, "are empty",
		},
		"another spelling of 1": {
			quiescent, func(c *Certificate) { c.Carriers[0].ID = "run-42/2/01" }, "not a carrier id",
		},
		"a running carrier called unshared": {quiescent, func(c *Certificate) {
			r := &c.Carriers[report]
			r.Shared, r.Bucket, r.ReboundTo, r.ReboundToEpoch = false, AcceptedBeforeCut, "", 0
			c.Releases = c.Releases[1:]
		}, anotherManifest},
		"an adopted carrier called unshared": {quiescent, func(c *Certificate) {
			c.Carriers[adopted].Shared, c.Releases = false, c.Releases[:1]
		}, "waits for the release of carrier nightly/1/7"},

		"a missing leaf": {
			quiescent, func(c *Certificate) {
				c.Leaves, c.Cut.Fences = c.Leaves[1:], c.Cut.Fences[1:]
			}, "waits for the fence at mail",
		},
		"one of a service's two leaves": {quiescent, func(c *Certificate) {
			c.Leaves, c.Cut.Fences = c.Leaves[:2], c.Cut.Fences[:2]
		}, "waits for the fence at payments"},
		"no leaf at all": {quiescent, func(c *Certificate) { c.Leaves = nil }, "waits for the fence"},
		"a repeated leaf": {
			quiescent, func(c *Certificate) { c.Leaves = append(c.Leaves, c.Leaves[0]) }, "overlap",
		},
		"another root's leaf": {quiescent, func(c *Certificate) { c.Leaves[0] = leafOf(otherRoot) }, "another root"},
		"an old epoch's leaf": {
			quiescent, func(c *Certificate) { c.Leaves[0] = leafOf(ident.NewRoot("run-42", 1)) }, "another root",
		},
		"another epoch's name": {quiescent, func(c *Certificate) { c.Epoch++ }, "another root"},
		"a root id too long": {
			quiescent, func(c *Certificate) { c.Root = strings.Repeat("x", 200) }, "names no root",
		},
		"another cluster": {quiescent, func(c *Certificate) { c.Cluster = "other" }, "from cluster"},
		"a moved fence":   {quiescent, func(c *Certificate) { c.Cut.Fences[0].Index-- }, `"cut"`},
		"another meaning": {
			quiescent, func(c *Certificate) { c.Cut.Meaning = "The cut is the time of the revoke." }, `"cut"`,
		},
		"a malformed time": {quiescent, func(c *Certificate) { c.RevokedAt = "yesterday" }, `"revokedAt"`},

		"a changed count": {
			quiescent, func(c *Certificate) { c.Carriers[refund].Accepted-- },
			"1 effect, but the evidence makes it accepted-before-cut, 2 effects",
		},
		"a changed total": {quiescent, func(c *Certificate) { c.Counts.Effects-- }, `"counts"`},
		"a count changed in the leaf too": {quiescent, func(c *Certificate) {
			c.Carriers[planner].Accepted, c.Counts.Effects = 3, 7
			rewriteLeaf(&c.Leaves[0], "", func(l *leafv1.Leaf) { l.Counts[0].Committed[0]++ })
		}, "not in the batch"},
		"a count changed in a leaf that was signed alone": {func() *history { return quiescent().firstFormat() },
			func(c *Certificate) {
				c.Carriers[planner].Accepted, c.Counts.Effects = 3, 7
				rewriteLeaf(&c.Leaves[0], "", func(l *leafv1.Leaf) { l.Tallies[0].Committed++ })
			}, "signature does not match"},
		"a batch of the changed leaf alone": {quiescent, func(c *Certificate) {
			alone := []*leafv1.SignedLeaf{{Body: c.Leaves[0].Body}}
			signers[Authority].SignBatch(alone)
			c.Leaves[0].Batch = recordOf(alone[0]).Batch
		}, "signature does not match"},
		"a leaf without its batch": {
			quiescent, func(c *Certificate) { c.Leaves[0].Batch = nil }, "signature does not match",
		},
		"another place in a batch": {quiescent, func(c *Certificate) { c.Leaves[0].Batch.Index-- }, "not in the batch"},
		"another size of batch": {
			quiescent, func(c *Certificate) { c.Leaves[0].Batch.Size++ }, "signature does not match",
		},
		"a short proof": {
			quiescent, func(c *Certificate) { c.Leaves[0].Batch.Proof = []byte{1} }, "malformed hash",
		},
		"a refusal called an effect": {mixed, func(c *Certificate) {
			c.Carriers[planner].Accepted++
			c.Carriers[planner].Refused--
		}, "the evidence makes it"},
		"a hidden declaration":  {mixed, func(c *Certificate) { c.Grounds = c.Grounds[1:] }, `"grounds`},
		"another person's word": {mixed, func(c *Certificate) { c.Grounds[1].SettledBy = "other" }, `"grounds`},
		"a leaf signed by the authority": {quiescent, func(c *Certificate) {
			rewriteLeaf(&c.Leaves[0], Authority, func(*leafv1.Leaf) {})
		}, `no key "authority-1" for "mail"`},
		"a leaf signed by another service": {quiescent, func(c *Certificate) {
			rewriteLeaf(&c.Leaves[0], "sms", func(*leafv1.Leaf) {})
		}, `no key "sms-1" for "mail"`},
		"a leaf of a service called authority": {quiescent, func(c *Certificate) {
			rewriteLeaf(&c.Leaves[0], Authority, func(l *leafv1.Leaf) { l.Service = Authority })
		}, "names no service"},
		"a leaf with a repeated field": {quiescent, func(c *Certificate) {
			c.Leaves[0].Body = append(c.Leaves[0].Body, must.Get(proto.Marshal(&leafv1.Leaf{Epoch: 2}))...)
		}, "unknown or repeated field"},

		"an accepted carrier called rejected": {
			quiescent, func(c *Certificate) { c.Carriers[refund].Bucket = Rejected }, "listed as rejected",
		},
		"a promoted indeterminate": {forced, func(c *Certificate) {
			c.Carriers[planner].Bucket, c.Carriers[planner].Why = AcceptedBeforeCut, ""
		}, "the evidence makes it indeterminate"},
		"a promoted verdict":     {forced, func(c *Certificate) { c.Verdict = VerdictQuiescent }, `"verdict"`},
		"a hidden forcing":       {forced, func(c *Certificate) { c.Forced = false }, `"forced"`},
		"a promoted provisional": {pending, func(c *Certificate) { c.Final, c.WaitingOn = true, nil }, "called final"},
		"a hidden wait":          {pending, func(c *Certificate) { c.WaitingOn = c.WaitingOn[1:] }, `"waitingOn"`},

		"a missing release": {
			quiescent, func(c *Certificate) { c.Releases = c.Releases[1:] }, "waits for the release",
		},
		"a repeated release": {
			quiescent, func(c *Certificate) { c.Releases = append(c.Releases, c.Releases[0]) }, "two releases",
		},
		"an unshared release": {
			quiescent, func(c *Certificate) { c.Releases[0].Carrier = c.Carriers[idle].ID }, "not a shared carrier",
		},
		"a stranger's release": {
			quiescent, func(c *Certificate) { c.Releases[0].Carrier = "other/1/1" }, "not a shared carrier",
		},
		"rebound to itself": {
			quiescent, func(c *Certificate) {
				c.Releases[0].HeldBy, c.Releases[0].HeldByEpoch = c.Root, c.Epoch
			}, "itself",
		},
		"another holder": {
			quiescent, func(c *Certificate) { c.Carriers[report].ReboundToEpoch++ }, "listed as rebound to run-43/2",
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Verify(forge(t, tc.from(), func(s *statement) { tc.edit(&s.Predicate) }), trust)
			wantError(t, err, tc.want)
		})
	}
}

// A leaf that makes no sense is refused although its own service signed it, by Issue as by Verify.
func TestWrongButSignedByTheService(t *testing.T) {
	for name, tc := range map[string]struct {
		edit func(*leafv1.Leaf)
		want string
	}{
		"another cluster":  {func(l *leafv1.Leaf) { l.ClusterId = "other" }, "another cluster"},
		"no fence":         {func(l *leafv1.Leaf) { l.FenceIndex = 0 }, "no fence"},
		"a reversed range": {func(l *leafv1.Leaf) { l.FirstSlot, l.LastSlot = 9, 8 }, "no range"},
		"too many slots":   {func(l *leafv1.Leaf) { l.LastSlot = 1 << 16 }, "no range"},
		"a stranger's tally": {
			func(l *leafv1.Leaf) { l.Tallies[0].Carrier = "run-42/2/99" }, "not in the manifest",
		},
		"a stranger's permit": {
			func(l *leafv1.Leaf) { l.Open = []*leafv1.OpenPermit{{Carrier: "x/1/1"}} }, "not in the manifest",
		},
		"outside its services": {func(l *leafv1.Leaf) { l.Tallies[0].Carrier = "run-42/2/2" }, "does not reach"},
		"outside the range":    {func(l *leafv1.Leaf) { l.LastSlot = l.FirstSlot }, "does not reach"},
		"two tallies":          {func(l *leafv1.Leaf) { l.Tallies = append(l.Tallies, l.Tallies[0]) }, "two tallies"},
		"an empty tally":       {func(l *leafv1.Leaf) { l.Tallies[0].Committed = 0 }, "empty"},
		"a count that wraps": {
			func(l *leafv1.Leaf) { l.Tallies[0].Committed, l.Tallies[0].Unknown = 1<<64-1, 2 }, "too large",
		},
		"a short digest": {func(l *leafv1.Leaf) { l.Tallies[0].Digest = []byte{1} }, "without a digest"},
		"an unknown field": {
			func(l *leafv1.Leaf) {
				l.Tallies[0].ProtoReflect().SetUnknown([]byte{15 << 3, 1})
			}, "unknown or repeated field",
		},
		"a stranger's count": {func(l *leafv1.Leaf) { l.Counts[0].FirstOrdinal = 90 }, "not in the manifest"},
		"ordinal 0":          {func(l *leafv1.Leaf) { l.Counts[0].FirstOrdinal = 0 }, "not in the manifest"},
		"an ordinal that wraps": {
			func(l *leafv1.Leaf) { l.Counts[0].FirstOrdinal = 1<<32 - 1 }, "one number for each",
		},
		"another birth":          {func(l *leafv1.Leaf) { l.Counts[0].BirthEpoch = 2 }, "names no root"},
		"counted twice":          {func(l *leafv1.Leaf) { l.Counts = append(l.Counts, l.Counts[0]) }, "two tallies"},
		"a short column":         {func(l *leafv1.Leaf) { l.Counts[0].Read = []uint64{1} }, "one number for each"},
		"a carrier with no rows": {func(l *leafv1.Leaf) { l.Counts[0].Unknown = nil }, "empty"},
		"a column that wraps":    {func(l *leafv1.Leaf) { l.Counts[0].Read[0] = 1<<64 - 1 }, "too large"},
		"no digest of rows":      {func(l *leafv1.Leaf) { l.RowsDigest = nil }, "without a digest"},
		"a ground of nobody":     {func(l *leafv1.Leaf) { l.Grounds[0].Declaration = "" }, "a ground lacks"},
		"a stranger's ground":    {func(l *leafv1.Leaf) { l.Grounds[1].Carrier = "x/1/1" }, "not in the manifest"},
		"final, though is open": {
			func(l *leafv1.Leaf) {
				l.Open = []*leafv1.OpenPermit{{Carrier: "run-42/2/1", AttemptId: "a"}}
			}, "waits for permit a",
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := mixed()
			_, err := Verify(forge(t, h, func(s *statement) {
				rewriteLeaf(&s.Predicate.Leaves[0], "mail", tc.edit)
			}), trust)
			wantError(t, err, tc.want)

			h.editLeaf = func(l *leafv1.Leaf) {
				if l.Service == "mail" {
					tc.edit(l)
				}
			}
			_, err = Issue(h.input(), signers[Authority])
			wantError(t, err, tc.want)
		})
	}
}

func TestLeavesThatShareOneSlotOverlap(t *testing.T) {
	_, err := Verify(forge(t, quiescent(), func(s *statement) {
		rewriteLeaf(&s.Predicate.Leaves[1], "payments", func(l *leafv1.Leaf) { l.LastSlot++ })
	}), trust)
	wantError(t, err, "overlap")
}

func TestAmbiguousPayloads(t *testing.T) {
	payload := string(payloadOf(quiescent().issue(t)))
	for name, tc := range map[string]struct{ old, new, want string }{
		"a repeated name":        {`"final":true`, `"final":false,"final":true`, "duplicate"},
		"a repeated label":       {`"env":"prod"`, `"env":"dev","env":"prod"`, "duplicate"},
		"a name in another case": {`"verdict"`, `"Verdict"`, "unknown object member"},
		"an unknown field": {
			`"bucket":"rejected"`, `"bucket":"rejected","except":"on Sundays"`, "unknown object member",
		},
		"a count as a string": {`"accepted":2`, `"accepted":"2"`, "malformed"},
		"invalid UTF-8":       {`oncall`, "on\xffcall", "invalid UTF-8"},
		"two values":          {`{"_type"`, `{}{"_type"`, "after top-level value"},
		"a newer version":     {`certificate/v2`, `certificate/v4`, "reads only"},
		"an older version":    {`certificate/v2`, `certificate/v1`, "unknown or repeated field"},
		"another statement":   {`Statement/v1`, `Statement/v0.1`, "reads only"},
		"another subject":     {`"name":"run-42/2"`, `"name":"run-42/3"`, "its subject"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Verify(signPayload(signers[Authority], statementPayloadType,
				[]byte(strings.Replace(payload, tc.old, tc.new, 1))), trust)
			wantError(t, err, tc.want)
		})
	}
}

func TestEnvelopes(t *testing.T) {
	sealed := quiescent().issue(t)
	payload := payloadOf(sealed)
	replace := func(old, with string) []byte { return bytes.Replace(sealed, []byte(old), []byte(with), 1) }
	for name, tc := range map[string]struct {
		sealed []byte
		want   string
	}{
		"signed by a service": {
			signPayload(signers["mail"], statementPayloadType, payload), `no key "mail-1" for "authority"`,
		},
		"a service's key, renamed": {
			signPayload(Signer{"authority-1", signers["mail"].Key}, statementPayloadType, payload),
			"signature does not match",
		},
		"an index": {indexOf(sealed), "payload's type"},
		"a signature on another type": {
			bytes.Replace(signPayload(signers[Authority], leafType, payload), []byte(leafType),
				[]byte(statementPayloadType), 1), "signature does not match",
		},
		"a changed payload": {replace(`"payload":"ey`, `"payload":"ez`), "signature does not match"},
		"too many signatures": {
			replace(`"signatures":[`, `"signatures":[`+strings.Repeat(`{"sig":""},`, maxSignatures)), "the limit is 32",
		},
		"a service's key, unnamed": {
			bytes.Replace(signPayload(signers["mail"], statementPayloadType, payload), []byte("mail-1"), nil, 1),
			"signature does not match",
		},
		"a payload in another case": {replace(`"payload":`, `"Payload":"","payload":`), "duplicate"},
		"no signature": {
			[]byte(`{"payloadType":"application/vnd.in-toto+json","payload":"","signatures":[]}`), "no signature",
		},
		"two payloads": {replace(`"payload":`, `"payload":"","payload":`), "duplicate"},
		"truncated":    {sealed[:len(sealed)/2], "unexpected EOF"},
		"empty":        {nil, "not a DSSE envelope"},
		"deeply nested": {
			replace(`"signatures":[`, `"signatures":`+strings.Repeat("[", 1<<20)), "not a DSSE envelope",
		},
		"too large": {make([]byte, MaxSize+1), "the limit is"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := Verify(tc.sealed, trust)
			wantError(t, err, tc.want)
		})
	}
	_, err := Verify(sealed, nil)
	wantError(t, err, "no trust file")
}

func TestEnvelopesThatDSSEAllows(t *testing.T) {
	issued := quiescent().issue(t)
	payload := payloadOf(issued)
	sig := must.Get(signers[Authority].sign(preAuth(statementPayloadType, payload)))
	spelled := func(encoding *base64.Encoding) string {
		return fmt.Sprintf(`{"payload":%q,"payloadType":%q,"signatures":[{"keyid":"authority-1","sig":%q}]}`,
			encoding.EncodeToString(payload), statementPayloadType, encoding.EncodeToString(sig))
	}
	if !strings.ContainsAny(base64.URLEncoding.EncodeToString(sig), "-_") {
		t.Fatal("the signature must be one that the two alphabets spell differently")
	}
	replace := func(old, with string) string {
		if !bytes.Contains(issued, []byte(old)) {
			t.Fatalf("the envelope has no %s", old)
		}
		return strings.Replace(string(issued), old, with, 1)
	}
	const countersignature = `{"keyid":"notary","sig":"c2ln","cert":"-"}`
	for name, envelope := range map[string]string{
		"URL-safe base64":           spelled(base64.URLEncoding),
		"no padding":                spelled(base64.RawURLEncoding),
		"unknown fields":            replace(`{"payloadType"`, `{"payload_type":1,"meta":{"a":[1]},"payloadType"`),
		"no keyid":                  replace(`"keyid":"authority-1",`, ""),
		"a keyid that is no help":   replace(`"authority-1"`, `"SHA256:abc"`),
		"a countersignature first":  replace(`"signatures":[`, `"signatures":[`+countersignature+","),
		"a countersignature second": replace(`"}]}`, `"},`+countersignature+"]}"),
	} {
		if _, err := Verify([]byte(envelope), trust); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRotatedKeysStillVerify(t *testing.T) {
	next := Signer{KeyID: "authority-2", Key: signers["sms"].Key}
	rotated := &Trust{Version: TrustVersion, Cluster: testCluster, Keys: []TrustedKey{
		next.Trusted(Authority), signers[Authority].Trusted(Authority), signers["mail"].Trusted("mail"),
		signers["payments"].Trusted("payments"),
	}}
	rotated = must.Get(ParseTrust(must.Get(json.Marshal(rotated))))
	for _, signer := range []Signer{signers[Authority], next} {
		if _, err := Verify(must.Get(Issue(quiescent().input(), signer)), rotated); err != nil {
			t.Errorf("%s: %v", signer.KeyID, err)
		}
	}
}

func TestParseTrustRefuses(t *testing.T) {
	for want, edit := range map[string]func(*Trust){
		"version is 2": func(t *Trust) { t.Version = 2 },
		"no cluster":   func(t *Trust) { t.Cluster = "" },
		"no keys":      func(t *Trust) { t.Keys = nil },
		"32-byte":      func(t *Trust) { t.Keys[1].PublicKey = t.Keys[1].PublicKey[1:] },
		"listed twice": func(t *Trust) { t.Keys = append(t.Keys, t.Keys[0]) },
		"share a key":  func(t *Trust) { t.Keys[1].PublicKey = t.Keys[0].PublicKey },
	} {
		wrong := makeTrust()
		edit(wrong)
		_, err := ParseTrust(must.Get(json.Marshal(wrong)))
		wantError(t, err, want)
	}
	_, err := ParseTrust([]byte(`{"operatorKey":"secret"}`))
	wantError(t, err, "use the cluster's trust.json")
}
