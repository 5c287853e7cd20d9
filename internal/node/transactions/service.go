// Package transactions runs two-phase commit for the transactions that span partitions.
//
// The node that received a transaction coordinates it, and chooses its home: the partition of its first mutation, or of a bounded increment.
//
//	prepare  all other partitions, side by side, evaluate their parts and lock their keys
//	commit   the home evaluates and writes its part, and logs the decision; the caller is answered
//	release  the other partitions write their records and unlock
//	forget   the home drops the decision
//
// Each step is a request for one key, so splits, moves and elections need no handling here.
// A coordinator keeps nothing that others need: any node can make the home decide an
// attempt, which aborts it unless it has committed, and then release its locks.
// A LockWaiter does so for the requests that meet a lock, and a Sweeper for the rest.
//
// The first partition's commit is an ordinary write with the caller's write ID and idempotency key, and its
// prepare locks their result. So only one attempt can pass. All records get the highest version that a partition proposed.
// An earlier transaction aborts a later one that blocks it at once, so waits form no cycle.
// A blocked request goes before the prepares of later transactions, so neither a busy key nor slow transactions starve it.
package transactions

import (
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/shard/txntable"
)

// Responder receives responses, from any task. Respond must not block.
type Responder = interface {
	Respond(*pb.Response)
}

// Options connects a Service to its node.
type Options struct {
	Runtime env.Runtime
	// Queues is the memory for running transactions, and for the requests that wait for locks.
	Queues *budget.Pool
	// Execute takes each request to its shard, and answers it exactly once.
	Execute func([]*pb.Request, Responder)
	// CountWithheld adds writes that Execute has not received to the demand on the shard of key. count may be negative.
	CountWithheld func(key []byte, count int)
	// GetClusterTime affects only how soon locks and decisions are removed, and who goes first.
	GetClusterTime    func() ids.Timestamp
	GetClusterVersion func() ids.ClusterVersion
	// CheckEnabled returns nil if the cluster's version allows transactions across partitions.
	CheckEnabled func() *pb.Failure
	// FindShard returns the shard that owns key, as far as the node knows.
	FindShard func(key []byte) ids.ShardID
	// FindRecoveryEpoch returns the pb.Shard.GetRecoveryEpoch of that shard. Execute sends no later request for key to a shard of a lower one.
	FindRecoveryEpoch func(key []byte) uint64
	// FindTable returns the table of the shard that owns key, or nil unless the node leads it.
	FindTable func(key []byte) *txntable.Applied
}

// Counters are cumulative.
type Counters struct {
	// Commits counts the transactions that this node coordinated and that applied. Restarts counts their aborted attempts.
	Commits, Restarts atomic.Int64
	// LockWaits counts the requests that waited for a lock.
	LockWaits atomic.Int64
	// ForcedResolutions counts the intents that this node resolved without their coordinators.
	ForcedResolutions atomic.Int64
}

// Service is a node's part in transactions. All its parts are safe for concurrent use.
type Service struct {
	Coordinator *Coordinator
	LockWaiter  *LockWaiter
	Sweeper     *Sweeper
	Counters    Counters
}

// New returns a Service.
func New(options Options) *Service {
	s := &Service{}
	s.Coordinator = newCoordinator(newSender(options, &s.Counters))
	s.Sweeper = &Sweeper{sender: newSender(options, &s.Counters), running: map[holderKey]bool{}}
	s.LockWaiter = newLockWaiter(newSender(options, &s.Counters), s.Sweeper)
	return s
}

func newRejection(failure *pb.Failure) *pb.Response {
	return &pb.Response{Outcome: pb.Outcome_OUTCOME_REJECTED, Failure: failure}
}

func isApplied(response *pb.Response) bool {
	return response.GetOutcome() == pb.Outcome_OUTCOME_APPLIED
}
