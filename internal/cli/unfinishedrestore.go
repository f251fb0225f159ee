package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/go-json-experiment/json"

	"github.com/rootfence/rootfence/internal/server/config"
)

// unfinishedRestore is in a restore's directory from when the nodes' files are whole until the restore has printed its
// report. The archive may be claimed by then, so only that directory's cluster can go on.
type unfinishedRestore struct {
	Version int `json:"version"`
	// Description is the SHA-256 of the description as JSON.
	Description string `json:"description"`
}

func unfinishedPath(dir string) string { return filepath.Join(dir, "unfinished-restore.json") }

func unfinishedRestoreOf(description config.Description) (unfinishedRestore, error) {
	text, err := json.Marshal(&description, json.Deterministic(true))
	return unfinishedRestore{Version: config.Version, Description: fmt.Sprintf("%x", sha256.Sum256(text))}, err
}

// interruptedRestore returns the plan that an earlier run has left unfinished in dir, or nil.
func interruptedRestore(dir string, description config.Description) (*config.Plan, error) {
	var mark unfinishedRestore
	if err := config.ReadJSON(unfinishedPath(dir), &mark); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if now, err := unfinishedRestoreOf(description); err != nil {
		return nil, err
	} else if now != mark {
		return nil, fmt.Errorf("an interrupted restore began %s with another description; "+
			"give that description to finish it", dir)
	}
	return config.ReadPlan(dir)
}
