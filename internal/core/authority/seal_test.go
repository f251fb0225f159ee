package authority_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/rootfence/rootfence/certificate"
	"github.com/rootfence/rootfence/ident"
	"github.com/rootfence/rootfence/internal/core/authority"
	"github.com/rootfence/rootfence/internal/core/coretest"
	"github.com/rootfence/rootfence/internal/core/sink"
	"github.com/rootfence/rootfence/internal/wire/pb"
	"github.com/rootfence/rootfence/reason"
)

// planner is a long-lived agent, which has a carrier for each job.
type planner struct {
	*coretest.World
	root ident.Root
	self ident.Carrier
	jobs []ident.Carrier
}

func newPlanner(t *testing.T) *planner {
	p := &planner{World: coretest.NewWorld(t)}
	p.root = p.Root("run", 0, coretest.Both...)
	p.self = p.Carrier(p.root, "planner", coretest.Both...)
	return p
}

func (p *planner) finish(carrier ident.Carrier) {
	p.Ask(p.Shard(p.root), &pb.FinishCarrier{Root: []byte(p.root), Carrier: carrier.Key()})
}

func (p *planner) runJobs(n int) {
	for range n {
		job := p.Child(p.self, fmt.Sprint("job", len(p.jobs)), "pay")
		p.Expect(coretest.Commit(job, "key"), sink.Recorded)
		p.finish(job)
		p.jobs = append(p.jobs, job)
		p.Run(20 * time.Millisecond)
	}
}

func (p *planner) stop(carrier ident.Carrier) (*pb.StopState, error) {
	request := &pb.StopCarrier{Root: []byte(p.root), Carrier: carrier.Key(), Order: &pb.StopOrder{}, WaitMs: 500}
	reply, err := p.Send(p.Shard(p.root), request).Wait()
	state, _ := reply.(*pb.StopState)
	return state, err
}

func (p *planner) verified(id ident.Root) *certificate.Certificate {
	c, err := certificate.Verify([]byte(p.Envelope(id)), p.Trust)
	p.Must(err)
	return c
}

func TestARootRunsManyMoreJobsThanItHasRoomFor(t *testing.T) {
	p := newPlanner(t)
	const jobs = 6 * coretest.ManifestLimit
	for range 3 {
		p.runJobs(jobs / 3)
		p.Restart()
	}
	deliverAgain := func() {
		for i, job := range p.jobs {
			again := p.Child(p.self, fmt.Sprint("job", i), "pay")
			p.Check(again == job, "job %d was %s, and is now %s", i, job, again)
			p.Expect(coretest.Commit(job, "key"), sink.Replayed)
		}
	}
	deliverAgain()
	sealed := p.jobs[0]
	refusal := p.Do(coretest.Commit(sealed, "new key")).Err()
	p.Want(refusal, reason.Revoked)
	p.Check(strings.Contains(refusal.Error(), "sealed"), "a sealed carrier of a live root is told: %v", refusal)
	p.Want(p.Rebind(sealed, p.Root("other", 1, coretest.Both...)), reason.Revoked)
	_, err := p.StartSpawn(sealed, []string{"pay"}, "child").Spawned()
	p.Want(err, reason.Revoked)
	_, err = p.StartSpawn(p.self, coretest.Both, "job0").Spawned()
	p.Want(err, reason.KeyReused)
	_, err = p.stop(sealed)
	p.Want(err, reason.Revoked)

	p.Acknowledge(p.root)
	p.Restart()
	deliverAgain()
	c := p.verified(p.root)
	p.Check(c.Verdict == certificate.VerdictQuiescent && c.Counts.Effects == jobs &&
		c.Counts.Sealed+len(c.Carriers) == jobs+1, "the certificate has %v", c.Counts)
	var oldest *certificate.Certificate
	p.Must(certificate.CheckSeals(c, func(id string) (*certificate.Certificate, error) {
		oldest = p.verified(ident.NewRoot(id, 1))
		return oldest, nil
	}))
	err = certificate.CheckSeals(c, func(string) (*certificate.Certificate, error) { return oldest, nil })
	p.Check(err != nil, "one seal has passed for the whole chain")
}

func TestARootThatIsUnderHalfFullHasNoSeal(t *testing.T) {
	p := newPlanner(t)
	p.runJobs(coretest.ManifestLimit/2 - 2)
	p.Run(time.Second)
	p.Check(p.RootDetail(p.root).LastSeal == nil, "it has a seal")
	p.Expect(coretest.Commit(p.jobs[0], "after its finish"), sink.Recorded)
}

func TestAFullRootIsRefusedOnlyForNowIfASealCanMakeRoom(t *testing.T) {
	p := newPlanner(t)
	var last ident.Carrier
	for i := 1; i < coretest.ManifestLimit; i++ {
		last = p.Child(p.self, fmt.Sprint("worker", i), "mail")
	}
	spawn := func(name string) error {
		p.Run(time.Second)
		_, err := p.StartSpawn(p.self, coretest.Both, name).Spawned()
		return err
	}
	p.finish(p.self) // Its children are still at work.
	p.Want(spawn("next"), reason.TooLarge)
	settle := p.Permit(last, "letter", ident.Committed)
	p.finish(last)
	p.Want(spawn("next"), reason.Overloaded)
	p.Do(settle)
	p.Must(spawn("next"))
	p.Want(spawn("one more"), reason.TooLarge)
}

func TestACarrierInDoubtIsNeverSealed(t *testing.T) {
	p := newPlanner(t)
	parent := p.Child(p.self, "parent", "mail")
	child := p.Child(parent, "child", "mail")
	p.Do(p.Permit(child, "letter", ident.Unknown))
	p.finish(child)
	p.finish(parent)
	p.runJobs(2 * coretest.ManifestLimit)
	stop, err := p.stop(p.self)
	p.Must(err)
	p.Certified(ident.NewRoot(stop.Revocation.Root, 1), child, certificate.Indeterminate, 0)
	p.Acknowledge(p.root)
	p.Certified(p.root, child, certificate.Indeterminate, 0)
}

func TestTheAuthorityAloneCannotChangeWhoWasSealed(t *testing.T) {
	p := newPlanner(t)
	p.runJobs(coretest.ManifestLimit)
	p.Acknowledge(p.root)
	for name, forge := range map[string]func(*pb.RootDetail){
		"one more is sealed": func(d *pb.RootDetail) {
			d.Sealed = &pb.Sealed{Through: d.Sealed.Through + 1, Listed: d.Sealed.Listed, Reach: d.Sealed.Reach}
		},
		"none is sealed": func(d *pb.RootDetail) { d.Sealed, d.LastSeal = nil, nil },
		"another seal":   func(d *pb.RootDetail) { d.LastSeal = &pb.SealLink{Id: d.LastSeal.Id} },
	} {
		d := p.RootDetail(p.root)
		forge(d)
		_, err := authority.Certify(coretest.Cluster, d, p.Signers, "authority")
		p.Check(err != nil, "%s, and the leaves still fit", name)
	}
}

func TestARebindWithStepsIsRefusedOnlyForNowIfASealCanMakeRoom(t *testing.T) {
	p := newPlanner(t)
	var workers []ident.Carrier
	for i := 1; i < coretest.ManifestLimit; i++ {
		workers = append(workers, p.Child(p.self, fmt.Sprint("worker", i), "mail"))
	}
	var settlements []sink.Op
	for _, worker := range workers[:2] {
		settlements = append(settlements, p.Permit(worker, "letter", ident.Committed))
		p.finish(worker)
		p.Run(time.Second)
	}
	workflow := p.Carrier(p.Root("old", 1, coretest.Both...), "workflow", coretest.Both...)
	stepOf(p.World, workflow, "activity")
	p.Want(p.Rebind(workflow, p.root), reason.Overloaded)
	for _, settle := range settlements {
		p.Do(settle)
	}
	p.Run(time.Second)
	p.Must(p.Rebind(workflow, p.root))
}

func TestASealedStepKeepsItsNameAndAnswersWhenItsParentMoves(t *testing.T) {
	p := newPlanner(t)
	var steps []ident.Carrier
	for i := range 2 * coretest.ManifestLimit {
		steps = append(steps, stepOf(p.World, p.self, fmt.Sprint("step", i)))
		p.Expect(coretest.Commit(steps[i], "key"), sink.Recorded)
		p.finish(steps[i])
		p.Run(20 * time.Millisecond)
	}
	live, heir := stepOf(p.World, p.self, "live"), p.Root("heir", 1, coretest.Both...)
	p.Must(p.Rebind(p.self, heir))
	p.Acknowledge(p.root)
	p.Restart()
	for i, step := range steps {
		again := stepOf(p.World, p.self, fmt.Sprint("step", i))
		p.Check(again == step, "step %d was %s, and is now %s", i, step, again)
		p.Expect(coretest.Commit(step, "key"), sink.Replayed)
	}
	p.Want(p.Do(coretest.Commit(steps[0], "new key")).Err(), reason.Revoked)
	wantActsUnder(p.World, live, "key", heir)
}

func TestAReboundParentsJobsAreSealedUnderItsNewRoot(t *testing.T) {
	p := newPlanner(t)
	birth := p.root
	p.root = p.Root("heir", 1, coretest.Both...)
	p.Must(p.Rebind(p.self, p.root))
	p.runJobs(2 * coretest.ManifestLimit)
	p.Must(p.Rebind(p.self, p.Root("third", 0, coretest.Both...)))
	p.Acknowledge(birth)
	p.Acknowledge(p.root)
	for i, job := range p.jobs {
		again := p.Child(p.self, fmt.Sprint("job", i), "pay")
		p.Check(again == job, "job %d was %s, and is now %s", i, job, again)
		p.Expect(coretest.Commit(job, "key"), sink.Replayed)
	}
	p.Check(p.verified(p.root).Counts.Sealed > 0, "nothing was sealed")
}
