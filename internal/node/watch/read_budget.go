package watch

import (
	"cmp"
	"slices"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// maxReservedBytes bounds the large replies on their way to a node. They share its link with those of its requests.
	maxReservedBytes = 4 << 20
	// A query reserves the size of its poller's last reply, and at least that at which a reply usually ends.
	minReservedBytes = 512 << 10
)

// readBudget admits the queries that read a page or a backlog. Watchers take turns, however many shards each has.
type readBudget struct {
	reservedBytes int
	// waiting is sorted by round.
	waiting []waitingRead
	// round is that of the last admitted read. A watcher has one read in each.
	round uint64
}

type waitingRead struct {
	poller *poller
	round  uint64
}

func (b *readBudget) enqueue(p *poller) {
	round := b.round + 1
	// A feed of several followers must not wait for the other reads of one.
	if f, w := p.feed, p.first.watcher; f.kind != peerpb.WatchQuery_KIND_FOLLOW || len(f.subscriptions)+len(f.current.cohorts) == 1 {
		round = max(round, w.readRound+1)
		w.readRound = round
	}
	index, _ := slices.BinarySearchFunc(b.waiting, round+1, func(other waitingRead, round uint64) int { return cmp.Compare(other.round, round) })
	b.waiting = slices.Insert(b.waiting, index, waitingRead{p, round})
}

// admitReads admits a read of any size if none is in flight.
func (b *readBudget) admitReads() {
	for len(b.waiting) > 0 {
		next := b.waiting[0]
		p, byteCount := next.poller, max(next.poller.replyBytes, minReservedBytes)
		if b.reservedBytes > 0 && b.reservedBytes+byteCount > maxReservedBytes {
			return
		}
		if b.waiting[0], b.waiting, b.round = (waitingRead{}), b.waiting[1:], next.round; p.first.feed == p.feed && p.first.cohort == nil {
			p.sendQuery(byteCount)
		} else {
			p.poll()
		}
	}
}
