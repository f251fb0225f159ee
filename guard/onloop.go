package guard

import "github.com/rootfence/rootfence/internal/wire/onloop"

// send makes a job's first admission or settlement. A caller of Do that runs on an edge's loop makes it on the loop's
// own link, and takes the answer itself. If that leads to a detour, the caller leaves the loop to wait for it.
func (j *job) send(c call, otherwise *lane) {
	var caller *onloop.Call
	if j.batch == nil {
		caller = onloop.From(j.ctx)
	}
	if caller == nil {
		otherwise.put(c)
		return
	}
	r, step := requests.Get().(*request), j.step.Load()
	c.write(r)
	answer, err := caller.Ask(&r.SinkCall)
	*r = request{}
	requests.Put(r)
	if c.take(answer, err, nil); j.step.Load() == step {
		caller.Leave()
	}
}
