package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/rootfence/rootfence/internal/dev/local"
)

func (b *blow) hookPath() string { return filepath.Join(b.victim.dataDir, "faults.json") }

// hook turns on one of the faults that the build has inside.
func (b *blow) hook(setting string) error {
	if err := os.WriteFile(b.hookPath(), []byte(setting), 0o600); err != nil {
		return err
	}
	sleep(b.ctx, b.moment())
	return os.Remove(b.hookPath())
}

func (b *blow) stepClock() error {
	step := time.Duration(b.random.below(7_200_000)-3_600_000) * time.Millisecond
	b.mu.Lock()
	b.clockSetBack = max(b.clockSetBack, -step)
	b.mu.Unlock()
	return b.hook(fmt.Sprintf(`{"clock_step_ms": %d}`, step.Milliseconds()))
}

// failSync expects the node to stop by itself, at its next write. An idle one is killed.
func (b *blow) failSync() error {
	if err := b.hook(`{"fail_syncs": true}`); err != nil {
		return err
	}
	_ = b.victim.process.Kill() // It has usually gone already.
	b.awaitExit()
	return b.run(b.victim)
}

// damage changes the victim's disk while it is down. Sometimes its peers lose power in the same moment.
func (b *blow) damage(change func(dir string) error) error {
	down := append([]*node{b.victim}, b.others[:pick(b.random, []int{0, 0, 0, 1, 2})]...)
	b.kill(down...)
	b.tier.damaged.Store(now())
	return errors.Join(change(b.victim.dataDir), b.run(down...))
}

func (b *blow) wipe() error {
	if b.tier.spoiled == b.victim {
		b.tier.spoiled = nil
	}
	return b.damage(os.RemoveAll)
}

func (b *blow) rollBack() error { return b.rollBackOver(func() { sleep(b.ctx, b.moment()) }) }

// eachFile passes over files that vanish, since a signal does not stop a process at once.
func eachFile(dir string, visit func(path string) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			err = visit(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyDisk(from, to string) error {
	return eachFile(from, func(path string) error {
		copied := to + strings.TrimPrefix(path, from)
		if err := os.MkdirAll(filepath.Dir(copied), 0o700); err != nil {
			return err
		}
		// A store's tables never change, and are most of the disk.
		if filepath.Ext(path) == ".sst" {
			return os.Link(path, copied)
		}
		return copyFile(path, copied)
	})
}

func copyFile(from, to string) error {
	content, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, content, 0o600)
}

func (b *blow) corrupt() error {
	b.aimAt(b.tier.spoiled)
	b.tier.spoiled = b.victim
	return b.damage(func(dir string) error {
		var files []string
		err := eachFile(filepath.Join(dir, pick(b.random, []string{"log", "stores", "."})), func(path string) error {
			files = append(files, path)
			return nil
		})
		for left := 1 + b.random.below(3); left > 0 && len(files) > 0 && err == nil; left-- {
			at := b.random.below(len(files))
			err = b.spoil(files[at])
			files = slices.Delete(files, at, at+1)
		}
		return err
	})
}

// spoil deletes a file, cuts it short or flips some of its bits.
func (b *blow) spoil(path string) error {
	content, err := os.ReadFile(path)
	if err != nil || len(content) == 0 {
		return err
	}
	switch b.random.below(4) {
	case 0:
		return os.Remove(path)
	case 1:
		return os.Truncate(path, int64(b.random.below(len(content))))
	}
	for range 1 + b.random.below(8) {
		content[b.random.below(len(content))] ^= 1 << b.random.below(8)
	}
	return os.WriteFile(path, content, 0o600)
}

// replace follows docs/operating.md. Either the old node is dead, or a member loses power during the move.
func (b *blow) replace() error {
	b.replacing.Lock()
	defer b.replacing.Unlock()
	newcomer, err := b.addNode()
	if err != nil {
		return err
	}
	args, interrupted := []string{"node", "replace", b.victim.name, newcomer.name}, make(chan error, 1)
	dead := b.random.oneIn(2)
	if dead {
		b.kill(b.victim)
		args, interrupted = append(args, "--dead"), nil
	} else {
		struck, delay := pick(b.random, []*node{b.others[0], newcomer}), b.moment()
		time.AfterFunc(delay, func() { interrupted <- b.down(0, struck) })
	}
	// A client must not be sent to a node that is about to be removed.
	b.tier.nodes.Store(&b.others)
	b.persist(b.ctx, "replacing "+b.victim.name, func() (bool, error) {
		_, err := b.command(b.ctx, args...)
		return err == nil, err
	})
	members := append(slices.Clone(b.others), newcomer)
	b.tier.nodes.Store(&members)
	if !dead {
		err = <-interrupted
		b.kill(b.victim)
	}
	return errors.Join(err, os.RemoveAll(b.victim.dataDir))
}

func (b *blow) addNode() (*node, error) {
	ports, claim, err := local.ClaimPorts(3)
	if err != nil {
		return nil, err
	}
	b.held = append(b.held, claim)
	var added struct{ Name, URL, Config string }
	name := fmt.Sprintf("%s-new%d", b.tier.roles[0], len(b.held))
	b.persist(b.ctx, "adding "+name, func() (bool, error) {
		output, err := b.command(b.ctx, "node", "add", name, "--like", b.victim.name, "--port",
			strconv.Itoa(ports.First))
		return err == nil && json.Unmarshal(output, &added) == nil, err
	})
	n := &node{name: name, url: added.URL, argv: b.serve(added.Config)}
	n.dataDir = filepath.Join(filepath.Dir(b.victim.dataDir), name)
	return n, errors.Join(b.giveSecret(added.Config), b.run(n))
}
