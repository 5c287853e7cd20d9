package server

import (
	"bytes"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestCompressedCallsAreServedWithinLimits(t *testing.T) {
	for _, name := range []string{"gzip", "deflate"} {
		t.Run(name, func(t *testing.T) {
			node, value := newFakeNode(), bytes.Repeat([]byte("seat"), 100_000)
			kv := pb.NewKVClient(dialGRPC(t, startServer(t, node, nil).address, nil))
			response, err := kv.Put(t.Context(), &pb.PutRequest{Key: []byte("key"), Value: value}, grpc.UseCompressor(name))
			require.NoError(t, err)
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, response.Outcome)
			require.Equal(t, value, node.listExecuted()[0].Txn.Mutations[0].Value)

			stream, err := kv.Stream(t.Context(), grpc.UseCompressor(name))
			require.NoError(t, err)
			sendRequests(t, clientStream{stream}, newPut(1, value))
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, receiveResponses(t, clientStream{stream}, 1)[1].Outcome)

			_, err = kv.Put(t.Context(), &pb.PutRequest{Key: []byte("key"), Value: make([]byte, maxUnaryKVBytes)}, grpc.UseCompressor(name))
			require.Equal(t, codes.InvalidArgument, status.Code(err))
			require.ErrorContains(t, err, "once decompressed")
		})
	}
}

func TestCallerMayPingEverySecond(t *testing.T) {
	t.Parallel()
	socket, err := net.Dial("tcp", startServer(t, newFakeNode(), nil).address)
	require.NoError(t, err)
	defer socket.Close()
	_, err = socket.Write([]byte(http2.ClientPreface))
	require.NoError(t, err)
	framer := http2.NewFramer(socket, socket)
	require.NoError(t, framer.WriteSettings())
	for range 5 { // gRPC disconnects after the third early ping.
		require.NoError(t, framer.WritePing(false, [8]byte{}))
		for kind := http2.FrameData; kind != http2.FramePing; {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			kind = frame.Header().Type
			require.NotEqual(t, http2.FrameGoAway, kind)
		}
		time.Sleep(time.Second)
	}
}
