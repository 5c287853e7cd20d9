// Package readspread tells clients and gateways which reads to spread over a shard's voters.
//
// A follower's read takes one more round trip than a leader's, so reads go to the leader
// until a replica reports, with Response.spread_reads, that it is busy with their class.
package readspread

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
)

// Duration is how long reads are spread after the last report.
const Duration = 5 * time.Second

// IsFollowerRead reports whether a follower may serve request. Pinned snapshots are the leader's.
func IsFollowerRead(request *pb.Request) bool {
	kind := request.Kind()
	return kind == pb.KindGet && request.Get.SnapshotId == 0 || kind == pb.KindScan && len(request.Scan.Cursor) == 0
}

type tableKey struct {
	shard ids.ShardID
	class admission.Class
}

// Table holds the busy shards. It is safe for concurrent use, and the zero Table is empty.
type Table struct {
	// lastExpiry is the maximum of expiries.
	lastExpiry atomic.Int64

	mutex    sync.RWMutex
	expiries map[tableKey]time.Duration
}

// MarkBusy records the report in the response to request.
func (t *Table) MarkBusy(shard ids.ShardID, request *pb.Request, now time.Duration) {
	key := tableKey{shard, admission.GetClass(request, 0)}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.expiries == nil {
		t.expiries = map[tableKey]time.Duration{}
	} else if t.expiries[key] == 0 {
		maps.DeleteFunc(t.expiries, func(_ tableKey, expiry time.Duration) bool { return now >= expiry })
	}
	t.expiries[key] = now + Duration
	t.lastExpiry.Store(max(t.lastExpiry.Load(), int64(now+Duration)))
}

// IsEmpty reports, without a lock, whether no shard is busy.
func (t *Table) IsEmpty(now time.Duration) bool { return int64(now) >= t.lastExpiry.Load() }

// IsBusy reports whether shard is busy with reads of class.
func (t *Table) IsBusy(shard ids.ShardID, class admission.Class, now time.Duration) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return now < t.expiries[tableKey{shard, class}]
}

// ShouldSpread reports whether request should go to the least loaded voter of shard.
func (t *Table) ShouldSpread(shard ids.ShardID, request *pb.Request, now time.Duration) bool {
	return !t.IsEmpty(now) && IsFollowerRead(request) && t.IsBusy(shard, admission.GetClass(request, 0), now)
}
