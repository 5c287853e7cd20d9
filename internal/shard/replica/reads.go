package replica

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/reads"
	"github.com/finchline/splitkv/internal/storage"
)

// readPipeline connects a leader's reads.Rounds to Raft's ReadIndex, the clock gate and the store.
type readPipeline struct {
	reads.Rounds[Call]
	readExecutor
	leader *leader
	// due holds reads that wait for log time to advance.
	due     []dueReads
	replies []pendingReply
	settled reads.SettledIndex
}

type dueReads struct {
	// minIndex is after every entry that was proposed before the reads were due.
	minIndex ids.Index
	time     time.Duration
	calls    []Call
}

func (p *readPipeline) admit(call Call) {
	if failure := p.Waiting.Push(call); failure != nil {
		p.leader.rejectExcess(failure, call)
	}
}

func (p *readPipeline) advanceRounds() {
	l := p.leader
	applied := &l.replica.applied
	if applied.IsFrozen() {
		p.rerouteCalls()
	}
	if !l.writes.IsStarted() {
		return
	}
	p.updateQueues()
	for round := p.PopApplied(applied.Entry.Index); round != nil; round = p.PopApplied(applied.Entry.Index) {
		l.replica.flowSignals.readRound.addSample(l.now-round.Start, l.now)
		recordRoundWait(round, l.now)
		for _, call := range round.Calls {
			if failure := p.pushConfirmed(call); failure != nil {
				l.reject(failure, call)
			}
		}
	}
	for len(p.due) > 0 && p.due[0].minIndex <= applied.Entry.Index {
		for _, call := range p.due[0].calls {
			call.(*submittedCall).confirmationWait += l.now - p.due[0].time
		}
		p.startJob(p.due[0].calls, 0)
		p.due = p.due[1:]
	}
	if !l.clockGate.hasDisagreement() {
		l.rejectExcess(admission.ExpiredFailure, p.startJobs(l.now, p.getReadTime)...)
		p.sendReplies()
	}
	if p.IsRoundDue(l.writes.HasProposedAt(l.now)) {
		p.startRound()
	}
}

func (p *readPipeline) getReadTime() ids.Timestamp {
	return p.leader.shared.Peers.GetReadTime(p.replica.applied.Shard)
}

func (p *readPipeline) startRound() {
	// A random ID cannot match a request of an earlier leader object in this term.
	l, id := p.leader, p.leader.shared.Runtime.Uint64()
	l.rejectExcess(admission.ExpiredFailure, p.StartRound(id, p.updateSettledIndex(), l.now)...)
	l.group.raft.RequestRead(id)
}

func (p *readPipeline) updateSettledIndex() ids.Index {
	l := p.leader
	return p.settled.Update(l.group.lastIndex, l.writes.GetDeadlineCommitIndex(), l.now)
}

func (p *readPipeline) finishJob(job *readJob) {
	l := p.leader
	l.load.countReads(job.class, job.servedCount, job.servedBytes)
	l.reject(stalled, job.failed...)
	l.reject(admission.ExpiredFailure, job.expired...)
	if l.closed {
		reroute(job.due)
	} else if len(job.due) > 0 {
		p.due = append(p.due, dueReads{minIndex: l.group.lastIndex + 1, time: l.now, calls: job.due})
		l.writes.RequestEntry()
	}
}

// openSnapshot checks ownership after a read's wait: a snapshot that includes
// the cutover may lack writes that the children have acknowledged.
func (r *Replica) openSnapshot(store *storage.Store) (*storage.Snapshot, error) {
	snapshot, err := store.Snapshot()
	if err != nil {
		return nil, err
	}
	if frozen := ids.Index(r.applier.frozenIndex.Load()); frozen != 0 && snapshot.Mark().Index >= frozen {
		snapshot.Close()
		return nil, errNotLeader
	}
	return snapshot, nil
}

// ReadShard opens a linearizable snapshot of the whole shard.
func (r *Replica) ReadShard(done func(*kv.ShardReader, error)) {
	r.postToLeader(func(l *leader) {
		l.reads.AddBarrier(func(index ids.Index) {
			if index == 0 {
				done(nil, errNotLeader)
				return
			}
			// The apply queue has the state that matches the snapshot.
			a := r.applier
			a.queue.Post(func() {
				snapshot, err := r.openSnapshot(a.store)
				if err != nil {
					done(nil, errNotLeader)
					return
				}
				done(&kv.ShardReader{
					Shard: a.Shard, Index: a.Entry.Index, LastVersion: a.LastVersion, Close: snapshot.Close,
					Reader: kv.Reader{Source: snapshot, LogTime: a.LogTime, Locks: a.Txns}, Revoked: a.store.GetCloseSignal(),
					MissingResultsExpiry: a.retries.GetMissingResultsExpiry(), HybridTime: a.HybridTime,
				}, nil)
			})
		})
	}, func() { done(nil, errNotLeader) })
}

// expire ends the reads that a stalled shard has held for too long.
func (p *readPipeline) expire() {
	l := p.leader
	p.updateSettledIndex()
	l.rejectExcess(admission.ExpiredFailure, p.Waiting.RemoveExpired(l.now)...)
	for class := range p.classes {
		l.rejectExcess(admission.ExpiredFailure, p.classes[class].queue.RemoveExpired(l.now)...)
	}
	l.reject(stalled, p.AbandonRounds(l.now-callTimeout)...)
	for len(p.due) > 0 && l.now-p.due[0].time > callTimeout {
		l.reject(stalled, p.due[0].calls...)
		p.due = p.due[1:]
	}
}

// rerouteCalls returns every call that no job holds.
func (p *readPipeline) rerouteCalls() {
	reroute(p.removeConfirmed())
	for _, due := range p.due {
		reroute(due.calls)
	}
	reroute(p.RemoveCalls())
	p.due = nil
}

func (p *readPipeline) isEmpty() bool { return p.IsEmpty() && p.isIdle() && len(p.due) == 0 }

func (p *readPipeline) close() {
	p.rerouteCalls()
	p.Clear()
}
