package transactions

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// ResolveOverdue resolves those of holders that a LockWaiter would. It is for the start of a watch, which waits elsewhere.
func (s *Sweeper) ResolveOverdue(holders []*pb.LockHolder) {
	s.sender.queue.Post(func() {
		for _, holder := range holders {
			if s.sender.GetClusterTime().Sub(holder.Attempt.StartTime()) >= maxLockAge {
				s.startOnce(getHolderKey(holder), func(done func(*pb.Response)) { s.sender.resolveHolder(holder, done) })
			}
		}
	})
}
