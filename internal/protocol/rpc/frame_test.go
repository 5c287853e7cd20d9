package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"net"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// memoryConn reads from input and writes to output.
type memoryConn struct {
	net.Conn
	input  io.Reader
	output bytes.Buffer
}

func (c *memoryConn) Read(buffer []byte) (int, error)  { return c.input.Read(buffer) }
func (c *memoryConn) Write(buffer []byte) (int, error) { return c.output.Write(buffer) }

func encodeFrames(t require.TestingT, messages ...Message) []byte {
	connection := &memoryConn{}
	for _, message := range messages {
		require.NoError(t, newConn(connection, 16).Send(message))
	}
	return connection.output.Bytes()
}

func newReceiver(data []byte) *Conn { return newConn(&memoryConn{input: bytes.NewReader(data)}, 16) }

// interruptedReader fails every second call with a temporary error.
type interruptedReader struct {
	io.Reader
	isReady bool
}

func (r *interruptedReader) Read(buffer []byte) (int, error) {
	if r.isReady = !r.isReady; !r.isReady {
		return 0, eventloop.ErrWouldBlock
	}
	return r.Reader.Read(buffer)
}

func TestFramesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var messages []Message
		for _, value := range rapid.SliceOf(rapid.SliceOf(rapid.Byte())).Draw(t, "values") {
			messages = append(messages, &pb.Record{Value: value})
		}
		conn := newConn(&memoryConn{
			input: &interruptedReader{Reader: iotest.OneByteReader(bytes.NewReader(encodeFrames(t, messages...)))},
		}, 16)
		receive := func(record *pb.Record) (err error) {
			for err = conn.Receive(record); errors.Is(err, eventloop.ErrWouldBlock); {
				err = conn.Receive(record)
			}
			return err
		}
		received := make([]pb.Record, len(messages))
		for index := range received {
			require.NoError(t, receive(&received[index]))
		}
		require.Equal(t, io.EOF, receive(&pb.Record{}))
		for index, expected := range messages {
			require.True(t, received[index].EqualVT(expected.(*pb.Record)))
		}
	})
}

func TestReceiveDetectsDamage(t *testing.T) {
	frame := encodeFrames(t, &pb.Record{Key: []byte("key"), Value: []byte("value")})
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.Error(t, newReceiver(damaged).Receive(&pb.Record{}), "bit %d", bit)
	}
	for length := 1; length < len(frame); length++ {
		require.ErrorIs(t, newReceiver(frame[:length]).Receive(&pb.Record{}), io.ErrUnexpectedEOF, "length %d", length)
	}
}

func TestSendRefusesOversizedMessage(t *testing.T) {
	connection := &memoryConn{}
	require.ErrorContains(t, newConn(connection, 16).Send(&pb.Record{Value: make([]byte, MaxMessageBytes)}), "the limit is")
	require.Zero(t, connection.output.Len())
}

func TestAcceptFramesRefusesOtherWireVersion(t *testing.T) {
	connection := &memoryConn{input: bytes.NewReader(encodeFrames(t, &peerpb.Hello{WireVersion: wireVersion + 1}))}
	_, _, err := AcceptFrames(connection, ProtocolKV, func(*peerpb.Hello) (Welcome, error) { return Welcome{}, nil })
	require.ErrorContains(t, err, "wire version 2")
	var reply peerpb.HelloReply
	require.NoError(t, newReceiver(connection.output.Bytes()).Receive(&reply))
	require.Contains(t, reply.Message, "wire version 2")
}

func TestDialStopsWithContext(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			cancel()
			_, _ = io.Copy(io.Discard, connection)
		}
	}()
	_, err = DialKV(ctx, listener.Addr().String(), nil, "")
	require.ErrorIs(t, err, context.Canceled)
}

func TestCodecMatchesProtobuf(t *testing.T) {
	for _, size := range []int{0, 10, 100_000} {
		record := &pb.Record{Key: []byte("key"), Value: make([]byte, size)}
		encoded, err := codec{}.Marshal(record)
		require.NoError(t, err)
		var standard, generated pb.Record
		require.NoError(t, proto.Unmarshal(encoded.Materialize(), &standard))
		require.NoError(t, codec{}.Unmarshal(encoded, &generated))
		require.True(t, record.EqualVT(&standard) && record.EqualVT(&generated))
	}
}

// FuzzReceive feeds data both as raw bytes and as the payload of a valid frame.
func FuzzReceive(f *testing.F) {
	frame := encodeFrames(f, &pb.RequestBatch{
		Requests: []*pb.Request{{Id: 1, Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{{Key: []byte("k")}}}}},
	})
	f.Add(frame)
	f.Add(frame[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, data []byte) {
		framed := binary.LittleEndian.AppendUint32(nil, uint32(len(data)))
		framed = binary.LittleEndian.AppendUint32(framed, crc32.Checksum(data, castagnoli))
		for _, input := range [][]byte{data, append(framed, data...)} {
			var batch, again pb.RequestBatch
			if newReceiver(input).Receive(&batch) == nil {
				require.NoError(t, newReceiver(encodeFrames(t, &batch)).Receive(&again))
				require.True(t, batch.EqualVT(&again))
			}
		}
	})
}
