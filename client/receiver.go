package client

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// maxReceiverCount connections of a process have a goroutine each. With thousands,
// every garbage collection would stall every request.
const maxReceiverCount = 128

var receiverCount atomic.Int64

// getSharedLoops returns the event loops of Config.ShareEventLoops.
var getSharedLoops = sync.OnceValue(func() *eventloop.Group {
	return eventloop.NewGroup(max(1, runtime.GOMAXPROCS(0)/2), func(int) {})
})

// startReceiving handles connection's responses until it fails, and then drops it.
func (d *dispatcher) startReceiving(connection *connection) error {
	var batch rpc.ResponseDecoder
	sender := &connection.sender
	handleReadiness := func(int) (isDone bool) {
		err := sender.socket.Receive(&batch)
		for ; err == nil; err = sender.socket.Receive(&batch) {
			now := readClock()
			mustFlush := sender.countResponses(&batch.ResponseBatch, now)
			d.deliverBatch(receivedBatch{
				connection: connection, responses: batch.Responses, time: readBatchTime(&batch.ResponseBatch, now),
				minDirectRate: batch.MinDirectRate, leaderRate: batch.LeaderRate,
			})
			if mustFlush {
				sender.flush()
			}
			clear(batch.Responses)
			batch.ResponseBatch = pb.ResponseBatch{Responses: batch.Responses[:0]}
		}
		if errors.Is(err, eventloop.ErrWouldBlock) {
			return false
		}
		d.deliverBatch(receivedBatch{connection: connection, err: err})
		d.goroutines.Done()
		return true
	}
	d.goroutines.Add(1)
	err := runReceiver(sender.socket.Socket, d.config.ShareEventLoops, handleReadiness)
	if err != nil {
		d.goroutines.Done()
	}
	return err
}

func runReceiver(socket *eventloop.Socket, mustShare bool, handleReadiness eventloop.ReadinessHandler) error {
	if eventloop.IsSupported && (mustShare || receiverCount.Load() >= maxReceiverCount) {
		return getSharedLoops().Adopt(socket, handleReadiness)
	}
	socket.EnableBacklog()
	receiverCount.Add(1)
	go func() {
		defer receiverCount.Add(-1)
		handleReadiness(0)
	}()
	return nil
}
