package snapshot

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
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
	for name, size := range map[string]int{"a": 0, "b.sst": 1, "c.sst": chunkBytes, "d.sst": 0, "e.sst": windowChunks*chunkBytes + 1} {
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

	checkpointErr, installErr error
	checkpointCount           int
	// getFiles returns the content of the nth checkpoint, whose index is n, from 1.
	getFiles       func(index uint64) map[string][]byte
	installedIndex uint64
	installedNames []string
	results        []error
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{Scheduler: sim.NewScheduler(seed), t: t, maxDelay: time.Millisecond}
	f.intercept = func(*peerpb.SnapshotMessage) int { return 1 }
	f.getFiles = func(uint64) map[string][]byte { return files }
	f.sender, f.receiver = f.newManager(senderID), f.newManager(receiverID)
	return f
}

func (f *fixture) newManager(self ids.NodeID) *Manager {
	disk := sim.NewDisk()
	require.NoError(f.t, errors.Join(disk.MkdirAll(layout.Stores(), 0o700), disk.MkdirAll(layout.Snapshots(), 0o700),
		diskio.SyncDirectory(disk, string(layout)), diskio.SyncDirectory(disk, "/")))
	return NewManager(Options{
		Runtime: f.NewProcess("node"), Logger: slog.New(slog.DiscardHandler), FS: disk, Layout: layout, BytesPerSecond: 64 << 20,
		Send:       func(to ids.NodeID, message *peerpb.SnapshotMessage) { f.deliver(self, to, message.CloneVT()) },
		VerifyFile: func(string, []keys.Span) error { return nil },
		CheckOffer: func(*peerpb.SnapshotOffer) error { return nil },
		Install: func(_ ids.NodeID, offer *peerpb.SnapshotOffer, name string, done func(error)) {
			if f.installErr == nil {
				f.installedNames, f.installedIndex = append(f.installedNames, name), offer.Index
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

func (f *fixture) WriteDraft(directory string, done func(ids.Index, error)) {
	f.WriteCheckpoint(directory, nil, done)
}

// WriteCheckpoint writes its files only after a delay, during which the transfer may end.
// It puts the file "a" in memory, if it may.
func (f *fixture) WriteCheckpoint(directory string, memory vfs.FS, done func(ids.Index, error)) {
	f.checkpointCount++
	index := uint64(f.checkpointCount)
	f.After(50*time.Millisecond, func() {
		err := f.sender.options.FS.MkdirAll(directory, 0o700)
		for name, content := range f.getFiles(index) {
			target := location{f.sender.options.FS, path.Join(directory, name)}
			if name == "a" && memory != nil {
				target = location{memory, name}
			}
			file, createErr := target.fs.Create(target.path, vfs.WriteCategoryUnspecified)
			require.NoError(f.t, createErr)
			_, writeErr := file.Write(content)
			err = errors.Join(err, writeErr, file.Close())
		}
		done(ids.Index(index), errors.Join(err, f.checkpointErr))
	})
}

func (f *fixture) send() *Transfer {
	offer := &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7}}
	return f.sender.Send(receiverID, offer, f, func(err error) { f.results = append(f.results, err) })
}

// finish runs past every timeout. Only installed stores may remain, and each must survive a power loss whole.
func (f *fixture) finish() {
	f.t.Helper()
	f.RunFor(time.Minute)
	require.Empty(f.t, f.sender.transfers)
	require.Empty(f.t, f.receiver.transfers)
	require.Zero(f.t, f.receiver.incomingCount)
	checkpoints, err := f.sender.options.FS.List(layout.Snapshots())
	require.NoError(f.t, err)
	require.Empty(f.t, checkpoints)
	stores, err := f.receiver.options.FS.List(layout.Stores())
	require.NoError(f.t, err)
	require.ElementsMatch(f.t, f.installedNames, stores)

	disk := f.receiver.options.FS.(*sim.Disk).CloneAfterPowerLoss(f.Rand())
	for _, store := range stores {
		names, err := disk.List(layout.Store(store))
		require.NoError(f.t, err)
		require.Len(f.t, names, len(f.getFiles(f.installedIndex)))
		for name, expected := range f.getFiles(f.installedIndex) {
			actual, err := diskio.ReadFile(disk, path.Join(layout.Store(store), name))
			require.NoError(f.t, err)
			require.True(f.t, string(expected) == string(actual), "file %s differs", name)
		}
	}
}

func TestTransferSurvivesLossDuplicationAndReordering(t *testing.T) {
	for seed := range uint64(30) {
		f := newFixture(t, seed)
		f.maxDelay = 2 * repeatInterval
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
		require.LessOrEqual(t, f.checkpointCount, 4, "seed %d: unchanged files end the rounds", seed)
	}
}

// getGrowingFiles models a store that flushes a smaller table before each
// checkpoint, compacts 0.sst away before the second, and rewrites its manifest.
func getGrowingFiles(index uint64) map[string][]byte {
	contents := map[string][]byte{"a": {byte(index)}, "MANIFEST": bytes.Repeat([]byte{byte(index)}, int(10-index))}
	for number := min(index-1, 1); number <= index; number++ {
		contents[fmt.Sprintf("%d.sst", number)] = bytes.Repeat([]byte{byte(number)}, 16*chunkBytes>>number)
	}
	return contents
}

func TestLongRoundIsFollowedByOnlyTheNewFiles(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(t, seed)
		f.getFiles, f.receiver.options.BytesPerSecond = getGrowingFiles, chunkBytes*3/4
		if seed > 0 {
			f.maxDelay = repeatInterval
			f.intercept = func(*peerpb.SnapshotMessage) int { return min(f.Rand().IntN(5), 2) }
		}
		transfer := f.send()
		f.RunFor(time.Minute)
		f.finish()
		require.Len(t, f.installedNames, 1, "seed %d: %v", seed, f.results)
		require.GreaterOrEqual(t, f.installedIndex, uint64(3), "seed %d", seed)
		require.EqualValues(t, f.installedIndex, transfer.GetIndex())
		_, totalBytes := transfer.GetProgress()
		require.Less(t, totalBytes, uint64(32*chunkBytes), "seed %d: a table was sent twice", seed)
	}
}

func TestRoundIsSkippedUnlessItHelps(t *testing.T) {
	for name, test := range map[string]struct {
		index   ids.Index
		prepare func(*fixture)
	}{
		"fast transfer": {2, func(f *fixture) { f.receiver.options.BytesPerSecond = 64 << 20 }},
		"receiver of an older version": {1, func(f *fixture) {
			f.intercept = func(message *peerpb.SnapshotMessage) int { message.AcceptsRounds = false; return 1 }
		}},
		"every table was compacted": {3, func(f *fixture) {
			f.getFiles = func(index uint64) map[string][]byte {
				return map[string][]byte{fmt.Sprintf("%d.sst", index): files["e.sst"]}
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.getFiles, f.receiver.options.BytesPerSecond = getGrowingFiles, chunkBytes
			test.prepare(f)
			transfer := f.send()
			f.finish()
			require.Equal(t, []error{nil}, f.results)
			require.EqualValues(t, test.index, f.installedIndex)
			require.Equal(t, test.index, transfer.GetIndex())
		})
	}
}

func TestDraftThatDoesNotConvergeIsNotSent(t *testing.T) {
	f := newFixture(t, 1)
	f.receiver.options.BytesPerSecond = chunkBytes
	f.getFiles = func(index uint64) map[string][]byte {
		return map[string][]byte{fmt.Sprintf("%d.sst", index): files["e.sst"]}
	}
	transfer := f.send()
	f.finish()
	require.Equal(t, []error{nil}, f.results)
	_, totalBytes := transfer.GetProgress()
	require.EqualValues(t, 2*len(files["e.sst"]), totalBytes, "expected only the first draft and the last round")
}

func TestSlowTransferIsPacedAndDoesNotTimeOut(t *testing.T) {
	f := newFixture(t, 1)
	f.receiver.options.BytesPerSecond = chunkBytes / 2
	transfer := f.send()
	require.True(t, f.RunUntil(func() bool { return len(f.results) > 0 }, time.Minute))
	require.Equal(t, []error{nil}, f.results)
	require.Greater(t, f.Elapsed(), 2*(windowChunks+1)*time.Second)
	byteCount, totalBytes := transfer.GetProgress()
	require.EqualValues(t, (windowChunks+1)*chunkBytes+2, totalBytes)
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
				offered[1].Name = name
			}
		})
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
		"corrupt source": {func(f *fixture) {
			f.sender.options.VerifyFile = func(string, []keys.Span) error { return injected }
		}, injected.Error()},
		"corrupt copy of the last table": {func(f *fixture) {
			f.receiver.options.VerifyFile = func(file string, _ []keys.Span) error {
				return map[string]error{"e.sst": injected}[path.Base(file)]
			}
		}, injected.Error()},
		"checkpoint fails": {func(f *fixture) { f.checkpointErr = injected }, injected.Error()},
		"install fails":    {func(f *fixture) { f.installErr = injected }, injected.Error()},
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
	require.Equal(t, 2*maxIncoming, f.checkpointCount, "a refused offer must cost no checkpoint")
	require.EqualError(t, errors.Join(f.results...), errBusy.Error())
}
