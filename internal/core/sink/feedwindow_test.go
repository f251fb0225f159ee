package sink

import (
	"testing"
	"time"

	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

func TestDeliveriesThatTheirShardHasGivenUpDoNotPileUp(t *testing.T) {
	var w feedWindow
	refused := 0
	for second := range time.Duration(60) {
		w.wait(waitingDelivery{since: second * time.Second, reply: func(_ *pb.Delivered, err error) {
			if reason.Of(err).Temporary() {
				refused++
			}
		}})
	}
	if len(w.waiting) != 10 || refused != 50 {
		t.Errorf("%d deliveries wait, and %d were refused", len(w.waiting), refused)
	}
}
