package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/raftgroup"
	"github.com/finchline/splitkv/internal/storage"
)

const (
	// maxUnconfirmedRounds is the number of ReadIndex requests in flight.
	maxUnconfirmedRounds = 2
	maxRoundCalls        = 4096
	// One task serves reads worth readTaskCost, where a key costs 1.
	readTaskCost = 128
	scanCost     = 16
	maxReadTasks = 16
)

// readPipeline serves linearizable reads. All reads that arrived before one
// ReadIndex request share it. No clock is trusted.
type readPipeline struct {
	leader   *leader
	queue    admissionQueue
	barriers []func(confirmed bool)

	rounds []*readRound // in order of their start
	// ready holds confirmed reads that wait for a task.
	ready     []Call
	taskCount int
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
	size := 64
	for _, key := range call.Request().Get.GetKeys() {
		size += len(key)
	}
	if !p.queue.push(call, size, p.leader.now) {
		p.leader.rejectExcess(call)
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

func (p *readPipeline) advance() {
	l := p.leader
	applied := &l.replica.applied
	if applied.isFrozen() {
		p.removeCalls(reroute)
	}
	if !l.writes.IsStarted() {
		p.queue.ignoreDelay(l.now)
		return
	}
	for len(p.rounds) > 0 && p.rounds[0].index != 0 && p.rounds[0].index <= applied.Entry.Index {
		p.ready = append(p.ready, p.finishRound(true)...)
	}
	for len(p.due) > 0 && p.due[0].minIndex <= applied.Entry.Index {
		p.startTask(p.due[0].calls, 0)
		p.due = p.due[1:]
	}
	if len(p.ready) > 0 && p.taskCount < maxReadTasks && !l.clockGate.hasDisagreement() {
		p.startReadyTasks()
	}
	if len(p.queue.calls)+len(p.barriers) > 0 && p.hasRoomForRound() {
		if delay := l.writes.GetReadDelay(l.now); delay > 0 {
			l.writes.wakeAfter(delay)
		} else {
			p.startRound()
		}
	}
}

func (p *readPipeline) hasRoomForRound() bool {
	callCount, unconfirmedCount := len(p.ready), 0
	for _, round := range p.rounds {
		callCount += len(round.calls)
		if round.index == 0 {
			unconfirmedCount++
		}
	}
	return unconfirmedCount < maxUnconfirmedRounds && callCount < maxRoundCalls
}

func (p *readPipeline) startRound() {
	l := p.leader
	// A random ID cannot match a request of an earlier leader object in this term.
	round := &readRound{id: l.shared.Runtime.Uint64(), time: l.now, barriers: p.barriers}
	round.minIndex = p.settled.update(l.group.lastIndex, l.now)
	round.calls, _ = p.queue.pop(maxRoundCalls, maxQueuedBytes)
	p.rounds, p.barriers = append(p.rounds, round), nil
	l.load.window.readCount += len(round.calls)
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

func (p *readPipeline) startReadyTasks() {
	l := p.leader
	now := l.shared.Peers.GetReadTime(l.replica.applied.Shard)
	for len(p.ready) > 0 && p.taskCount < maxReadTasks {
		count := 0
		for cost := 0; count < len(p.ready) && cost < readTaskCost; count++ {
			if get := p.ready[count].Request().Get; get != nil {
				cost += len(get.Keys)
			} else {
				cost += scanCost
			}
		}
		p.startTask(p.ready[:count:count], now)
		p.ready = p.ready[count:]
	}
	if len(p.ready) == 0 {
		p.ready = nil
	}
}

func (p *readPipeline) startTask(calls []Call, now ids.Timestamp) {
	l := p.leader
	r := l.replica
	store, reader := r.applied.store, kv.Reader{Range: r.applied.Shard.Range(), Now: now}
	p.taskCount++
	r.shared.Runtime.Go(func() {
		r.shared.Runtime.HitFailpoint("read.before")
		due, failed := r.serveReads(store, reader, calls)
		r.queue.Post(func() {
			p.taskCount--
			l.reject(stalled, failed...)
			if l.closed {
				reroute(due)
			} else if len(due) > 0 {
				p.due = append(p.due, dueReads{minIndex: l.group.lastIndex + 1, time: l.now, calls: due})
				l.writes.RequestEntry()
			}
		})
	})
}

// serveReads runs off the Raft queue. It returns the calls that it did not end.
func (r *Replica) serveReads(store *storage.Store, reader kv.Reader, calls []Call) (due, failed []Call) {
	snapshot, err := r.openSnapshot(store)
	if errors.Is(err, errNotLeader) {
		reroute(calls)
		return nil, nil
	} else if err != nil {
		return nil, calls
	}
	defer snapshot.Close()
	reader.Source, reader.LogTime = snapshot, snapshot.Mark().LogTime
	for _, call := range calls {
		switch response, err := reader.Read(call.Request()); {
		case err == nil:
			call.Respond(response)
		case errors.Is(err, kv.ErrExpiryPending):
			due = append(due, call)
		default:
			r.handleStoreError(err)
			failed = append(failed, call)
		}
	}
	r.shared.Counters.Reads.Add(int64(len(calls) - len(due) - len(failed)))
	return due, failed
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
					Reader: kv.Reader{Source: snapshot, LogTime: a.LogTime},
				}, nil)
			})
		})
	}, func() { done(nil, errNotLeader) })
}

// expire ends the reads that a stalled shard has held for too long.
func (p *readPipeline) expire() {
	l := p.leader
	p.settled.update(l.group.lastIndex, l.now)
	l.reject(stalled, p.queue.popExpired(l.now)...)
	for len(p.rounds) > 0 && l.now-p.rounds[0].time > callTimeout {
		l.reject(stalled, p.finishRound(false)...)
	}
	for len(p.due) > 0 && l.now-p.due[0].time > callTimeout {
		l.reject(stalled, p.due[0].calls...)
		p.due = p.due[1:]
	}
}

// rejectReady ends the confirmed reads that no task has taken.
func (p *readPipeline) rejectReady() {
	p.leader.reject(stalled, p.ready...)
	p.ready = nil
}

// removeCalls passes every call that no task holds to end.
func (p *readPipeline) removeCalls(end func([]Call)) {
	end(p.ready)
	for _, reads := range p.due {
		end(reads.calls)
	}
	for _, round := range p.rounds {
		end(round.calls)
		round.calls = nil
	}
	end(p.queue.popAll())
	p.ready, p.due = nil, nil
}

func (p *readPipeline) isEmpty() bool {
	return len(p.queue.calls)+len(p.barriers)+len(p.rounds)+len(p.ready)+len(p.due)+p.taskCount == 0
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
