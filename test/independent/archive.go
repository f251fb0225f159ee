package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// archiveAfter is short, so that roots leave the nodes while their stories still ask about them.
const archiveAfter = time.Second

// archive is a directory that the nodes reach through a link, so that faults can take it away.
type archive struct{ link, objects string }

func newArchive(dir string) (*archive, error) {
	a := &archive{link: filepath.Join(dir, "mount"), objects: filepath.Join(dir, "objects")}
	if err := os.MkdirAll(a.objects, 0o700); err != nil {
		return nil, err
	}
	return a, a.point(a.objects)
}

func (a *archive) point(at string) error {
	if err := os.Symlink(at, a.link+".new"); err != nil {
		return err
	}
	return os.Rename(a.link+".new", a.link)
}

// while has the link point elsewhere for a time.
func (a *archive) while(at string, wait func()) error {
	if err := a.point(at); err != nil {
		return err
	}
	wait()
	return a.point(a.objects)
}

var storeFaults = []faultKind{
	{"the store is down", 2, func(b *blow) error { return b.archive.while(os.DevNull, b.waitLong) }},
	{"the store is not mounted", 1, (*blow).unmount},
	{"objects are missing", 1, func(b *blow) error { return b.withhold(os.Remove) }},
	{"objects are damaged", 2, func(b *blow) error { return b.withhold(b.spoil) }},
}

func (b *blow) waitLong() { sleep(b.ctx, 3*b.moment()) }

// unmount shows the nodes an empty mount point. What they write there is out of sight afterwards.
func (b *blow) unmount() error {
	bare, err := os.MkdirTemp(filepath.Dir(b.archive.link), "bare-")
	if err != nil {
		return err
	}
	return b.archive.while(bare, b.waitLong)
}

// withhold harms a third of the objects, and puts good copies back later.
func (b *blow) withhold(harm func(path string) error) error {
	const most = 200
	good := map[string][]byte{}
	err := eachFile(b.archive.objects, func(path string) error {
		if len(good) == most || strings.HasPrefix(filepath.Base(path), ".") || !b.random.oneIn(3) {
			return nil
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		good[path] = content
		return harm(path)
	})
	b.waitLong()
	for path, content := range good {
		err = errors.Join(err, os.WriteFile(path, content, 0o600))
	}
	return err
}

// injectStoreFaults runs beside the nodes' faults, until the site is closing.
func (s *site) injectStoreFaults(ctx context.Context, log func(string, ...any)) error {
	if s.archive == nil {
		return nil
	}
	b := &blow{site: s, ctx: ctx, random: newDice(s.seed, 1<<35)}
	return b.injectBeside(storeFaults, 6*time.Second, log)
}

// injectBeside deals faults that strike no node, with rests of about that limit, until the site is closing.
func (b *blow) injectBeside(kinds []faultKind, limit time.Duration, log func(string, ...any)) error {
	cards := &deck{kinds: kinds}
	for b.rest(limit, b.random) {
		began, kind := now(), cards.deal(b.random)
		if err := kind.strike(b); err != nil {
			return fmt.Errorf("%s: %w", kind.name, err)
		}
		log("%s to %s  %s", clock(began), clock(now()), kind.name)
		b.count(faultsCount, 1)
		b.count("faults: "+kind.name, 1)
	}
	return nil
}

// withoutStore does something that must not wait for the store, while that is down.
func (s *site) withoutStore(do func() error) (err error) {
	if s.archive == nil {
		return do()
	}
	pointing := s.archive.while(os.DevNull, func() { err = do() })
	return errors.Join(err, pointing)
}

// revisit asks again about a story that has ended, while its roots leave the nodes and faults go on.
func (s *story) revisit(ctx context.Context) {
	for range 3 {
		select {
		case <-time.After(s.random.upTo(3 * archiveAfter)):
		case <-s.closing:
			return
		}
		e := pick(s.random, s.epochs)
		s.probe(ctx)
		s.stopLate(ctx)
		s.look(ctx, e)
		s.streamCertificates(ctx, s.epochs)
		s.revoke(ctx, s.orderExactly(e, pick(s.random, s.epochs)))
		s.createLate(ctx, e)
		if carriers := s.allCarriers(); len(carriers) > 0 {
			s.spawn(ctx, pick(s.random, carriers).origin)
			s.tryRevived(ctx, []*carrier{pick(s.random, carriers)})
		}
		if s.random.oneIn(4) {
			s.rebindLate(ctx)
			s.exportLedger(ctx, e)
			e.ledger = nil
		}
		s.count("visits to stories that had ended", 1)
	}
}

// archiveReport is what `rootfence archive check` prints.
type archiveReport struct {
	Certificates, Ledgers int
	KnownUntilMs          int64
	Problems              []string
}

func (s *site) checkArchive(ctx context.Context) (report archiveReport, status int, err error) {
	return s.checkArchiveBy(ctx, "--trust", s.firstTrust(), "--follow-keys")
}

func (s *site) checkArchiveBy(ctx context.Context, trust ...string) (report archiveReport, status int, err error) {
	command := exec.CommandContext(ctx, s.binary,
		append([]string{"archive", "check", s.archive.link, "--json"}, trust...)...)
	output, err := command.Output()
	if json.Unmarshal(output, &report) == nil {
		err = nil
	}
	return report, command.ProcessState.ExitCode(), err
}

// awaitArchive returns once the archive has all history until now, and the ledgers of at least that many epochs.
func (s *site) awaitArchive(ctx context.Context, ledgers int) {
	if s.archive == nil {
		return
	}
	var report archiveReport
	since := time.Now().UnixMilli()
	s.persist(ctx, "archiving", func() (done bool, err error) {
		var status int
		if report, status, err = s.checkArchive(ctx); err == nil && status != 0 {
			s.flag(archiveIsSound, "rootfence archive check exits %d: %q", status, report.Problems)
			return true, nil
		}
		return err == nil && report.KnownUntilMs > since && report.Ledgers >= ledgers,
			errors.Join(err, fmt.Errorf("it has %+v, and %d ledgers are due", report, ledgers))
	})
	s.count(archivedLedgersCount, report.Ledgers)
	s.persist(ctx, "checking the archive by the newest keys alone", func() (bool, error) {
		report, status, err := s.checkArchiveBy(ctx, "--trust", s.cluster.File.TrustFile)
		if err == nil && status != 0 {
			s.flag(archiveIsSound, "with the newest trust file, archive check exits %d: %q", status, report.Problems)
		}
		return err == nil, err
	})
}

// spoilArchive changes one bit of one object, which the offline check must find.
func (s *site) spoilArchive(ctx context.Context) error {
	var objects []string
	err := eachFile(s.archive.objects, func(path string) error {
		if strings.Contains(path, "/stream/") && !strings.HasPrefix(filepath.Base(path), ".") {
			objects = append(objects, path)
		}
		return nil
	})
	if err != nil || len(objects) == 0 {
		return errors.Join(err, errors.New("found no batch in the archive"))
	}
	random := newDice(s.seed, 1<<36)
	path := pick(random, objects)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	at := random.below(len(content))
	content[at] ^= 1
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	if _, status, _ := s.checkArchive(ctx); status == 0 {
		s.flag(archiveIsSound, "rootfence archive check passes %s with its byte %d changed", path, at)
	}
	content[at] ^= 1
	return os.WriteFile(path, content, 0o600)
}

// markLeaving counts the epochs that nothing keeps on the nodes: all of the story's, or none if an outcome is in doubt.
func (s *story) markLeaving() int {
	for _, e := range s.epochs {
		if final := e.final(); final == nil || final.Verdict != "quiescent" {
			return 0
		}
	}
	for _, e := range s.certified() {
		e.leaves = true
	}
	return len(s.certified())
}
