package transactions

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

const (
	// A coordinator sends no commit after admission.MaxWait, so an intent of abandonedAge has almost certainly lost it.
	abandonedAge = admission.MaxWait + time.Second
	// The sweeper repeats the releases of a commit from unfinishedAge on. That is harmless if the coordinator is only slow.
	unfinishedAge = 2 * time.Second
	// expiredAge covers the lag of log time, which must pass the deadline before an abort can be forgotten.
	expiredAge = pb.TxnAttemptLifetime + time.Second
	// maxSweptCount bounds the intents and decisions that a node finishes at once, because resolutions bypass admission.
	maxSweptCount = 8192
)

// Sweeper removes the intents and decisions that neither their coordinators nor a LockWaiter has.
type Sweeper struct {
	sender  *sender
	running map[holderKey]bool
}

// SweepTable starts to finish what is overdue in the table of a shard that the node leads.
// It does not block, and should be called for each such shard about once a second.
func (s *Sweeper) SweepTable(table *txntable.Table) {
	if table.GetStats().ByteCount > 0 {
		s.sender.queue.Post(func() { s.finishOverdue(table) })
	}
}

func (s *Sweeper) finishOverdue(table *txntable.Table) {
	now := s.sender.GetClusterTime()
	for decision := range table.Decisions {
		if age := now.Sub(decision.Attempt.StartTime()); age >= expiredAge || decision.CommitVersion != 0 && age >= unfinishedAge {
			s.startOnce(holderKey{id: decision.Attempt.ID()}, func(done func(*pb.Response)) {
				s.sender.finishDecision(decision.Attempt, decision.Participants, decision.GetCommit(), done)
			})
		}
	}
	for intent := range table.Intents {
		if now.Sub(intent.Attempt.StartTime()) >= abandonedAge {
			s.resolveOnce(txntable.DescribeHolder(intent))
		}
	}
}

func (s *Sweeper) resolveOnce(holder *pb.LockHolder) {
	s.startOnce(getHolderKey(holder), func(done func(*pb.Response)) { s.sender.resolveHolder(holder, done) })
}

func (s *Sweeper) startOnce(key holderKey, start func(done func(*pb.Response))) {
	if !s.running[key] && len(s.running) < maxSweptCount {
		s.running[key] = true
		start(func(*pb.Response) { delete(s.running, key) })
	}
}
