package snapshot

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

const (
	senderID   ids.NodeID     = 1
	receiverID ids.NodeID     = 2
	layout     catalog.Layout = "/node"
)

// files has the sizes at which chunk numbering can go wrong, and exceeds the window.
var files = func() map[string][]byte {
	random, contents := rand.NewChaCha8([32]byte{}), map[string][]byte{}
	for name, size := range map[string]int{"a": 0, "b.sst": 1, "c.sst": chunkBytes, "d.sst": 0, "e.sst": minWindowChunks*chunkBytes + 1} {
		contents[name] = make([]byte, size)
		_, _ = random.Read(contents[name]) // cannot fail
	}
	return contents
}()

// fixture is two nodes and the network between them.
type fixture struct {
	*sim.Scheduler
	t                *testing.T
	sender, receiver *Manager
	// intercept may change a message, and returns how many copies arrive.
	intercept func(*peerpb.SnapshotMessage) (copyCount int)
	maxDelay  time.Duration
	isUrgent  bool

	streamErr, readErr, installErr error
	openedCount, closedCount       int
	installedNames                 []string
	results                        []error
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{Scheduler: sim.NewScheduler(seed), t: t, maxDelay: time.Millisecond}
	f.intercept = func(*peerpb.SnapshotMessage) int { return 1 }
	f.sender, f.receiver = f.newManager(senderID), f.newManager(receiverID)
	return f
}

func (f *fixture) newManager(self ids.NodeID) *Manager {
	disk := sim.NewDisk()
	require.NoError(f.t, errors.Join(disk.MkdirAll(layout.Stores(), 0o700), disk.MkdirAll(layout.Snapshots(), 0o700),
		diskio.SyncDirectory(disk, string(layout)), diskio.SyncDirectory(disk, "/")))
	return NewManager(Options{
		Runtime: f.NewProcess("node"), Logger: slog.New(slog.DiscardHandler), FS: disk, Layout: layout, BytesPerSecond: 64 << 20,
		Send:          func(to ids.NodeID, message *peerpb.SnapshotMessage) { f.deliver(self, to, message.CloneVT()) },
		VerifyFile:    func(string, []keys.Span) error { return nil },
		HasSpareSpace: func(int64) bool { return true },
		CheckOffer:    func(*peerpb.SnapshotOffer) error { return nil },
		Install: func(_ ids.NodeID, offer *peerpb.SnapshotOffer, name string, done func(error)) {
			if f.installErr == nil {
				require.EqualValues(f.t, streamIndex, offer.Index)
				f.installedNames = append(f.installedNames, name)
			}
			f.After(time.Second, func() { done(f.installErr) })
		},
	})
}

func (f *fixture) deliver(from, to ids.NodeID, message *peerpb.SnapshotMessage) {
	target := map[ids.NodeID]*Manager{senderID: f.sender, receiverID: f.receiver}[to]
	for range f.intercept(message) {
		f.After(f.DrawDuration(0, f.maxDelay), func() { target.Receive(from, message) })
	}
}

const streamIndex = 42

// fakeStream returns one of files in every second step.
type fakeStream struct {
	*fixture
	names     []string
	stepCount int
	unread    bytes.Buffer
}

func (*fakeStream) GetIndex() ids.Index { return streamIndex }
func (s *fakeStream) Close()            { s.closedCount++ }

func (s *fakeStream) ReadContent(buffer []byte) error {
	_, err := io.ReadFull(&s.unread, buffer)
	return errors.Join(err, s.readErr)
}

func (s *fakeStream) PrepareFiles(int) (completed []storage.StreamedFile, isLast bool, err error) {
	if s.stepCount++; s.stepCount%2 == 0 {
		s.unread.Write(files[s.names[0]])
		completed, s.names = []storage.StreamedFile{{Name: s.names[0], ByteCount: len(files[s.names[0]])}}, s.names[1:]
	}
	return completed, len(s.names) == 0, s.streamErr
}

// openStream has a delay, during which the transfer may end.
func (f *fixture) openStream(_ bool, opened func(Stream, error)) {
	f.openedCount++
	f.After(50*time.Millisecond, func() { opened(&fakeStream{fixture: f, names: slices.Sorted(maps.Keys(files))}, nil) })
}

func (f *fixture) send() *Transfer {
	offer := &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7, Replicas: []*pb.Replica{{ReplicaId: 4, Urgent: f.isUrgent}}}, ToReplicaId: 4}
	return f.sender.Send(receiverID, offer, f.openStream, func(err error) { f.results = append(f.results, err) })
}

// finish runs past every timeout. Only installed stores may remain, and each must survive a power loss whole.
func (f *fixture) finish() {
	f.t.Helper()
	f.RunFor(time.Minute)
	require.Empty(f.t, f.sender.transfers)
	require.Empty(f.t, f.receiver.transfers)
	require.Zero(f.t, f.receiver.incomingCount)
	require.Equal(f.t, f.openedCount, f.closedCount)
	stores, err := f.receiver.options.FS.List(layout.Stores())
	require.NoError(f.t, err)
	require.ElementsMatch(f.t, f.installedNames, stores)

	disk := f.receiver.options.FS.(*sim.Disk).CloneAfterPowerLoss(f.Rand())
	for _, store := range stores {
		names, err := disk.List(layout.Store(store))
		require.NoError(f.t, err)
		require.Len(f.t, names, len(files))
		for name, expected := range files {
			actual, err := diskio.ReadFile(disk, path.Join(layout.Store(store), name))
			require.NoError(f.t, err)
			require.True(f.t, string(expected) == string(actual), "file %s differs", name)
		}
	}
}

func TestTransferSurvivesLossDuplicationAndReordering(t *testing.T) {
	for seed := range uint64(40) {
		f := newFixture(t, seed)
		f.maxDelay, f.isUrgent = 2*repeatInterval, seed >= 30
		f.intercept = func(message *peerpb.SnapshotMessage) int {
			if message.End != nil {
				return 2
			}
			return f.Rand().IntN(3)
		}
		f.send()
		f.finish()
		require.Len(t, f.results, 1, "seed %d", seed)
		require.Len(t, f.installedNames, 1, "seed %d: %v", seed, f.results)
	}
}

func TestSenderHoldsFewChunksInMemory(t *testing.T) {
	f := newFixture(t, 1)
	f.receiver.options.BytesPerSecond = 8 << 20
	stream := &fakeStream{fixture: f, names: slices.Repeat([]string{"e.sst"}, 12)}
	transfer := f.sender.Send(receiverID, &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7}},
		func(_ bool, opened func(Stream, error)) { opened(stream, nil) }, func(err error) { f.results = append(f.results, err) })
	require.True(t, f.RunUntil(func() bool {
		s := transfer.end.(*sender)
		require.LessOrEqual(t, len(s.batches), 4)
		return len(f.results) > 0
	}, time.Minute))
	require.Equal(t, []error{nil}, f.results)
}

func TestSlowTransferIsPacedAndDoesNotTimeOut(t *testing.T) {
	f := newFixture(t, 1)
	f.receiver.options.BytesPerSecond = chunkBytes / 2
	transfer := f.send()
	require.True(t, f.RunUntil(func() bool { return len(f.results) > 0 }, time.Minute))
	require.Equal(t, []error{nil}, f.results)
	require.Greater(t, f.Elapsed(), 2*(minWindowChunks+1)*time.Second)
	byteCount, totalBytes := transfer.GetProgress()
	require.EqualValues(t, (minWindowChunks+1)*chunkBytes+2, totalBytes)
	require.Equal(t, totalBytes, byteCount)
	f.finish()
}

func TestFailedTransferNamesItsCauseAndLeavesNoFile(t *testing.T) {
	injected := errors.New("injected failure")
	changeMessages := func(change func(*peerpb.SnapshotMessage)) func(*fixture) {
		return func(f *fixture) {
			f.intercept = func(message *peerpb.SnapshotMessage) int { change(message); return 1 }
		}
	}
	changeChunk := func(change func(*peerpb.SnapshotChunk)) func(*fixture) {
		return changeMessages(func(message *peerpb.SnapshotMessage) {
			if message.Chunk.GetIndex() == 5 {
				change(message.Chunk)
			}
		})
	}
	renameFile := func(name string) func(*fixture) {
		return changeMessages(func(message *peerpb.SnapshotMessage) {
			if offered := message.Offer.GetFiles(); len(offered) > 0 {
				offered[0].Name = name
			}
		})
	}
	// The fault comes after c.sst was written and verified, as the last file completes.
	damageFile := func(damage func(disk *sim.Disk, file string) error) func(*fixture) {
		return func(f *fixture) {
			f.receiver.options.VerifyFile = func(file string, _ []keys.Span) error {
				if path.Base(file) == "e.sst" {
					require.NoError(f.t, damage(f.receiver.options.FS.(*sim.Disk), path.Join(path.Dir(file), "c.sst")))
				}
				return nil
			}
		}
	}
	for name, test := range map[string]struct {
		prepare func(*fixture)
		message string
	}{
		"flipped bit": {
			changeChunk(func(chunk *peerpb.SnapshotChunk) { chunk.Data[9] ^= 1 }),
			"chunk 5 has the wrong size or checksum",
		},
		"empty chunk": {changeChunk(func(chunk *peerpb.SnapshotChunk) {
			chunk.Data, chunk.Checksum = nil, 0
		}), "chunk 5 has the wrong size or checksum"},
		"parent directory":  {renameFile("../b"), "is not a base name"},
		"absolute name":     {renameFile("/b"), "is not a base name"},
		"subdirectory":      {renameFile("a/b"), "is not a base name"},
		"empty name":        {renameFile(""), "is not a base name"},
		"current directory": {renameFile("."), "is not a base name"},
		"refused offer": {func(f *fixture) {
			f.receiver.options.CheckOffer = func(*peerpb.SnapshotOffer) error { return injected }
		}, injected.Error()},
		"corrupt copy of the last table": {func(f *fixture) {
			f.receiver.options.VerifyFile = func(file string, _ []keys.Span) error {
				return map[string]error{"e.sst": injected}[path.Base(file)]
			}
		}, injected.Error()},
		"lost file": {damageFile((*sim.Disk).Remove), "c.sst"},
		"truncated file": {damageFile(func(disk *sim.Disk, file string) error {
			return diskio.WriteFile(disk, file, files["c.sst"][:100], vfs.WriteCategoryUnspecified)
		}), "c.sst has 100 bytes"},
		"damaged file": {
			damageFile(func(disk *sim.Disk, file string) error { return disk.CorruptByte(file, 100) }), "c.sst has 262144 bytes with checksum",
		},
		"stream fails":  {func(f *fixture) { f.streamErr = injected }, injected.Error()},
		"read fails":    {func(f *fixture) { f.readErr = injected }, injected.Error()},
		"install fails": {func(f *fixture) { f.installErr = injected }, injected.Error()},
		"full disk": {func(f *fixture) {
			f.receiver.options.FS.(*sim.Disk).SetFreeBytes(3 * chunkBytes)
		}, "no space left"},
		"partition": {func(f *fixture) {
			f.After(60*time.Millisecond, func() { f.intercept = func(*peerpb.SnapshotMessage) int { return 0 } })
		}, errTimeout.Error()},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			test.prepare(f)
			f.send()
			f.finish()
			require.Len(t, f.results, 1)
			require.ErrorContains(t, f.results[0], test.message)
			require.Empty(t, f.installedNames)
		})
	}
}

func TestCancelOrCloseAtAnyMomentEndsTheTransferOnce(t *testing.T) {
	for seed := range uint64(60) {
		f := newFixture(t, seed)
		transfer, doneCount := f.send(), 0
		f.RunFor(f.DrawDuration(0, 120*time.Millisecond))
		switch countDone := func() { doneCount++ }; seed % 3 {
		case 0:
			transfer.Cancel()
			countDone()
		case 1:
			f.sender.Close(countDone)
		case 2:
			f.receiver.Close(countDone)
		}
		f.finish()
		require.Equal(t, 1, doneCount, "seed %d", seed)
		require.Len(t, f.results, 1, "seed %d", seed)
		require.ErrorContains(t, f.results[0], errClosed.Error(), "seed %d", seed)
	}
}

func TestReceiverRefusesTransfersBeyondItsLimit(t *testing.T) {
	f := newFixture(t, 1)
	for range maxIncoming + 1 {
		f.send()
	}
	f.finish()
	require.Len(t, f.installedNames, maxIncoming)
	require.Equal(t, maxIncoming, f.openedCount, "a refused offer must open no stream")
	require.EqualError(t, errors.Join(f.results...), errBusy.Error())
}
