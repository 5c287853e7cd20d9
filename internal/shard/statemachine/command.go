// Package statemachine defines a shard's replicated state, and what each log entry does to it.
//
// Every replica must reach the same state from the same log, so nothing here depends
// on a node. The replica does the local work that follows: rows, flushes, children and Raft's members.
package statemachine

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

// Command is a decoded log entry. One that has no effect has only its ID.
type Command struct {
	ID    ids.EntryID
	Entry kv.Entry
	// Control and Change may be nil.
	Control *statepb.Control
	Change  *raftpb.ConfChangeV2
}

// DecodeCommand fails on anything that this release does not know. The result aliases logged.
func DecodeCommand(logged *raftpb.Entry) (_ Command, err error) {
	empty := Command{ID: ids.EntryID{Term: ids.Term(logged.GetTerm()), Index: ids.Index(logged.GetIndex())}}
	command, data := empty, logged.Data
	if logged.GetType() == raftpb.EntryConfChangeV2 {
		command.Change = &raftpb.ConfChangeV2{}
		if err := proto.Unmarshal(data, command.Change); err != nil {
			return empty, err
		}
		data = command.Change.Context
	}
	if len(data) == 0 {
		return empty, nil
	}
	if command.Entry, err = kv.DecodeEntry(data); err != nil || command.Entry.Term != command.ID.Term {
		return empty, err
	}
	if len(command.Entry.Control) > 0 {
		command.Control, err = statepb.DecodeControl(command.Entry.Control)
	}
	return command, err
}

// Advance returns the state after command, except for Txns. It requires that a is not frozen.
// A control command that conflicts with the state has no effect.
func (a *Applied) Advance(command *Command) Applied {
	next, entry := *a, &command.Entry
	next.Entry, next.LogTime = command.ID, max(a.LogTime, entry.LogTime)
	next.LastVersion, next.LatestExpiry = max(a.LastVersion, entry.LastVersion), max(a.LatestExpiry, entry.LatestExpiry)
	next.HybridTime = cmp.Or(entry.HybridTime, a.HybridTime)
	next.ExpiryMark = entry.ExpiryMark
	switch control := command.Control.GetCommand().(type) {
	case nil, *statepb.Control_ChecksumId:
	case *statepb.Control_Membership:
		if command.Change != nil && control.Membership.GetGeneration() == a.Shard.Generation+1 && !reshard.IsRunning(a.Split) {
			next.Shard = control.Membership
		}
	case *statepb.Control_WatchLease:
		next.WatchLease = replaceLease(a.WatchLease, control.WatchLease, command.ID.Index)
	case *statepb.Control_ArchivePosition:
		if next.Archive = control.ArchivePosition; next.Archive.GetArchiveId() == 0 {
			next.Archive, next.HybridTime = nil, 0
		}
	case *statepb.Control_KeepStart:
		next.StartIsAutomatic = a.StartIsAutomatic && a.isClaimed()
	default:
		if begin := command.Control.GetSplitBegin(); begin.HasRightParent(a.Shard.ShardID()) && begin.Automatic && !a.StartIsAutomatic {
			break
		}
		next.Split = reshard.Transition(a.Shard, a.Split, command.Control, command.ID.Index, next.LogTime)
		next.Shard = reshard.AdvanceGeneration(a.Shard, a.Split, next.Split)
	}
	return next
}

// isClaimed reports whether the shard is the right parent of a running merge.
func (a *Applied) isClaimed() bool {
	return reshard.IsRunning(a.Split) && a.Split.HasRightParent(a.Shard.ShardID())
}

func replaceLease(current, command *statepb.WatchLease, index ids.Index) *statepb.WatchLease {
	if len(command.GetRanges()) == 0 {
		return nil
	}
	return &statepb.WatchLease{Ranges: command.Ranges, SinceIndex: cmp.Or(current.GetSinceIndex(), uint64(index)), ExpiresAtMicros: command.ExpiresAtMicros}
}
