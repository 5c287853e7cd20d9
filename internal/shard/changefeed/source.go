package changefeed

import (
	"errors"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

const (
	// A reply ends with the entry that takes its events to maxEventBytes, or the entries that it read to maxLogBytes.
	maxEventBytes = 512 << 10
	maxLogBytes   = 2 << 20
)

// Log is one shard's part of the Raft log.
type Log interface {
	Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
}

// Source is a log that has every change in the entries (Since, Through], unless it has truncated them.
type Source struct {
	Shard          *pb.Shard
	Log            Log
	Since, Through ids.Index
	// ChildIndex, if set, is where the log of a merge's child begins. The keys have no change between Through and there.
	ChildIndex ids.Index
	// IsRunning means that later entries will follow in this log. Then LogTime and CompleteBefore are those of Through.
	IsRunning               bool
	LogTime, CompleteBefore ids.Timestamp
	Marks                   MarkHistory
}

// NewSource describes the log of a replica with the given state.
func NewSource(applied *statemachine.Applied, log Log) Source {
	source := Source{Shard: applied.Shard, Log: log, Since: math.MaxUint64, Through: applied.GetLastEffectiveIndex(), IsRunning: !applied.IsFrozen(), LogTime: applied.LogTime}
	if source.ChildIndex = applied.GetChildIndex(); applied.WatchLease != nil {
		source.Since = ids.Index(applied.WatchLease.SinceIndex)
	}
	return source
}

// ReadChanges answers a query for changes. It may block on the disk.
func (s Source) ReadChanges(query *peerpb.WatchQuery) *peerpb.WatchReply {
	after := ids.Index(query.AfterIndex)
	if after > s.Through {
		return &peerpb.WatchReply{}
	}
	entries, err := s.Log.Entries(uint64(after)+1, uint64(s.Through)+1, maxLogBytes)
	if after < s.Since || errors.Is(err, raft.ErrCompacted) {
		return &peerpb.WatchReply{Status: peerpb.WatchReply_STATUS_TRUNCATED, Shard: s.Shard}
	}
	reply, logBytes := NewReply(s.Shard, query, after), 0
	for _, entry := range entries {
		logBytes += len(entry.Data)
	}
	addEvent := func(event *pb.WatchEvent) { appendEvent(reply, event) }
	reply.Events = make([]byte, 0, min(logBytes, maxEventBytes)*5/4) // The log shares the prefixes of keys.
	for ; err == nil && len(entries) > 0 && len(reply.Events) < maxEventBytes; entries = entries[1:] {
		var command statemachine.Command
		if command, err = statemachine.DecodeCommand(entries[0]); err != nil {
			break
		}
		reply.ThroughIndex, reply.LogTimeMicros = uint64(command.ID.Index), max(reply.LogTimeMicros, int64(command.Entry.LogTime))
		err = command.Entry.VisitEvents(keys.Range{Start: reply.Start, End: reply.End}, addEvent)
	}
	if err != nil {
		return &peerpb.WatchReply{}
	}
	reply.CompleteBeforeMicros = int64(s.Marks.findCompleteBefore(ids.Index(reply.ThroughIndex)))
	if reply.IsCurrent = s.IsRunning && reply.ThroughIndex == uint64(s.Through); reply.IsCurrent {
		reply.LogTimeMicros, reply.CompleteBeforeMicros = int64(s.LogTime), int64(s.CompleteBefore)
	} else if reply.ThroughIndex == uint64(s.Through) {
		reply.ThroughIndex = uint64(max(s.Through, s.ChildIndex))
	}
	return reply
}

// appendEvent adds an event of the entry at reply.ThroughIndex.
func appendEvent(reply *peerpb.WatchReply, event *pb.WatchEvent) {
	reply.Events, reply.EventIndexes = event.AppendToResponse(reply.Events), append(reply.EventIndexes, reply.ThroughIndex)
}

// NewReply returns a reply without events, for shard's part of query's range.
func NewReply(shard *pb.Shard, query *peerpb.WatchQuery, through ids.Index) *peerpb.WatchReply {
	covered := shard.Range().Intersect(keys.Range{Start: query.Start, End: query.End})
	return &peerpb.WatchReply{Status: peerpb.WatchReply_STATUS_SERVED, Shard: shard, Start: covered.Start, End: covered.End, ThroughIndex: uint64(through)}
}

// AddRecords adds the first page of reply's range from rows and locks, which are the state at its index, and ends the range with that page.
// A locked record has not expired, whatever its expiry, so the page is incomplete if it returns blockers.
func AddRecords(reply *peerpb.WatchReply, rows kv.RowSource, locks *txntable.Table) (blockers txntable.Blockers, _ error) {
	reader := kv.Reader{Source: rows, Range: reply.Shard.Range(), LogTime: ids.Timestamp(reply.LogTimeMicros)}
	reader.OnExpiredRecord = func(key []byte) { locks.AddReadBlockers(&blockers, key, reader.LogTime) }
	page, err := reader.Read(&pb.Request{Scan: &pb.ScanRequest{Start: reply.Start, End: reply.End}})
	if err != nil || len(blockers) > 0 {
		return blockers, err
	}
	for _, record := range page.Records {
		appendEvent(reply, &pb.WatchEvent{Kind: pb.WatchEvent_KIND_EXISTING, Record: record})
	}
	if len(page.NextStart) > 0 {
		reply.End = page.NextStart
	}
	return nil, nil
}
