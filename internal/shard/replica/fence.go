package replica

import (
	"errors"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/txntable"
	"github.com/finchline/splitkv/internal/storage"
)

var (
	// ErrFenceExpired means that the leader resumed its writes before the fence was released.
	ErrFenceExpired = errors.New("the pause of writes reached its limit")

	errFenceLeaderChanged = errors.New("its leader changed")
	errFenceBusy          = errors.New("another backup is capturing it")
	errFenceFrozen        = errors.New("it has split")
)

// Capture is a shard's state at one log index. It holds memory, but keeps no store open.
type Capture struct {
	Shard  *pb.Shard
	Index  ids.Index
	Export *storage.Export
	Txns   *txntable.Table
}

// Fence pauses a leader's proposals, so that its state stays the shard's latest
// while other shards are captured. The Raft queue owns its fields.
type Fence struct {
	replica *Replica
	leader  *leader // nil unless the pause began
	start   time.Duration
	// duration is set once the pause has ended.
	duration   time.Duration
	isActive   bool
	hasExpired bool
}

// StartFence pauses proposals for at most limit, and captures the state after
// the last one. If that never commits, done is never called.
func (r *Replica) StartFence(limit time.Duration, done func(Capture, error)) *Fence {
	f := &Fence{replica: r}
	r.postToLeader(func(l *leader) {
		if l.holds.contains(holdFence) {
			done(Capture{}, errFenceBusy)
			return
		}
		f.leader, f.start, f.isActive = l, r.shared.Runtime.Elapsed(), true
		l.holds.set(holdFence, true)
		r.shared.Runtime.After(limit, func() { r.post(f.expire) })
		r.runAfterApplied(l.group.lastIndex, func() {
			r.applier.queue.Post(func() { r.applier.captureState(done) })
		})
	}, func() { done(Capture{}, errFenceLeaderChanged) })
	return f
}

func (a *applier) captureState(done func(Capture, error)) {
	// The children of a frozen parent take writes that no fence has paused.
	export := a.store.Export(a.Encode(a.retries.EncodeMissingResults()))
	if a.IsFrozen() || export == nil {
		done(Capture{}, errFenceFrozen)
		return
	}
	needsSeal := export.PrepareSeal(a.retries.GetSize())
	done(Capture{Shard: a.Shard, Index: a.Entry.Index, Export: export, Txns: a.Txns}, nil)
	if needsSeal { // after done, so that encoding the retry results does not lengthen the pause
		export.Seal(a.beginSeal())
	}
}

func (f *Fence) expire() {
	f.hasExpired = f.isActive
	f.resumeProposals()
}

func (f *Fence) resumeProposals() {
	if f.isActive {
		f.isActive, f.duration = false, f.replica.shared.Runtime.Elapsed()-f.start
		f.leader.holds.set(holdFence, false)
	}
}

// Release ends the pause. Unless done gets an error, the shard committed nothing
// between the capture and this call: this leader proposed nothing, and a majority
// has confirmed since that no other replica leads. No clock is trusted.
func (f *Fence) Release(done func(pause time.Duration, err error)) {
	f.replica.postToLeader(func(l *leader) {
		f.resumeProposals()
		switch {
		case l != f.leader:
			done(0, errFenceLeaderChanged)
		case f.hasExpired:
			done(0, ErrFenceExpired)
		default:
			l.reads.AddBarrier(func(index ids.Index) {
				if index != 0 {
					done(f.duration, nil)
				} else {
					done(0, errFenceLeaderChanged)
				}
			})
		}
	}, func() { done(0, errFenceLeaderChanged) })
}
