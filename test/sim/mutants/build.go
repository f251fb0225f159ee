package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// sources has the texts that replace some files, by their paths.
type sources map[string]string

// sources returns the files that the mutant changes.
func (m mutant) sources() (sources, error) {
	changed := sources{}
	for _, e := range m.edits {
		text, edited := changed[e.file]
		if !edited {
			original, err := os.ReadFile(e.file)
			if err != nil {
				return nil, err
			}
			text = string(original)
		}
		if n := strings.Count(text, e.old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times; update the mutant in test/sim/mutants/rules.go",
				e.file, e.old, n)
		}
		changed[e.file] = strings.Replace(text, e.old, e.new, 1)
	}
	return changed, nil
}

// build compiles the simulator's tests in an empty directory, and returns the program's path.
func (s sources) build(dir string) (string, error) {
	replace := map[string]string{}
	for file, text := range s {
		replace[file] = filepath.Join(dir, fmt.Sprintf("%d.go", len(replace)))
		if err := os.WriteFile(replace[file], []byte(text), 0o600); err != nil {
			return "", err
		}
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	overlay, program := filepath.Join(dir, "overlay.json"), filepath.Join(dir, "sim.test")
	if err := os.WriteFile(overlay, text, 0o600); err != nil {
		return "", err
	}
	build := exec.Command("go", "test", "-c", "-o", program,
		"-overlay", overlay, "-vet=off", "-ldflags=-s", "./test/sim")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("it does not compile: %w\n%s", err, output)
	}
	return program, nil
}
