package replica

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/split"
	"github.com/finchline/splitkv/internal/storage"
)

// runVerification takes a snapshot of each store now, runs check on them in
// the background, and records the result under id.
func (r *Replica) runVerification(
	id uint64, index ids.Index, stores []*storage.Store, check func([]*storage.Snapshot, *pb.Verification) error,
) {
	result := &pb.Verification{NodeId: uint64(r.shared.NodeID), Index: uint64(index)}
	r.shared.Host.RecordVerification(id, result.CloneVT())
	var snapshots []*storage.Snapshot
	var err error
	for _, store := range stores {
		var snapshot *storage.Snapshot
		if snapshot, err = store.Snapshot(); err != nil {
			break
		}
		snapshots = append(snapshots, snapshot)
	}
	r.shared.Runtime.Go(func() {
		if err == nil {
			err = check(snapshots, result)
		}
		for _, snapshot := range snapshots {
			snapshot.Close()
		}
		if err != nil {
			r.logger.Error("verification failed", "id", id, "error", err.Error())
			result.Error = err.Error()
			if isCorruption(err) || errors.Is(err, storage.ErrClosed) {
				result.Index = 0 // not a mismatch: the check could not run
			}
		}
		result.Finished = true
		r.shared.Host.RecordVerification(id, result)
	})
}

// startSplitVerification compares the frozen parent with the children that it
// built, which have not applied any entry yet.
func (r *Replica) startSplitVerification(record *pb.Split, parent *storage.Store, children []*storage.Store, states []*State) {
	stores := []*storage.Store{parent}
	var ranges []keys.Range
	for index, child := range children {
		if child != nil {
			stores, ranges = append(stores, child), append(ranges, states[index].Shard.Range())
		}
	}
	r.runVerification(record.Id, ids.Index(record.EndIndex), stores, func(snapshots []*storage.Snapshot, result *pb.Verification) error {
		rowCount, err := split.Verify(snapshots[0], snapshots[1:], ranges)
		result.RowCount = uint64(rowCount)
		return err
	})
}

// startChecksum hashes every row at the applied index. It also finds all the
// damage that would later stop the replica from sending a snapshot.
func (a *applier) startChecksum(id uint64) {
	spans, store := a.Shard.Range().Spans(), a.store
	a.replica.runVerification(id, a.Entry.Index, []*storage.Store{store}, func(snapshots []*storage.Snapshot, result *pb.Verification) error {
		if err := store.VerifyFiles(spans); err != nil {
			a.replica.handleStoreError(err)
			return err
		}
		digest := sha256.New()
		var buffer []byte
		for _, span := range spans {
			if err := snapshots[0].Scan(span, func(key, row []byte) bool {
				buffer = binary.AppendUvarint(binary.AppendUvarint(buffer[:0], uint64(len(key))), uint64(len(row)))
				buffer = append(append(buffer, key...), row...)
				digest.Write(buffer)
				result.RowCount++
				return true
			}); err != nil {
				return err
			}
		}
		result.Digest = digest.Sum(nil)
		return nil
	})
}

// VerifyLink checks, in the background, the replica's hard link to another
// store's damaged table at path, if it has one.
func (r *Replica) VerifyLink(path string) {
	r.shared.Runtime.Go(func() { r.handleStoreError(r.store.Load().VerifyLink(path, r.View().Shard.Range().Spans())) })
}
