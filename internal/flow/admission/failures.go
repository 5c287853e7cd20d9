package admission

import pb "github.com/finchline/splitkv/api/splitkv/v1"

// RetryDelayMs is the advised delay after a refusal.
const RetryDelayMs = 50

// The failures of refused requests. They must not be modified.
var (
	OverloadedFailure = &pb.Failure{
		Reason: pb.Failure_REASON_OVERLOADED, Message: "shard is overloaded", RetryDelayMs: RetryDelayMs,
	}
	FullFailure = &pb.Failure{
		Reason: pb.Failure_REASON_OVERLOADED, Message: "the node's memory for waiting requests is full",
		RetryDelayMs: 4 * RetryDelayMs, Transient: true,
	}
	ExpiredFailure = &pb.Failure{
		Reason: pb.Failure_REASON_OVERLOADED, Message: "request waited too long to be served in time",
		RetryDelayMs: RetryDelayMs, Transient: true,
	}
	UnreadFailure = &pb.Failure{
		Reason: pb.Failure_REASON_OVERLOADED, Message: "too many bytes of responses are waiting to be read",
		RetryDelayMs: RetryDelayMs, Transient: true,
	}
	TooSlowFailure = &pb.Failure{
		Reason: pb.Failure_REASON_OVERLOADED, Message: "the shard's writes take too long for the request's timeout",
		RetryDelayMs: RetryDelayMs, Transient: true,
	}
)

// IsLateFailure reports whether this node has refused a request because too little of its timeout was left.
func IsLateFailure(failure *pb.Failure) bool {
	return failure == ExpiredFailure || failure == TooSlowFailure
}
