package cli

import (
	"errors"
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Exit codes. Scripts depend on them, so a number never changes its meaning.
// docs/cli.md has the same table. The Go runtime exits with 2 on a panic.
// Unlike other commands, import and restore keep their earlier writes at exitConflict.
const (
	exitSuccess          = 0
	exitFailure          = 1   // any failure without a code of its own
	exitUsage            = 3   // bad flag, argument or input; nothing changed
	exitUnavailable      = 4   // no endpoint or leader answered, or the request was rejected
	exitConflict         = 5   // a write's condition or a command's precondition failed; nothing changed
	exitNotFound         = 6   // no such key, shard, split or node
	exitUnknownOutcome   = 7   // the write or command may or may not have been applied
	exitSplitAborted     = 8   // the split ended without children; the parent still serves
	exitViolation        = 9   // a verification or a benchmark's checker found wrong data
	exitPermissionDenied = 10  // the certificate's role or prefixes do not allow the command
	exitInterrupted      = 130 // stopped by SIGINT or SIGTERM before it finished
)

// errStoppedBySignal is the normal end of a command that runs until a signal. Run prints no error for it.
var errStoppedBySignal = errors.New("stopped by a signal")

type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// withExitCode makes the process exit with code if a command returns err.
func withExitCode(code int, err error) error { return exitError{err, code} }

func newUsageError(format string, arguments ...any) error {
	return withExitCode(exitUsage, fmt.Errorf(format, arguments...))
}

// getExitCode classifies err by its explicit code, else by its gRPC status.
func getExitCode(err error, fallback int) int {
	if coded, ok := errors.AsType[exitError](err); ok {
		return coded.code
	}
	switch status.Code(err) {
	case codes.InvalidArgument, codes.OutOfRange:
		return exitUsage
	case codes.Unavailable, codes.DeadlineExceeded, codes.ResourceExhausted:
		return exitUnavailable
	case codes.FailedPrecondition, codes.AlreadyExists:
		return exitConflict
	case codes.Aborted:
		return exitUnknownOutcome
	case codes.NotFound:
		return exitNotFound
	case codes.PermissionDenied, codes.Unauthenticated:
		return exitPermissionDenied
	default:
		return fallback
	}
}

// describeError returns err's text without gRPC's "rpc error: code = ..." prefix.
func describeError(err error) string {
	var cause interface {
		error
		GRPCStatus() *status.Status
	}
	if errors.As(err, &cause) {
		return strings.Replace(err.Error(), cause.Error(), cause.GRPCStatus().Message(), 1)
	}
	return err.Error()
}
