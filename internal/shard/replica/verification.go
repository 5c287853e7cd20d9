package replica

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/split"
	"github.com/finchline/splitkv/internal/shard/statemachine"
	"github.com/finchline/splitkv/internal/storage"
)

// prepareVerification takes a snapshot of each store now. It returns the
// blocking task that runs check on them, and records the result under id.
func (r *Replica) prepareVerification(
	id uint64, index ids.Index, stores []*storage.Store, check func([]*storage.Snapshot, *pb.Verification) error,
	recordResult func(uint64, *pb.Verification),
) (task func()) {
	result := &pb.Verification{NodeId: uint64(r.shared.NodeID), Index: uint64(index)}
	recordResult(id, result.CloneVT())
	var snapshots []*storage.Snapshot
	var err error
	for _, store := range stores {
		var snapshot *storage.Snapshot
		if snapshot, err = store.Snapshot(); err != nil {
			break
		}
		snapshots = append(snapshots, snapshot)
	}
	return func() {
		if err == nil {
			err = check(snapshots, result)
		}
		for _, snapshot := range snapshots {
			snapshot.Close()
		}
		if err != nil {
			r.logger.Error("verification failed", "id", id, "error", err.Error())
			result.Error = err.Error()
			if !errors.Is(err, split.ErrMismatch) {
				result.Index = 0 // not a mismatch: the check could not run
			}
		}
		result.Finished = true
		recordResult(id, result)
	}
}

func countRow(result *pb.Verification, snapshot *storage.Snapshot, key, row []byte) {
	if result.RowCount++; kv.IsLiveRecord(key, row, snapshot.Mark().LogTime) {
		result.RecordCount++
	}
}

// splitVerification sums the comparisons of children that start at different times.
// It records nothing but an error until all have started, and no success until all are compared.
type splitVerification struct {
	host       Host
	childCount int
	// skippedCount counts the other children, which existed before this cutover and so cannot be compared.
	skippedCount int

	mu                          sync.Mutex
	startedCount, comparedCount int
	total                       pb.Verification
}

// addResult takes the start or the end of the comparison of childCount children.
func (v *splitVerification) addResult(id uint64, part *pb.Verification, childCount int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if part.Finished {
		v.comparedCount += childCount
	} else {
		v.startedCount += childCount
	}
	v.total.NodeId, v.total.Index = part.NodeId, part.Index
	v.total.RowCount += part.RowCount
	v.total.RecordCount += part.RecordCount
	if v.total.Error == "" {
		v.total.Error = part.Error
	}
	if v.total.Error == "" && v.comparedCount == v.childCount && v.skippedCount > 0 {
		v.total.Index = 0 // not a mismatch
		v.total.Error = fmt.Sprintf("%d of %d children were not compared: the node restarted or received a snapshot",
			v.skippedCount, v.skippedCount+v.childCount)
	}
	v.total.Finished = v.total.Error != "" || v.comparedCount == v.childCount
	if v.total.Finished || v.startedCount == v.childCount {
		v.host.RecordVerification(id, v.total.CloneVT())
	}
}

// prepareSplitVerification returns the task that compares the frozen parent with the
// children that it built, which have not applied any entry yet. A child that differs is rebuilt.
func (r *Replica) prepareSplitVerification(
	record *pb.Split, parent *storage.Store, children []*storage.Store, states []*statemachine.State, total *splitVerification,
) func() {
	stores := []*storage.Store{parent}
	var shards []*pb.Shard
	for index, child := range children {
		if child != nil {
			stores, shards = append(stores, child), append(shards, states[index].Shard)
		}
	}
	check := func(snapshots []*storage.Snapshot, result *pb.Verification) error {
		r.shared.Runtime.HitFailpoint("split.verify.before")
		var mismatch, failure error
		for index, shard := range shards {
			err := split.Verify(snapshots[0], snapshots[1+index], shard.Range(), func(key, row []byte) { countRow(result, snapshots[0], key, row) })
			if failure = cmp.Or(failure, err); errors.Is(err, split.ErrMismatch) {
				mismatch = fmt.Errorf("shard %d: %w", shard.Id, err)
				r.shared.LifeCycle.MarkLineageCorrupt(shard, mismatch)
			}
		}
		return cmp.Or(mismatch, failure)
	}
	return r.prepareVerification(record.Id, ids.Index(record.EndIndex), stores, check, func(id uint64, part *pb.Verification) {
		total.addResult(id, part, len(stores)-1)
	})
}

// startChecksum hashes every row, lock and decision at the applied index. It also finds all the
// damage that would later stop the replica from sending a snapshot.
func (a *applier) startChecksum(id uint64) {
	spans, store, txns := a.Shard.Range().Spans(), a.store, a.Txns
	check := func(snapshots []*storage.Snapshot, result *pb.Verification) error {
		if err := store.VerifyFiles(spans); err != nil {
			a.replica.handleStoreError(err)
			return err
		}
		digest := sha256.New()
		var buffer []byte
		for _, span := range spans {
			if err := snapshots[0].ScanInBackground(span, func(key, row []byte) bool {
				buffer = binary.AppendUvarint(binary.AppendUvarint(buffer[:0], uint64(len(key))), uint64(len(row)))
				buffer = append(append(buffer, key...), row...)
				digest.Write(buffer)
				countRow(result, snapshots[0], key, row)
				return true
			}); err != nil {
				return err
			}
		}
		digest.Write(txns.Encode())
		result.Digest = digest.Sum(nil)
		return nil
	}
	a.shared.Runtime.Go(a.replica.prepareVerification(id, a.Entry.Index, []*storage.Store{store}, check, a.shared.Host.RecordVerification))
}

// VerifyLink checks, in the background, the replica's hard link to another
// store's damaged table at path, if it has one.
func (r *Replica) VerifyLink(path string) {
	r.shared.Runtime.Go(func() { r.handleStoreError(r.store.Load().VerifyLink(path, r.View().Shard.Range().Spans())) })
}

// ListScrubTables returns the names for ScrubTable.
func (r *Replica) ListScrubTables() ([]string, error) { return r.store.Load().ListScrubTables() }

// ScrubTable verifies one table of the replica's store, and reports its damage through GetStoreFailure. It blocks on I/O.
func (r *Replica) ScrubTable(name string) (byteCount int64, isDamaged bool, err error) {
	return r.store.Load().ScrubTable(name, r.View().Shard.Range().Spans())
}

// GetStoreFailure returns the GetFailure of the replica's store.
func (r *Replica) GetStoreFailure() error { return r.store.Load().GetFailure() }
