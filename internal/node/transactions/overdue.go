package transactions

import (
	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// ResolveOverdue resolves those of holders that a LockWaiter would. It is for the start of a watch, which waits elsewhere.
func (s *Sweeper) ResolveOverdue(holders []*pb.LockHolder) {
	s.sender.queue.Post(func() {
		for _, holder := range holders {
			if s.sender.GetClusterTime().Sub(holder.Attempt.StartTime()) >= maxLockAge {
				s.resolveOnce(holder)
			}
		}
	})
}

// resolveOldIntents resolves each intent of table, which may be nil, that a LockWaiter would resolve as soon as it blocked a request.
func (s *Sweeper) resolveOldIntents(table *txntable.Table) {
	s.sender.queue.Post(func() {
		now := s.sender.GetClusterTime()
		for intent := range table.Intents {
			if measureIntentAge(intent, now) >= maxLockAge {
				s.resolveOnce(txntable.DescribeHolder(intent))
			}
		}
	})
}
