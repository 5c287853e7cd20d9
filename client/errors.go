package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/partitionread"
)

// ErrNotFound is returned by Get for an absent key.
var ErrNotFound = errors.New("key not found")

// ErrSnapshotLost is wrapped by the RejectedError of a read that cannot finish a large partition from
// the snapshot of its first records. Discard that partition's records, and read it again from its start.
var ErrSnapshotLost = partitionread.ErrSnapshotLost

// Reason says why a request was rejected.
type Reason = pb.Failure_Reason

// The reasons for a rejection.
const (
	// ReasonInvalid means that the request breaks a rule or a limit.
	ReasonInvalid = pb.Failure_REASON_INVALID
	// ReasonOverloaded means that the shard or the client is shedding load.
	ReasonOverloaded = pb.Failure_REASON_OVERLOADED
	// ReasonUnavailable means that no leader was reached in time.
	ReasonUnavailable = pb.Failure_REASON_UNAVAILABLE
	// ReasonDiskFull means that the shard refuses writes until it has space.
	ReasonDiskFull = pb.Failure_REASON_DISK_FULL
	// ReasonDeadlinePassed means that the write reached its shard too late.
	ReasonDeadlinePassed = pb.Failure_REASON_DEADLINE_PASSED
	// ReasonPermissionDenied means that the certificate's role forbids the request.
	ReasonPermissionDenied = pb.Failure_REASON_PERMISSION_DENIED
	// ReasonResultsMissing means that a restored cluster cannot tell, until RetryDelay has passed, whether the idempotency key was used.
	ReasonResultsMissing = pb.Failure_REASON_RESULTS_MISSING
	// ReasonRestoring means that a restore of the key's prefix is running, or was interrupted.
	ReasonRestoring = pb.Failure_REASON_RESTORING
)

// ConflictError reports that a condition or bound failed. Nothing was written.
type ConflictError struct {
	// Current is the record that failed. Its Version is 0 if the key is absent.
	Current Record
	// Replayed says that this is the conflict of an earlier attempt with the same
	// idempotency key. Nothing was tested now, and Current may be out of date.
	Replayed bool
}

func (e *ConflictError) Error() string {
	prefix := "conflict"
	if e.Replayed {
		prefix = "conflict, replayed from the first use of the idempotency key"
	}
	if e.Current.Version == 0 {
		return fmt.Sprintf("%s: key %.100q is absent", prefix, e.Current.Key)
	}
	return fmt.Sprintf("%s: key %.100q has version %d and value %.100q", prefix, e.Current.Key, e.Current.Version, e.Current.Value)
}

// RejectedError reports that a request was not applied and never will be, or
// that a read failed. It wraps the context's error if that ended the request.
type RejectedError struct {
	Reason  Reason
	Message string
	// RetryDelay is the cluster's advice on when to try again; zero if it gave none.
	RetryDelay time.Duration
	// LockedPartition is set with ReasonOverloaded if the request met a lock that stays until another shard serves again.
	LockedPartition string
	cause           error
}

func (e *RejectedError) Error() string { return "rejected: " + e.Message }
func (e *RejectedError) Unwrap() error { return e.cause }

// UnknownError reports that a write may or may not have applied, or may yet. To
// learn its result, repeat it with the same idempotency key, or read after
// SettledAt. It wraps the context's error if that ended the request.
type UnknownError struct {
	Message string
	// A read that begins after SettledAt, and succeeds, is final: if the write
	// had not applied before that read, it never will.
	SettledAt time.Time
	// IdempotencyKey is set only by DeleteRange, which generates one if the call has none.
	IdempotencyKey string
	cause          error
}

func (e *UnknownError) Error() string {
	if e.SettledAt.IsZero() {
		return "outcome unknown: " + e.Message
	}
	return fmt.Sprintf("outcome unknown: %s; a read after %s is final", e.Message, e.SettledAt.Add(time.Second).Format(time.RFC3339))
}
func (e *UnknownError) Unwrap() error { return e.cause }

// convertOutcome returns the error for a final response, or nil if it applied.
func convertOutcome(ctx context.Context, response *pb.Response) error {
	switch response.Outcome {
	case pb.Outcome_OUTCOME_APPLIED:
		return nil
	case pb.Outcome_OUTCOME_CONFLICT:
		return &ConflictError{Current: convertRecord(response.Current), Replayed: response.Replayed}
	}
	failure, cause := response.Failure, ctx.Err()
	// The call's timer can fire just before the context's own.
	if deadline, ok := ctx.Deadline(); ok && cause == nil && time.Until(deadline) <= 0 {
		cause = context.DeadlineExceeded
	}
	if failure.GetSnapshotLost() {
		cause = ErrSnapshotLost
	}
	if response.Outcome == pb.Outcome_OUTCOME_REJECTED {
		return &RejectedError{
			Reason: failure.GetReason(), Message: failure.GetMessage(), RetryDelay: failure.RetryDelay(),
			LockedPartition: string(failure.GetLockedPartition()), cause: cause,
		}
	}
	return &UnknownError{Message: failure.GetMessage(), cause: cause}
}

func newInvalidError(err error) error {
	return &RejectedError{Reason: ReasonInvalid, Message: err.Error()}
}
