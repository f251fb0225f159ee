package main

import (
	"fmt"
	"math"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// loadMemory is about how far back a loadMeter looks.
const loadMemory = time.Second

// loadMeter measures how much of the cores that this process may use is taken, by anything at all.
// The time that a virtual machine's host withholds counts as taken. Without /proc, the machine seems idle.
type loadMeter struct {
	allowed     map[string]bool
	at          time.Time
	taken, idle float64
	share       float64
}

func newLoadMeter() *loadMeter {
	status, _ := os.ReadFile("/proc/self/status")
	m := &loadMeter{allowed: allowedCores(string(status)), at: time.Now()}
	m.taken, m.idle = m.read()
	return m
}

var allowedList = regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`)

// allowedCores returns names such as "cpu3".
func allowedCores(status string) map[string]bool {
	allowed := map[string]bool{}
	if list := allowedList.FindStringSubmatch(status); list != nil {
		for span := range strings.SplitSeq(list[1], ",") {
			var first, last int
			_, _ = fmt.Sscanf(span, "%d-%d", &first, &last) // One core has no last.
			for core := first; core <= max(first, last); core++ {
				allowed[fmt.Sprint("cpu", core)] = true
			}
		}
	}
	return allowed
}

func (m *loadMeter) read() (taken, idle float64) {
	stat, _ := os.ReadFile("/proc/stat")
	return countTicks(string(stat), m.allowed)
}

func countTicks(stat string, cores map[string]bool) (taken, idle float64) {
	const idleColumn, diskColumn, stealColumn = 4, 5, 8
	for line := range strings.Lines(stat) {
		fields := strings.Fields(line)
		for column := 1; column <= stealColumn && column < len(fields) && cores[fields[0]]; column++ {
			ticks, _ := strconv.ParseFloat(fields[column], 64)
			if column == idleColumn || column == diskColumn {
				idle += ticks
			} else {
				taken += ticks
			}
		}
	}
	return taken, idle
}

func (m *loadMeter) busy() float64 {
	if passed := time.Since(m.at); passed >= tick {
		taken, idle := m.read()
		lately := (taken - m.taken) / max(taken-m.taken+idle-m.idle, 1)
		m.share += (lately - m.share) * (1 - math.Exp(-passed.Seconds()/loadMemory.Seconds()))
		m.at, m.taken, m.idle = time.Now(), taken, idle
	}
	return m.share
}
