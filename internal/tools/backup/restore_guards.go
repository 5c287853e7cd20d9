package backup

import (
	"context"
	"encoding/binary"
	"math/rand/v2"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
)

// An absent key may be one that another client has deleted. Write guards let the shards tell; see pb.RestoreStep_ACTION_GUARD.

const guardIDBytes = 8

func drawGuardID() []byte { return binary.BigEndian.AppendUint64(nil, rand.Uint64()|1) }

func (r *restoreRun) sendGuardStep(ctx context.Context, action pb.RestoreStep_Action) error {
	guardID := r.marker.getValue().GuardID
	if len(guardID) != guardIDBytes {
		return nil
	}
	step := &pb.RestoreStep{Action: action, Fence: &pb.RestoreFence{RestoreId: binary.BigEndian.Uint64(guardID), RunId: 1}}
	_, err := runRestoreStep(ctx, r.store, step, keys.RangeSet{{Start: []byte(lowestKey)}})
	return err
}

// setWriteGuards keeps what the guards of an earlier run have noted.
func (r *restoreRun) setWriteGuards(ctx context.Context) error {
	err := r.sendGuardStep(ctx, pb.RestoreStep_ACTION_GUARD)
	if !isRejected(err, client.ReasonInvalid) {
		return err
	}
	if r.backup.Notify != nil {
		r.backup.Notify("Warning: this cluster cannot detect another client's delete of a key that is yet to be restored: " + err.Error())
	}
	return nil
}

// removeWriteGuards may fail, because a leftover guard refuses no request.
func (r *restoreRun) removeWriteGuards(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, markDeletionTimeout)
	defer cancel()
	_ = r.sendGuardStep(ctx, pb.RestoreStep_ACTION_UNGUARD)
}
