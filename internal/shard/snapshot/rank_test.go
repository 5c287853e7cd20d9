package snapshot

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// slowDiskStream reads at bytesPerSecond.
type slowDiskStream struct {
	*fakeStream
	bytesPerSecond int
}

func (s slowDiskStream) ReadContent(buffer []byte) error {
	s.sender.options.Runtime.(*sim.Process).Sleep(time.Duration(len(buffer)) * time.Second / time.Duration(s.bytesPerSecond))
	return s.fakeStream.ReadContent(buffer)
}

const (
	slowStreamFileCount = 24
	slowStreamBytes     = slowStreamFileCount * (minWindowChunks*chunkBytes + 1)
)

func newRankedOffer(isUrgent bool, estimatedBytes uint64) *peerpb.SnapshotOffer {
	return &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7, Replicas: []*pb.Replica{{Urgent: isUrgent}}}, EstimatedBytes: estimatedBytes}
}

// sendInTurn starts a transfer for each of offers, whose stream reads at bytesPerSecond.
func (f *fixture) sendInTurn(bytesPerSecond int, offers ...*peerpb.SnapshotOffer) (transfers []*Transfer) {
	f.receiver.options.BytesPerSecond = 4 << 30
	for _, offer := range offers {
		stream := slowDiskStream{&fakeStream{fixture: f, names: slices.Repeat([]string{"e.sst"}, slowStreamFileCount)}, bytesPerSecond}
		transfers = append(transfers, f.sender.Send(receiverID, offer, func(_ bool, opened func(Stream, error)) { opened(stream, nil) }, func(error) {}))
		f.RunFor(5 * time.Millisecond)
	}
	return transfers
}

// listEndSeconds waits until each of transfers in turn has had all of its bytes written.
func (f *fixture) listEndSeconds(transfers ...*Transfer) (seconds []float64) {
	for _, transfer := range transfers {
		require.True(f.t, f.RunUntil(func() bool {
			incoming := f.receiver.transfers[transfer.id]
			return incoming != nil && incoming.byteCount.Load() == slowStreamBytes
		}, time.Minute))
		seconds = append(seconds, f.Elapsed().Seconds())
	}
	return seconds
}

func TestStreamsOfOneDiskEndInOrderOfRank(t *testing.T) {
	f := newFixture(t, 1)
	transfers := f.sendInTurn(96<<20, newRankedOffer(false, 25<<30), newRankedOffer(false, 0), newRankedOffer(true, 0), newRankedOffer(true, 0))
	seconds := f.listEndSeconds(transfers[2], transfers[3], transfers[1], transfers[0])
	require.InDeltaSlice(t, []float64{1, 2, 3, 4}, seconds, 0.45, "%v", seconds)
}

func TestStreamOfAHigherRankMakesProgress(t *testing.T) {
	f := newFixture(t, 1)
	transfers := f.sendInTurn(3<<20, newRankedOffer(true, 0), newRankedOffer(false, 0))
	f.RunFor(24 * time.Second) // The first needs 32 s.
	require.Positive(t, transfers[1].byteCount.Load())
}

// sharedDisk takes writeDuration for each write, one at a time.
type sharedDisk struct {
	vfs.FS
	process       *sim.Process
	writeDuration time.Duration
	busyUntil     time.Duration
}

type sharedDiskFile struct {
	vfs.File
	disk *sharedDisk
}

func (d *sharedDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	return sharedDiskFile{file, d}, err
}

func (f sharedDiskFile) Write(data []byte) (int, error) {
	d := f.disk
	d.busyUntil = max(d.busyUntil, d.process.Elapsed()) + d.writeDuration
	d.process.Sleep(d.busyUntil - d.process.Elapsed())
	return f.File.Write(data)
}

func TestSnapshotsToOneDiskEndInOrderOfRank(t *testing.T) {
	const soloSeconds = 3
	f := newFixture(t, 1)
	options := &f.receiver.options
	options.FS = &sharedDisk{FS: options.FS, process: options.Runtime.(*sim.Process), writeDuration: soloSeconds * time.Second / (slowStreamFileCount * (minWindowChunks + 1))}
	seconds := f.listEndSeconds(f.sendInTurn(1<<30, newRankedOffer(true, slowStreamBytes), newRankedOffer(true, slowStreamBytes))...)
	require.Less(t, seconds[0], 1.6*soloSeconds)
	require.Less(t, seconds[1], 2.1*soloSeconds)
}
