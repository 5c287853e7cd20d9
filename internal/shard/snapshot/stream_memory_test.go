package snapshot

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage"
)

// rewritingStream returns tables of up to 4 MiB, and counts their unread bytes.
type rewritingStream struct {
	fakeStream
	remainingBytes, unreadBytes int
}

func (s *rewritingStream) PrepareFiles(maxTableBytes int) (completed []storage.StreamedFile, isLast bool, err error) {
	byteCount := min(maxTableBytes, 4<<20, s.remainingBytes)
	s.remainingBytes, s.unreadBytes = s.remainingBytes-byteCount, s.unreadBytes+byteCount
	return []storage.StreamedFile{{Name: fmt.Sprint(s.remainingBytes), ByteCount: byteCount}}, s.remainingBytes == 0, nil
}

func (s *rewritingStream) ReadContent(buffer []byte) error {
	s.unreadBytes -= len(buffer)
	return nil
}

func (f *fixture) sendRewritingStream(byteCount int) (*sender, *rewritingStream) {
	stream := &rewritingStream{fakeStream: fakeStream{fixture: f}, remainingBytes: byteCount}
	transfer := f.sender.Send(receiverID, &peerpb.SnapshotOffer{Shard: &pb.Shard{Id: 7}, EstimatedBytes: uint64(byteCount)},
		func(_ bool, opened func(Stream, error)) { opened(stream, nil) }, func(err error) { f.results = append(f.results, err) })
	return transfer.end.(*sender), stream
}

func countHeldBytes(end *sender, stream *rewritingStream) int {
	heldBytes := stream.unreadBytes
	for _, batch := range end.batches {
		heldBytes += len(batch.chunks) * chunkBytes
	}
	return heldBytes
}

func TestStreamsShareTheSendersMemory(t *testing.T) {
	const limitBytes = maxIncoming * minShareBytes
	f := newFixture(t, 1)
	f.sender.memory.limitBytes = limitBytes
	streams := map[*sender]*rewritingStream{}
	for range maxIncoming {
		end, stream := f.sendRewritingStream(12 << 20)
		streams[end] = stream
	}
	require.True(t, f.RunUntil(func() bool {
		heldBytes := 0
		for end, stream := range streams {
			heldBytes += countHeldBytes(end, stream)
		}
		require.LessOrEqual(t, heldBytes, limitBytes)
		return len(f.results) == maxIncoming
	}, time.Minute))
	require.Equal(t, make([]error, maxIncoming), f.results)
	require.Zero(t, f.sender.memory.streamCount+f.sender.memory.chargedBytes)
}

// The first two streams lose every chunk, and so keep all of the memory.
func TestSenderWithoutFreeMemoryServesFurtherStreams(t *testing.T) {
	f := newFixture(t, 1)
	f.sender.memory.limitBytes = 2 * minShareBytes
	isStalled := map[uint64]bool{}
	f.intercept = func(message *peerpb.SnapshotMessage) int {
		if message.Chunk != nil && len(isStalled) < 2 {
			isStalled[message.TransferId] = true
		}
		if message.Chunk != nil && isStalled[message.TransferId] {
			return 0
		}
		return 1
	}
	for range 2 {
		f.sendRewritingStream(12 << 20)
	}
	require.True(t, f.RunUntil(func() bool { return len(isStalled) == 2 }, time.Minute))

	end, stream := f.sendRewritingStream(12 << 20)
	require.True(t, f.RunUntil(func() bool {
		require.LessOrEqual(t, countHeldBytes(end, stream), minShareBytes)
		return len(f.results) > 0
	}, time.Minute))
	require.Equal(t, []error{nil}, f.results)
	require.EqualValues(t, 2, f.sender.memory.streamCount)

	f.intercept = func(*peerpb.SnapshotMessage) int { return 1 }
	require.True(t, f.RunUntil(func() bool { return len(f.results) == 3 }, time.Minute))
	require.Equal(t, []error{nil, nil, nil}, f.results)
	require.Zero(t, f.sender.memory.streamCount+f.sender.memory.chargedBytes)
}

func TestLeastShareServesReceiverThatIgnoresTheWindowLimit(t *testing.T) {
	f := newFixture(t, 1)
	f.sender.memory.limitBytes, f.maxDelay = minShareBytes, 50*time.Millisecond
	f.intercept = func(message *peerpb.SnapshotMessage) int {
		message.MaxWindowChunks = 0
		return 1
	}
	f.sendRewritingStream(16 << 20)
	require.True(t, f.RunUntil(func() bool { return len(f.results) > 0 }, time.Minute))
	require.Equal(t, []error{nil}, f.results)
}

func TestShareGrowsOnlyIntoReleasedMemory(t *testing.T) {
	const limitBytes, preparedCount = 64 << 20, 100
	memory := &streamMemory{limitBytes: limitBytes}
	first := memory.openShare()
	first.updateLimits(0, 0)
	second := memory.openShare()
	require.Equal(t, newStreamLimits(limitBytes/2), first.updateLimits(preparedCount, 0))
	require.Equal(t, newStreamLimits(minShareBytes), second.updateLimits(0, 0))
	first.updateLimits(2*preparedCount, preparedCount+1)
	require.Equal(t, newStreamLimits(limitBytes/2), second.updateLimits(0, 0))
}
