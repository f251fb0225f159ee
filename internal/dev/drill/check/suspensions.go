package check

import "github.com/rootfence/rootfence/internal/dev/drill/record"

// judgeSuspensions finds the effects that surely happened while their service was suspended.
func (j *judge) judgeSuspensions() {
	for _, s := range j.Suspensions {
		broke := func(what string, id record.EffectID) {
			j.breach(record.NothingAfterAck, what, "%v; suspended from %v to %v", j.story(id), s.Acked, s.ResumeSent)
		}
		var buf [4]*record.Reply
		for id := range j.Effects.Len() {
			for _, reply := range j.deliveries(id, buf[:0]) {
				service := j.Effects.At(id).Service()
				if reply.Answer == record.Confirmed && s.Forbids(service, j.firstSent(id), reply.Done) {
					broke("an effect was sent and accepted while its service was suspended", id)
				}
			}
		}
		for i := range j.Calls.Len() {
			call := j.Calls.At(i)
			service := j.Effects.At(call.Effect).Service()
			margin := j.Services[service].ClockError
			if call.Real && s.Forbids(service, call.Ended-margin, call.Ended+margin) {
				broke("an upstream made an effect real while its service was suspended", call.Effect)
			}
		}
	}
}
