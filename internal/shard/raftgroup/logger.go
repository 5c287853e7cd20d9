package raftgroup

import (
	"context"
	"fmt"
	"log/slog"
)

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
