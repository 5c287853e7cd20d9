package replica

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/storage"
)

const (
	// Beyond maxUnconfirmedRounds in flight, a ReadIndex request starts only with an entry, whose frames it shares.
	maxUnconfirmedRounds = 2
	maxRoundCalls        = 4096
	maxRoundBytes        = 4 << 20
)

// readPipeline serves linearizable reads. All reads that arrived before one
// ReadIndex request share it. No clock is trusted.
type readPipeline struct {
	leader      *leader
	unconfirmed *admission.Queue[Call]
	barriers    []func(confirmed bool)

	rounds  []*readRound // in order of their start
	classes [readClassCount]confirmedReads
	// due holds reads that wait for log time to advance.
	due     []dueReads
	settled settledIndex
}

type readRound struct {
	id       uint64
	time     time.Duration
	index    ids.Index // zero until confirmed
	minIndex ids.Index // the settledIndex at its start
	calls    []Call
	barriers []func(confirmed bool)
}

type dueReads struct {
	// minIndex is after every entry that was proposed before the reads were due.
	minIndex ids.Index
	time     time.Duration
	calls    []Call
}

func (p *readPipeline) admit(call Call) {
	if failure := p.unconfirmed.Push(call); failure != nil {
		p.leader.rejectExcess(failure, call)
	}
}

// addBarrier runs done once the replica has applied every entry that was
// committed before the call, or with false if it cannot confirm that it leads.
func (p *readPipeline) addBarrier(done func(confirmed bool)) { p.barriers = append(p.barriers, done) }

func (p *readPipeline) confirm(read raftgroup.ConfirmedRead) {
	for _, round := range p.rounds {
		if round.id == read.ID {
			round.index = max(read.Index, round.minIndex)
		}
	}
}

func (p *readPipeline) advanceRounds() {
	l := p.leader
	applied := &l.replica.applied
	if applied.isFrozen() {
		p.removeCalls(reroute)
	}
	if !l.writes.IsStarted() {
		p.unconfirmed.Pause(l.now)
		return
	}
	for class := range p.classes {
		p.classes[class].queue.Update(l.now)
	}
	for len(p.rounds) > 0 && p.rounds[0].index != 0 && p.rounds[0].index <= applied.Entry.Index {
		l.replica.flowSignals.readRoundDuration.addSample(l.now - p.rounds[0].time)
		for _, call := range p.finishRound(true) {
			if failure := p.classes[getReadClass(call)].queue.Push(call); failure != nil {
				l.reject(failure, call)
			}
		}
	}
	for len(p.due) > 0 && p.due[0].minIndex <= applied.Entry.Index {
		p.startJob(p.due[0].calls, 0)
		p.due = p.due[1:]
	}
	for class := range readClassCount {
		if l.clockGate.hasDisagreement() {
			p.classes[class].queue.Pause(l.now)
		} else {
			p.startJobs(class)
		}
	}
	if p.unconfirmed.Len()+len(p.barriers) > 0 && p.hasRoomForRound() {
		if delay := l.writes.GetReadDelay(l.now); delay > 0 {
			l.writes.wakeAfter(delay)
		} else {
			p.startRound()
		}
	}
}

func (p *readPipeline) hasRoomForRound() bool {
	callCount, unconfirmedCount := 0, 0
	for _, round := range p.rounds {
		callCount += len(round.calls)
		if round.index == 0 {
			unconfirmedCount++
		}
	}
	return (unconfirmedCount < maxUnconfirmedRounds || p.leader.writes.HasProposedAt(p.leader.now)) && callCount < maxRoundCalls
}

func (p *readPipeline) startRound() {
	l := p.leader
	// A random ID cannot match a request of an earlier leader object in this term.
	round := &readRound{id: l.shared.Runtime.Uint64(), time: l.now, barriers: p.barriers}
	round.minIndex = p.settled.update(l.group.lastIndex, l.now)
	var expired []Call
	round.calls, _, expired = p.unconfirmed.Pop(maxRoundCalls, maxRoundBytes, l.now)
	l.rejectExcess(admission.ExpiredFailure, expired...)
	p.rounds, p.barriers = append(p.rounds, round), nil
	l.group.raft.RequestRead(round.id)
}

// finishRound removes the oldest round and returns its calls.
func (p *readPipeline) finishRound(confirmed bool) []Call {
	round := p.rounds[0]
	p.rounds = slices.Delete(p.rounds, 0, 1)
	for _, done := range round.barriers {
		done(confirmed)
	}
	return round.calls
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
		l.reads.addBarrier(func(confirmed bool) {
			if !confirmed {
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
					MissingResultsExpiry: a.retries.GetMissingResultsExpiry(),
				}, nil)
			})
		})
	}, func() { done(nil, errNotLeader) })
}

// expire ends the reads that a stalled shard has held for too long.
func (p *readPipeline) expire() {
	l := p.leader
	p.settled.update(l.group.lastIndex, l.now)
	l.rejectExcess(admission.ExpiredFailure, p.unconfirmed.RemoveExpired(l.now)...)
	for class := range p.classes {
		l.rejectExcess(admission.ExpiredFailure, p.classes[class].queue.RemoveExpired(l.now)...)
	}
	for len(p.rounds) > 0 && l.now-p.rounds[0].time > callTimeout {
		l.reject(stalled, p.finishRound(false)...)
	}
	for len(p.due) > 0 && l.now-p.due[0].time > callTimeout {
		l.reject(stalled, p.due[0].calls...)
		p.due = p.due[1:]
	}
}

// removeConfirmed removes the confirmed reads that no job has taken.
func (p *readPipeline) removeConfirmed() []Call {
	return append(p.classes[cheapReads].queue.RemoveAll(), p.classes[costlyReads].queue.RemoveAll()...)
}

// removeCalls passes every call that no job holds to end.
func (p *readPipeline) removeCalls(end func([]Call)) {
	end(p.removeConfirmed())
	for _, reads := range p.due {
		end(reads.calls)
	}
	for _, round := range p.rounds {
		end(round.calls)
		round.calls = nil
	}
	end(p.unconfirmed.RemoveAll())
	p.due = nil
}

func (p *readPipeline) isEmpty() bool {
	count := p.unconfirmed.Len() + len(p.barriers) + len(p.rounds) + len(p.due)
	for class := range p.classes {
		count += p.classes[class].queue.Len() + p.classes[class].jobCount
	}
	return count == 0
}

func (p *readPipeline) close() {
	p.removeCalls(reroute)
	for len(p.rounds) > 0 {
		p.finishRound(false)
	}
	for _, done := range p.barriers {
		done(false)
	}
}
