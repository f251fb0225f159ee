package stall

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"
)

func TestAMeterExcusesOnlyTheTriesNearAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delays := make(chan time.Duration)
		m := start(t, func() error {
			select {
			case delay := <-delays:
				time.Sleep(delay)
			default:
			}
			return nil
		})
		expect := func(try string, got, want bool) {
			t.Helper()
			if got != want {
				t.Errorf("%s is excused: %v, want %v", try, got, want)
			}
		}
		first := time.Now()
		delays <- limit
		time.Sleep(time.Second)
		calm := time.Now()
		expect("a try with a delay at the limit", m.Since(first), false)

		time.Sleep(time.Second)
		delays <- time.Second
		over := time.Now().Add(time.Second)
		time.Sleep(2 * limit)
		expect("a try in a stall that goes on", m.Since(time.Now()), true)

		time.Sleep(time.Minute)
		expect("a try around the stall", m.Since(first), true)
		expect("a try before the stall", m.During(first, calm), false)
		expect("a try within the grace", m.Since(over.Add(grace-time.Millisecond)), true)
		expect("a try after the grace", m.Since(over.Add(grace)), false)
	})
}

func TestAMeterSeesItsProcessStopped(t *testing.T) {
	m, began := Start(t), time.Now()
	script := fmt.Sprintf("kill -STOP %[1]d; sleep 0.5; kill -CONT %[1]d", os.Getpid())
	if err := exec.CommandContext(t.Context(), "sh", "-c", script).Run(); err != nil {
		t.Fatal(err)
	}
	if !m.Since(began) {
		t.Error("the meter saw no stall")
	}
}
