package raftgroup

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// EncodeMessage returns the fields of message that cross the network.
func EncodeMessage(message *raftpb.Message) *peerpb.Raft {
	envelope := &peerpb.Raft{
		Type:       int32(message.GetType()),
		Term:       message.GetTerm(),
		LogTerm:    message.GetLogTerm(),
		Index:      message.GetIndex(),
		Commit:     message.GetCommit(),
		Reject:     message.GetReject(),
		RejectHint: message.GetRejectHint(),
		Context:    message.Context,
	}
	for _, entry := range message.Entries {
		envelope.Entries = append(envelope.Entries, &peerpb.Entry{
			Term: entry.GetTerm(), Index: entry.GetIndex(), Type: int32(entry.GetType()), Data: entry.Data,
		})
	}
	return envelope
}

// DecodeMessage returns a message whose fields point into envelope. A
// caller may replace a field, but must not write through it.
func DecodeMessage(from, to ids.ReplicaID, envelope *peerpb.Raft) *raftpb.Message {
	message := &raftpb.Message{
		Type:       (*raftpb.MessageType)(&envelope.Type),
		From:       new(uint64(from)),
		To:         new(uint64(to)),
		Term:       &envelope.Term,
		LogTerm:    &envelope.LogTerm,
		Index:      &envelope.Index,
		Commit:     &envelope.Commit,
		Reject:     &envelope.Reject,
		RejectHint: &envelope.RejectHint,
		Context:    envelope.Context,
	}
	for _, entry := range envelope.Entries {
		message.Entries = append(message.Entries, &raftpb.Entry{
			Term: &entry.Term, Index: &entry.Index, Type: (*raftpb.EntryType)(&entry.Type), Data: entry.Data,
		})
	}
	return message
}
