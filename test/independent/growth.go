package main

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A service starts with firstPartitions, and grows to at most mostPartitions.
const firstPartitions, mostPartitions = 3, 7

var growth = faultKind{"grow a service", 2, (*blow).grow}

// grow adds partitions while a founder loses power, or is afterwards rolled back to a disk that has not heard of them.
func (b *blow) grow() error {
	hosted := slices.DeleteFunc(slices.Clone(b.tier.roles), func(role string) bool { return role == authority })
	if len(hosted) == 0 {
		// The authority's part in another tier's growth is to be away.
		return b.down(b.moment(), b.victim)
	}
	service := pick(b.random, hosted)
	if b.tier.added == nil {
		b.tier.added = map[string]int{}
	}
	b.tier.added[service] = min(b.tier.added[service]+1+b.random.below(2), mostPartitions-firstPartitions)
	add := func() {
		b.persist(b.ctx, "growing "+service, func() (bool, error) {
			partitions := strconv.Itoa(firstPartitions + b.tier.added[service])
			_, err := b.command(b.ctx, "service", "grow", service, "--partitions", partitions)
			return err == nil, err
		})
	}
	if b.random.oneIn(2) {
		interrupted := make(chan error, 1)
		time.AfterFunc(b.moment()/4, func() { interrupted <- b.down(b.moment()/2, b.victim) })
		add()
		return <-interrupted
	}
	return b.rollBackOver(func() {
		add()
		sleep(b.ctx, b.moment())
	})
}

// rollBackOver gives the victim back the disk that it had before something happened.
func (b *blow) rollBackOver(happen func()) error {
	if err := b.backUp(); err != nil {
		return err
	}
	happen()
	return b.damage(putBack)
}

const backupSuffix = ".backup"

func (b *blow) backUp() error {
	b.signal(syscall.SIGSTOP, b.victim)
	defer b.signal(syscall.SIGCONT, b.victim)
	return copyDisk(b.victim.dataDir, b.victim.dataDir+backupSuffix)
}

func putBack(dir string) error {
	return errors.Join(os.RemoveAll(dir), os.Rename(dir+backupSuffix, dir))
}

// judgePlaces checks that the carriers of one root id, in all its epochs, have one partition at each service.
func (j *judgement) judgePlaces(rows map[*route][]row) {
	type home struct{ service, root string }
	places, added := map[home]string{}, 0
	for l, keys := range rows {
		h := home{l.service, l.carrier.birth.root}
		for _, r := range keys {
			if r.Receipt == nil {
				continue
			}
			partition, _ := splitID(r.Id)
			if known := places[h]; known != "" && known != partition {
				j.flag(rootsStayInPlace, "%s has rows at %s and at %s", h.root, known, partition)
			}
			places[h] = partition
			if number, _ := strconv.Atoi(strings.TrimPrefix(partition, l.service+".")); number >= firstPartitions {
				added++
			}
		}
	}
	j.count(addedRowsCount, added)
}
