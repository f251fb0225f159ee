package fleet

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/rootfence/rootfence/api/apiv1"
	"github.com/rootfence/rootfence/certificate"
)

func (t *Traffic) checkNothingCommitsLate() {
	mails := t.RealCalls("mail")
	for _, a := range t.agents {
		for _, c := range a.history {
			if c.sent.After(t.acknowledged[c.receipt.Root]) {
				t.Errorf("P1: %s was sent after the acknowledgement of %s", c.receipt.Id, c.receipt.Root)
			}
			if calls := mails[[2]string{a.carrier.Id, c.request.Key}]; a.service == "mail" {
				if len(calls) != 1 || calls[0].Ended > t.acknowledged[c.receipt.Root].UnixNano() {
					t.Errorf("P1: %s did not become real exactly once before the acknowledgement: %v",
						c.receipt.Id, calls)
				}
			}
		}
		if calls := mails[[2]string{a.carrier.Id, a.refused.Key}]; a.service == "mail" && len(calls) > 0 {
			t.Errorf("P1: a mail that was answered REVOKED became real: %v", calls)
		}
	}
}

func (t *Traffic) checkLedger() {
	rows := map[string]*apiv1.Receipt{}
	for root := range t.acknowledged {
		var export bytes.Buffer
		for row, err := range t.Client.Acceptances(t.Ctx, First(root)) {
			t.Must(err)
			rows[row.Id] = row
			line, err := protojson.Marshal(row)
			t.Must(err)
			export.Write(append(line, '\n'))
		}
		_, err := certificate.CheckLedger(&export, t.Certificate(root))
		t.Must(err)
	}
	confirmed := 0
	for _, a := range t.agents {
		for _, c := range a.history {
			confirmed++
			row := rows[c.receipt.Id]
			if row.GetCarrier() != a.carrier.Id || row.Key != c.request.Key || row.Service != a.service {
				t.Errorf("P3: %s is in the ledger as %v", c.receipt.Id, row)
			}
		}
	}
	if confirmed != len(rows) {
		t.Errorf("P3: the ledger has %d rows for %d confirmed effects", len(rows), confirmed)
	}
}

func (t *Traffic) checkCertificates() {
	accepted := map[[2]string]uint64{}
	for _, a := range t.agents {
		for _, c := range a.history {
			accepted[[2]string{c.receipt.Root, a.carrier.Id}]++
		}
	}
	for root := range t.acknowledged {
		c, size := t.Certificate(root), carriersPerRoot
		if root == successor {
			size = len(t.rebound)
		}
		if c.Verdict != certificate.VerdictQuiescent || len(c.Carriers) != size {
			t.Errorf("P4: %s is %s with %d carriers", root, c.Verdict, len(c.Carriers))
		}
		for _, carrier := range c.Carriers {
			count, bucket := accepted[[2]string{root, carrier.ID}], certificate.Rejected
			if t.rebound[carrier.ID] && root != successor {
				bucket = certificate.Rebound
			} else if count > 0 {
				bucket = certificate.AcceptedBeforeCut
			}
			if carrier.Bucket != bucket || carrier.Accepted != count {
				t.Errorf("P4: in %s: got %+v, want %s with %d", root, carrier, bucket, count)
			}
		}
	}
}

func (t *Traffic) checkRebound() {
	for _, a := range t.agents {
		if last := a.history[len(a.history)-1]; t.rebound[a.carrier.Id] != (last.receipt.Root == successor) {
			t.Errorf("P6: the last effect of %s was under %s", a.carrier.Id, last.receipt.Root)
		} else if t.rebound[a.carrier.Id] && last.sent.Before(t.acknowledged[a.root]) {
			t.Errorf("P6: %s did not outlive its birth root", a.carrier.Id)
		}
	}
}

// checkReplays holds P7.
func (t *Traffic) checkReplays() {
	for _, a := range t.agents {
		for _, c := range []confirmation{a.history[0], a.history[len(a.history)-1]} {
			t.ReplayedEverywhere(a.service, c.request, c.receipt)
		}
		t.RefusedEverywhere(a.service, a.refused)
	}
}
