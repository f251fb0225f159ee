package workload

import "fmt"

// Suspension suspends whole services, and resumes them.
type Suspension struct {
	At Seconds `json:"at_s"`
	// For counts from the acknowledgement.
	For Seconds `json:"for_s"`
	// Services is empty for all.
	Services []int `json:"services,omitempty"`
}

// longestSuspension is well within the time for which agents try an effect again.
const longestSuspension Seconds = 1

func (w *Workload) validateSuspensions(p *problems) {
	for i, s := range w.Suspensions {
		key := fmt.Sprintf("suspensions[%d].", i)
		within(p, key+"at_s", s.At, 0, w.Duration)
		within(p, key+"for_s", s.For, 0, longestSuspension)
		for _, service := range s.Services {
			within(p, key+"services", service, 0, w.Services-1)
		}
		p.require(i == 0 || s.At >= w.Suspensions[i-1].At, "%sat_s is before the last one's; list them in order", key)
	}
}
