package snapshot

import (
	"hash/crc32"
	"math"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// offerRounds acts as a sender of zeros that answers only the first pulls. It returns the installed offer, or nil.
func (f *fixture) offerRounds(rounds []*peerpb.SnapshotOffer) (installed *peerpb.SnapshotOffer) {
	const transferID, maxChunkCount = 1, 8
	options := &f.receiver.options
	options.Install = func(_ ids.NodeID, offer *peerpb.SnapshotOffer, name string, done func(error)) {
		installed, f.installedNames = offer, append(f.installedNames, name)
		done(nil)
	}
	options.Send = func(_ ids.NodeID, message *peerpb.SnapshotMessage) {
		if pull := message.Pull; pull != nil && pull.Index < maxChunkCount {
			_, _, size := f.receiver.transfers[transferID].locateChunk(pull.Index)
			chunk := &peerpb.SnapshotChunk{Index: pull.Index, Data: make([]byte, size)}
			chunk.Checksum = crc32.Checksum(chunk.Data, checksumTable)
			f.deliver(senderID, receiverID, &peerpb.SnapshotMessage{TransferId: transferID, Chunk: chunk})
		}
	}
	for _, offer := range slices.Insert(rounds, 0, &peerpb.SnapshotOffer{Shard: rounds[0].Shard}) {
		f.deliver(senderID, receiverID, &peerpb.SnapshotMessage{TransferId: transferID, Offer: offer})
		f.RunFor(time.Second)
	}
	f.RunFor(time.Minute)
	return installed
}

// Whatever is offered, the receiver installs exactly the files of one offer, or leaves none.
func FuzzReceiveOffers(f *testing.F) {
	encodeOffer := func(shardID uint64, round uint32, obsoleteNames []string, files ...*peerpb.SnapshotFile) []byte {
		offer := &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: shardID}, Round: round, IsProvisional: round == 1, Files: files, ObsoleteNames: obsoleteNames}
		data, err := offer.MarshalVT()
		require.NoError(f, err)
		return data
	}
	a, b := &peerpb.SnapshotFile{Name: "a", Size: chunkBytes + 1}, &peerpb.SnapshotFile{Name: "b"}
	for _, second := range [][]byte{
		encodeOffer(7, 2, nil, a, b), encodeOffer(7, 2, []string{"a"}, a, b), encodeOffer(7, 2, []string{".."}, a),
		encodeOffer(7, 2, nil, b), encodeOffer(8, 2, nil, a, b),
		encodeOffer(7, 2, nil, a, &peerpb.SnapshotFile{Name: "../b"}),
		encodeOffer(7, 2, nil, a, &peerpb.SnapshotFile{Name: "b", Size: math.MaxUint64}),
	} {
		f.Add(encodeOffer(7, 1, nil, a), second)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		rounds := []*peerpb.SnapshotOffer{{}, {}}
		if rounds[0].UnmarshalVT(first) != nil || rounds[1].UnmarshalVT(second) != nil {
			return
		}
		nodes := newFixture(t, 1)
		installed, disk := nodes.offerRounds(rounds), nodes.receiver.options.FS
		require.Zero(t, nodes.receiver.GetIncomingCount())
		stores, err := disk.List(layout.Stores())
		require.NoError(t, err)
		if require.ElementsMatch(t, nodes.installedNames, stores); installed == nil {
			return
		}
		expectedSizes, sizes := map[string]uint64{}, map[string]uint64{}
		for _, file := range installed.Files {
			if !slices.Contains(installed.ObsoleteNames, file.Name) {
				expectedSizes[file.Name] = file.Size
			}
		}
		names, err := disk.List(layout.Store(stores[0]))
		require.NoError(t, err)
		for _, name := range names {
			info, err := disk.Stat(path.Join(layout.Store(stores[0]), name))
			require.NoError(t, err)
			sizes[name] = uint64(info.Size())
		}
		require.Equal(t, expectedSizes, sizes)
	})
}

// sendOverSlowLink sends 6 large files over an ordered link, on which each chunk takes getDuration.
// It returns the chunks sent for each chunk of the files.
func (f *fixture) sendOverSlowLink(getDuration func(sentCount int) (duration time.Duration, isLost bool)) float64 {
	var idleTime time.Duration
	sentCount := 0
	f.sender.options.Send = func(_ ids.NodeID, message *peerpb.SnapshotMessage) {
		idleTime = max(idleTime, f.Elapsed()) + time.Microsecond
		if message.Chunk != nil {
			sentCount++
			duration, isLost := getDuration(sentCount)
			if idleTime += duration; isLost {
				return
			}
		}
		f.After(idleTime-f.Elapsed(), func() { f.receiver.Receive(senderID, message.CloneVT()) })
	}
	stream := &fakeStream{fixture: f, names: slices.Repeat([]string{"e.sst"}, 6)}
	transfer := f.sender.Send(receiverID, &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7}},
		func(_ bool, opened func(Stream, error)) { opened(stream, nil) }, func(err error) { f.results = append(f.results, err) })
	require.True(f.t, f.RunUntil(func() bool { return len(f.results) > 0 }, 5*time.Minute))
	require.Equal(f.t, []error{nil}, f.results)
	return float64(sentCount) / float64(transfer.getChunkCount())
}

func TestSlowLinkCarriesEachChunkAboutOnce(t *testing.T) {
	for _, chunkDuration := range []time.Duration{40 * time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
		ratio := newFixture(t, 1).sendOverSlowLink(func(sentCount int) (time.Duration, bool) {
			if sentCount == 20 {
				return chunkDuration + time.Second, false
			}
			return chunkDuration, false
		})
		require.Less(t, ratio, 1.15, "%v for each chunk", chunkDuration)
	}
}

// Requests that share the link wait behind every chunk that is queued on it.
func TestPacedTransferQueuesLittleOnASlowLink(t *testing.T) {
	const chunkDuration = 50 * time.Millisecond
	f := newFixture(t, 1)
	var idleTime, maxDelay time.Duration
	f.sendOverSlowLink(func(int) (time.Duration, bool) {
		idleTime = max(idleTime, f.Elapsed()) + chunkDuration
		maxDelay = max(maxDelay, idleTime-f.Elapsed())
		return chunkDuration, false
	})
	require.Less(t, maxDelay, 2*repeatInterval)
}

// slowFS takes writeDuration for each write.
type slowFS struct {
	vfs.FS
	process       *sim.Process
	writeDuration time.Duration
}

type slowFile struct {
	vfs.File
	fs slowFS
}

func (s slowFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	return slowFile{file, s}, err
}

func (f slowFile) Write(data []byte) (int, error) {
	f.fs.process.Sleep(f.fs.writeDuration)
	return f.File.Write(data)
}

func TestTransferToASaturatedDiskDoesNotTimeOut(t *testing.T) {
	f := newFixture(t, 1)
	options := &f.receiver.options
	options.FS = slowFS{options.FS, options.Runtime.(*sim.Process), 2 * maxSilentIntervals * repeatInterval}
	f.send()
	require.True(t, f.RunUntil(func() bool { return len(f.results) > 0 }, 10*time.Minute))
	require.Equal(t, []error{nil}, f.results)
}

func TestLostWindowIsPulledAgainAtOnce(t *testing.T) {
	f := newFixture(t, 1)
	f.sendOverSlowLink(func(sentCount int) (time.Duration, bool) {
		return time.Millisecond, sentCount > minWindowChunks && sentCount <= 2*minWindowChunks // The window has grown to that size.
	})
	require.Less(t, f.Elapsed(), 3*time.Second)
}

// A saturated sender answers pulls only in its turns, which is like a long round trip.
func TestWindowGrowsUntilALongRoundTripIsNoLimit(t *testing.T) {
	const fileCount, roundTrip = 48, 100 * time.Millisecond
	f := newFixture(t, 1)
	f.receiver.options.BytesPerSecond = 1 << 30
	f.sender.options.Send = func(_ ids.NodeID, message *peerpb.SnapshotMessage) {
		f.After(roundTrip, func() { f.receiver.Receive(senderID, message) }) // The chunks' memory is still the sender's.
	}
	f.RunFor(time.Second)
	f.sender.ObserveForeground(Foreground{})
	f.receiver.ObserveForeground(Foreground{})
	stream := &fakeStream{fixture: f, names: slices.Repeat([]string{"e.sst"}, fileCount)}
	transfer := f.sender.Send(receiverID, &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7}},
		func(_ bool, opened func(Stream, error)) { opened(stream, nil) }, func(err error) { f.results = append(f.results, err) })
	f.RunFor(fileCount * roundTrip / 2) // The initial window holds one file.
	byteCount, _ := transfer.GetProgress()
	require.EqualValues(t, fileCount*len(files["e.sst"]), byteCount)
	f.RunFor(5 * time.Second)
	require.Equal(t, []error{nil}, f.results)
}

func TestTransferWithAnEndThatPullsSingleChunks(t *testing.T) {
	f := newFixture(t, 1)
	f.intercept = func(message *peerpb.SnapshotMessage) int {
		message.AcceptsPullCount, message.PullCount, message.WrittenCount = false, 0, 0
		return 1
	}
	f.send()
	f.finish()
	require.Equal(t, []error{nil}, f.results)
}
