package replica

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

func encodeRaftMessage(message *raftpb.Message) *peerpb.Raft {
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

// decodeRaftMessage returns a message whose fields point into envelope. A
// caller may replace a field, but must not write through it.
func decodeRaftMessage(from, to ids.ReplicaID, envelope *peerpb.Raft) *raftpb.Message {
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

// raftLogger passes Raft's log to slog. Raft reports every vote as
// information, which is too much for thousands of groups.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logf(level slog.Level, format string, arguments []any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft", "detail", fmt.Sprintf(format, arguments...))
	}
}

func (raftLogger) Debug(...any)                       {}
func (raftLogger) Debugf(string, ...any)              {}
func (l raftLogger) Info(v ...any)                    { l.logf(slog.LevelDebug, "%v", []any{v}) }
func (l raftLogger) Infof(format string, v ...any)    { l.logf(slog.LevelDebug, format, v) }
func (l raftLogger) Warning(v ...any)                 { l.logf(slog.LevelWarn, "%v", []any{v}) }
func (l raftLogger) Warningf(format string, v ...any) { l.logf(slog.LevelWarn, format, v) }
func (l raftLogger) Error(v ...any)                   { l.logf(slog.LevelError, "%v", []any{v}) }
func (l raftLogger) Errorf(format string, v ...any)   { l.logf(slog.LevelError, format, v) }
func (raftLogger) Fatal(v ...any)                     { panic(fmt.Sprint(v...)) }
func (raftLogger) Fatalf(format string, v ...any)     { panic(fmt.Sprintf(format, v...)) }
func (raftLogger) Panic(v ...any)                     { panic(fmt.Sprint(v...)) }
func (raftLogger) Panicf(format string, v ...any)     { panic(fmt.Sprintf(format, v...)) }
