package client

import (
	"slices"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// receivedBatch is the result of one read from a connection: responses, or the error that ends it.
type receivedBatch struct {
	connection *connection
	responses  []*pb.Response
	time       timeReading
	// These are as in pb.ResponseBatch.
	minDirectRate, leaderRate uint32
	err                       error
}

// inbox holds the batches that arrived while the client's mutex was held. A contended
// mutex serves goroutines in turn, so a receiver of hundreds of connections that waited
// for it would handle one response for every request of each submitting goroutine.
type inbox struct {
	mutex   sync.Mutex
	batches []receivedBatch
}

func (i *inbox) addBatch(batch receivedBatch) (wasEmpty bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.batches = append(i.batches, batch)
	return len(i.batches) == 1
}

func (i *inbox) takeBatches() (batches []receivedBatch) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	batches, i.batches = i.batches, nil
	return batches
}

// deliverBatch neither waits for the client's mutex nor retains the slice batch.responses.
func (c *Client) deliverBatch(batch receivedBatch) {
	if c.mutex.TryLock() {
		now := readClock()
		c.drainInbox(now)
		c.handleBatch(batch, now)
		c.unlock()
		return
	}
	if batch.responses = slices.Clone(batch.responses); c.inbox.addBatch(batch) {
		c.goroutines.Go(func() {
			c.mutex.Lock()
			defer c.unlock()
			c.drainInbox(readClock())
		})
	}
}

func (c *Client) drainInbox(now time.Duration) {
	for _, batch := range c.inbox.takeBatches() {
		c.handleBatch(batch, now)
	}
}

func (c *Client) handleBatch(batch receivedBatch, now time.Duration) {
	switch connection := batch.connection; {
	case connection.failure != nil:
	case batch.err != nil:
		c.dropConnection(connection, batch.err, now)
	case connection.node != nil:
		connection.receiveTime = now
		c.selector.RecordAdvice(connection.node, batch.minDirectRate, batch.leaderRate, now)
		c.recordTime(batch.time, batch.isPrompt())
		c.handleResponses(connection, batch.responses, now)
	}
}
