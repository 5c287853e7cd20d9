package daemon

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"google.golang.org/grpc/grpclog"

	"github.com/finchline/splitkv/internal/platform/logsink"
)

// Logging holds the loggers of a node process. No state of their output stalls or ends it.
type Logging struct {
	LogSink *logsink.Sink
	Logger  *slog.Logger
	// priorityLogger is for audit records and fatal errors. It ignores the configured level.
	priorityLogger *slog.Logger
}

// NewLogging returns loggers that format their records with newHandler, and write them to output.
func NewLogging[Handler slog.Handler](output io.Writer, level slog.Level, newHandler func(io.Writer, *slog.HandlerOptions) Handler) Logging {
	var l Logging
	l.LogSink = logsink.New(output, func(lineCount uint64) {
		l.Logger.Error("dropped log lines that standard error did not accept", "line_count", lineCount)
	})
	l.Logger = slog.New(newHandler(l.LogSink, &slog.HandlerOptions{Level: level}))
	l.priorityLogger = slog.New(newHandler(l.LogSink.PriorityWriter(), nil))
	return l
}

// configureProcess redirects the libraries that would write to standard error themselves, and
// ignores the signals by which a closed pipe or a terminal would end or stop the process.
func (l Logging) configureProcess() {
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP, syscall.SIGTTOU)
	// A library may exit right after it logs.
	slog.SetDefault(l.priorityLogger)
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, slog.NewLogLogger(l.priorityLogger.Handler(), slog.LevelError).Writer()))
}
