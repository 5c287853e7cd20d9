package leadership

import (
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
)

// transferTimeout bounds the wait for a target to become current.
const transferTimeout = 2 * time.Second

type transferPhase int

const (
	awaitingTarget transferPhase = iota
	awaitingProposals
	requested
)

// Transfer hands leadership over with no write in doubt: once the target is
// eligible, it holds new writes, waits for the proposed ones, and only then
// asks Raft. The zero value is no transfer.
type Transfer struct {
	target   ids.ReplicaID
	phase    transferPhase
	deadline time.Duration
}

// Start does nothing if a transfer is running.
func (t *Transfer) Start(target ids.ReplicaID, now time.Duration) {
	if t.target == 0 {
		*t = Transfer{target: target, deadline: now + transferTimeout}
	}
}

// GetTarget returns zero unless a transfer is running.
func (t *Transfer) GetTarget() ids.ReplicaID { return t.target }

// Advance returns true once, when the leader must ask Raft to transfer.
func (t *Transfer) Advance(isTargetEligible, hasProposals bool) (mustRequest bool) {
	if t.phase == awaitingTarget && isTargetEligible {
		t.phase = awaitingProposals
	}
	if mustRequest = t.phase == awaitingProposals && !hasProposals; mustRequest {
		t.phase = requested
	}
	return mustRequest
}

// IsHoldingWrites reports whether the leader must propose nothing.
func (t *Transfer) IsHoldingWrites() bool { return t.phase != awaitingTarget }

// HasFailed reports whether the transfer has timed out, here or in Raft.
func (t *Transfer) HasFailed(now time.Duration, isRaftTransferring bool) bool {
	if t.phase == requested {
		return !isRaftTransferring
	}
	return t.target != 0 && now > t.deadline
}
