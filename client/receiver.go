package client

import (
	"errors"
	"runtime"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/platform/eventloop"
)

// getSharedLoops returns the event loops of Config.ShareEventLoops.
var getSharedLoops = sync.OnceValue(func() *eventloop.Group {
	return eventloop.NewGroup(max(1, runtime.GOMAXPROCS(0)/2), func(int) {})
})

// startReceiving handles connection's responses until it fails, and then drops it.
func (c *Client) startReceiving(connection *connection) error {
	var batch pb.ResponseBatch
	handleReadiness := func(int) (isDone bool) {
		err := connection.socket.Receive(&batch)
		for ; err == nil; err = connection.socket.Receive(&batch) {
			c.handleResponses(connection, &batch)
			clear(batch.Responses)
			batch = pb.ResponseBatch{Responses: batch.Responses[:0]}
		}
		if errors.Is(err, eventloop.ErrWouldBlock) {
			return false
		}
		c.mutex.Lock()
		c.dropConnection(connection, err, readClock())
		c.unlock()
		c.goroutines.Done()
		return true
	}
	c.goroutines.Add(1)
	if !c.config.ShareEventLoops || !eventloop.IsSupported {
		go handleReadiness(0)
	} else if err := getSharedLoops().Adopt(connection.socket.Socket, handleReadiness); err != nil {
		c.goroutines.Done()
		return err
	}
	return nil
}
