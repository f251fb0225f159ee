package main

import (
	"os"
	"path/filepath"
	"regexp"
)

// raceReports begins the name of each file that the race detector writes.
const raceReports = "race"

var crashPattern = regexp.MustCompile(`(?m)^(panic: |fatal error: |WARNING: DATA RACE)|panic serving `)

// judgeLog finds a crash also in a process that a fault was about to kill, or was expected to end.
func (f *findings) judgeLog(name string, text []byte) {
	const shown = 4 << 10
	if at := crashPattern.FindIndex(text); at != nil {
		f.flag(noPanicOrRace, "%s has:\n%s", name, text[at[0]:min(len(text), at[0]+shown)])
	}
}

func (f *findings) readLog(path string) error {
	text, err := os.ReadFile(path)
	f.judgeLog(path, text)
	return err
}

func (s *site) readLogs() error {
	return eachFile(s.dir, func(path string) error {
		if filepath.Base(filepath.Dir(path)) != "logs" {
			return nil
		}
		s.count("logs that were searched for panics", 1)
		return s.readLog(path)
	})
}

func (f *findings) readRaces(dir string) error {
	reports, err := filepath.Glob(filepath.Join(dir, raceReports+".*"))
	if err != nil {
		return err
	}
	return each(reports, f.readLog)
}
