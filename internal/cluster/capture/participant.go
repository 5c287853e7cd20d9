package capture

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// fenceRetention outlasts the steps between a pause and its save.
const fenceRetention = 4 * replyTimeout

// Participant runs a coordinator's requests on the shards that its node leads.
// It is safe for concurrent use.
type Participant struct {
	runtime    env.Runtime
	getReplica func(ids.ShardID) *replica.Replica
	archive    *Archive
	send       SendFunc

	queue    *env.Queue
	attempts map[uint64]map[ids.ShardID]*fencedShard
}

type fencedShard struct {
	fence   *replica.Fence
	capture replica.Capture
}

// NewParticipant returns a Participant that saves to archive. getReplica returns nil for an absent shard.
func NewParticipant(runtime env.Runtime, getReplica func(ids.ShardID) *replica.Replica, archive *Archive, send SendFunc) *Participant {
	return &Participant{
		runtime: runtime, getReplica: getReplica, archive: archive, send: send, queue: env.NewQueue(runtime),
		attempts: map[uint64]map[ids.ShardID]*fencedShard{},
	}
}

// ReceiveRequest handles any step but the survey. Requests may be duplicated or reordered.
func (p *Participant) ReceiveRequest(from ids.NodeID, request *peerpb.CaptureMessage) {
	reply := &replyBuilder{
		message: NewReply(request), remainingCount: len(request.ShardIds),
		send: func(message *peerpb.CaptureMessage) { p.send(from, message) },
	}
	p.queue.Post(func() {
		switch request.Step {
		case peerpb.CaptureMessage_STEP_PAUSE:
			p.pauseShards(request, reply)
		case peerpb.CaptureMessage_STEP_RELEASE:
			p.releaseShards(request, reply)
		case peerpb.CaptureMessage_STEP_SAVE:
			p.saveShards(request, reply)
		case peerpb.CaptureMessage_STEP_DISCARD:
			p.forgetAttempt(request.CaptureId)
			_, _ = p.archive.Retain(request.CaptureId, 0) // fails if nothing was saved
		}
	})
}

func (p *Participant) pauseShards(request *peerpb.CaptureMessage, reply *replyBuilder) {
	id := request.CaptureId
	if p.attempts[id] == nil {
		p.attempts[id] = map[ids.ShardID]*fencedShard{}
		p.runtime.After(fenceRetention, func() { p.queue.Post(func() { p.forgetAttempt(id) }) })
	}
	for _, shardID := range request.ShardIds {
		local, shard := p.getReplica(ids.ShardID(shardID)), &fencedShard{}
		if p.attempts[id][ids.ShardID(shardID)] != nil {
			return
		}
		if local == nil {
			reply.fail(fmt.Errorf("it has no replica of shard %d", shardID))
			return
		}
		p.attempts[id][ids.ShardID(shardID)] = shard
		shard.fence = local.StartFence(time.Duration(request.PauseMicros)*time.Microsecond, func(capture replica.Capture, err error) {
			p.queue.Post(func() {
				shard.capture = capture
				reply.addShard(shardID, capture.Index, err)
			})
		})
	}
}

// listCaptured returns the shards of request, or nil unless all were captured.
func (p *Participant) listCaptured(request *peerpb.CaptureMessage) (shards []*fencedShard) {
	for _, shardID := range request.ShardIds {
		shard := p.attempts[request.CaptureId][ids.ShardID(shardID)]
		if shard == nil || shard.capture.Export == nil {
			return nil
		}
		shards = append(shards, shard)
	}
	return shards
}

func (p *Participant) releaseShards(request *peerpb.CaptureMessage, reply *replyBuilder) {
	shards := p.listCaptured(request)
	if shards == nil {
		reply.fail(ErrNotFound)
	}
	for _, shard := range shards {
		shard.fence.Release(func(pause time.Duration, err error) {
			p.queue.Post(func() {
				reply.addCommits(shard.capture.Txns)
				reply.longestPause = max(reply.longestPause, pause)
				reply.addShard(shard.capture.Shard.Id, shard.capture.Index, err)
			})
		})
	}
}

// saveShards answers a repeated request at once, and without shards while the save runs.
func (p *Participant) saveShards(request *peerpb.CaptureMessage, reply *replyBuilder) {
	sendReply := func() {
		saved, err := p.archive.listSaved(request.CaptureId)
		if reply.message.Shards = saved; err != nil {
			reply.message.Error = err.Error()
		}
		reply.send(reply.message)
	}
	var captures []replica.Capture
	for _, shard := range p.listCaptured(request) {
		captures = append(captures, shard.capture)
	}
	delete(p.attempts, request.CaptureId)
	if captures == nil {
		sendReply()
	} else {
		p.archive.save(request.CaptureId, captures, request.Commits, sendReply)
	}
}

func (p *Participant) forgetAttempt(id uint64) {
	for _, shardID := range slices.Sorted(maps.Keys(p.attempts[id])) {
		p.attempts[id][shardID].fence.Release(func(time.Duration, error) {})
	}
	delete(p.attempts, id)
}

// NewReply returns an empty reply to request.
func NewReply(request *peerpb.CaptureMessage) *peerpb.CaptureMessage {
	return &peerpb.CaptureMessage{CaptureId: request.CaptureId, Step: request.Step, IsReply: true}
}

func describeCapture(shardID uint64, index ids.Index) *pb.ShardStatus {
	return &pb.ShardStatus{Route: &pb.Route{Shard: &pb.Shard{Id: shardID}}, AppliedIndex: uint64(index)}
}

// replyBuilder sends one reply, after the last shard or at the first error.
type replyBuilder struct {
	message        *peerpb.CaptureMessage
	remainingCount int
	resultBytes    int
	longestPause   time.Duration
	send           func(*peerpb.CaptureMessage)
}

func (b *replyBuilder) addShard(shardID uint64, index ids.Index, err error) {
	if err != nil {
		b.fail(fmt.Errorf("shard %d: %w", shardID, err))
	}
	if b.remainingCount == 0 {
		return
	}
	b.message.Shards = append(b.message.Shards, describeCapture(shardID, index))
	if b.remainingCount--; b.remainingCount == 0 {
		b.message.PauseMicros = uint32(b.longestPause.Microseconds())
		b.send(b.message)
	}
}

func (b *replyBuilder) fail(err error) {
	if b.remainingCount > 0 {
		b.remainingCount, b.message.Error, b.message.HasExpired = 0, err.Error(), errors.Is(err, replica.ErrFenceExpired)
		b.send(b.message)
	}
}
