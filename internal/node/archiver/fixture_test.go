package archiver

import (
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/archive"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/platform/objectstore/objectstoretest"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

const testShard, testClusterID = 2, "cluster"

// hookedStore lets its hook delay or fail each Put, after the object is stored.
type hookedStore struct {
	objectstoretest.MemoryStore
	mutex sync.Mutex
	hook  func(ctx context.Context, name string) error
}

func (s *hookedStore) setHook(hook func(ctx context.Context, name string) error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hook = hook
}

func (s *hookedStore) Put(ctx context.Context, name string, content io.Reader, byteCount int64) error {
	s.mutex.Lock()
	hook := s.hook
	s.mutex.Unlock()
	if err := s.MemoryStore.Put(ctx, name, content, byteCount); err != nil || hook == nil {
		return err
	}
	return hook(ctx, name)
}

type fakeLog struct{ *raft.MemoryStorage }

func (l fakeLog) GetEntryChecksum(id ids.EntryID) (uint32, error) {
	entries, err := l.Entries(uint64(id.Index), uint64(id.Index)+1, 0)
	if err != nil {
		return 0, err
	}
	return raftlog.ComputeEntryChecksum(entries[0].Data), nil
}

type emptySource struct{ kv.RowSource }

func (emptySource) Scan(keys.Span, func(_, _ []byte) bool) error { return nil }

// fakeNode leads one empty shard, and applies each entry at once.
type fakeNode struct {
	*Archiver
	// These change only between ticks.
	retentionSeconds, baseIntervalSeconds uint32

	mutex          sync.Mutex
	log            fakeLog
	position       *pb.ArchivePosition
	hybridTime     ids.Timestamp
	isHalfRestored bool
	clusterVersion ids.ClusterVersion
}

// newFakeNode must run in a synctest bubble.
func newFakeNode(t *testing.T, store objectstore.Store) *fakeNode {
	node, runtime := &fakeNode{log: fakeLog{raft.NewMemoryStorage()}, retentionSeconds: 1e6, baseIntervalSeconds: 1e6}, env.NewSystem()
	require.NoError(t, archive.Create(t.Context(), store, testClusterID, ids.ClusterVersion3))
	node.Archiver = New(Options{
		Runtime: runtime, Logger: slog.New(slog.DiscardHandler), Host: node, ClusterID: testClusterID, MemoryBytes: 1 << 30,
		OpenStore: func(string) (objectstore.Store, error) { return store, nil },
	})
	t.Cleanup(func() {
		node.Close()
		synctest.Wait()
		runtime.Close()
	})
	return node
}

// cloneNode returns a node that starts from a copy of the disk of n.
func (n *fakeNode) cloneNode(t *testing.T, store objectstore.Store) *fakeNode {
	clone := newFakeNode(t, store)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	entries, err := n.log.Entries(1, n.getLastIndex()+1, 1<<30)
	require.NoError(t, err)
	require.NoError(t, clone.log.Append(entries))
	clone.position, clone.hybridTime = n.position, n.hybridTime
	return clone
}

func (n *fakeNode) runFor(duration time.Duration) {
	for range duration / TickInterval {
		time.Sleep(TickInterval)
		n.Tick()
		synctest.Wait()
	}
}

func (n *fakeNode) getRestorableTime() ids.Timestamp {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return ids.Timestamp(n.position.GetRestorableTimeMicros())
}

func (n *fakeNode) getLastIndex() uint64 {
	index, _ := n.log.LastIndex()
	return index
}

// appendEntries logs entries that have only a hybrid time.
func (n *fakeNode) appendEntries(count int) {
	const plainWithHybridTime, emptyFieldCount = 0x41, 5
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for range count {
		n.hybridTime = n.Runtime.Now()
		data := append(binary.LittleEndian.AppendUint64([]byte{plainWithHybridTime}, 1), make([]byte, 8*emptyFieldCount)...)
		_ = n.log.Append([]*raftpb.Entry{{Term: new(uint64(1)), Index: new(n.getLastIndex() + 1), Data: binary.LittleEndian.AppendUint64(data, uint64(n.hybridTime))}})
	}
}

func (n *fakeNode) GetConfig() *pb.ArchiveConfig {
	return &pb.ArchiveConfig{Id: 1 << 60, Location: "/memory", RetentionSeconds: n.retentionSeconds, BaseIntervalSeconds: n.baseIntervalSeconds}
}

func (n *fakeNode) ReadClusterTime() (ids.Timestamp, bool) { return n.Runtime.Now(), true }
func (*fakeNode) ListLogs() []ids.ShardID                  { return []ids.ShardID{testShard} }
func (*fakeNode) IsLeader(ids.ShardID) bool                { return true }
func (*fakeNode) IsDiskLow() bool                          { return false }

func (n *fakeNode) ReadLog(_ ids.ShardID, visit func(Log)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	go visit(Log{
		Shard: &pb.Shard{Id: testShard}, Position: n.position, Through: ids.Index(n.getLastIndex()), IsLeader: true,
		IsHalfRestored: n.isHalfRestored, Entries: n.log, ClusterVersion: n.clusterVersion,
	})
}

func (n *fakeNode) LogPosition(_ ids.ShardID, position *pb.ArchivePosition) {
	n.appendEntries(1)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.position = position
}

func (n *fakeNode) ReadShard(_ ids.ShardID, done func(*kv.ShardReader, error)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	done(&kv.ShardReader{
		Shard: &pb.Shard{Id: testShard}, Index: ids.Index(n.getLastIndex()), HybridTime: n.hybridTime,
		Reader: kv.Reader{Source: emptySource{}}, Close: func() {},
	}, nil)
}
