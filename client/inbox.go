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

// inbox holds the batches that arrived while the dispatcher's mutex was held. A contended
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

// deliverBatch neither waits for the dispatcher's mutex nor retains the slice batch.responses.
func (d *dispatcher) deliverBatch(batch receivedBatch) {
	if d.mutex.TryLock() {
		now := readClock()
		d.drainInbox(now)
		d.handleBatch(batch, now)
		d.unlock()
		return
	}
	if batch.responses = slices.Clone(batch.responses); d.inbox.addBatch(batch) {
		d.goroutines.Go(func() {
			d.mutex.Lock()
			defer d.unlock()
			d.drainInbox(readClock())
		})
	}
}

func (d *dispatcher) drainInbox(now time.Duration) {
	for _, batch := range d.inbox.takeBatches() {
		d.handleBatch(batch, now)
	}
}

func (d *dispatcher) handleBatch(batch receivedBatch, now time.Duration) {
	switch connection := batch.connection; {
	case connection.failure != nil:
	case batch.err != nil:
		d.dropConnection(connection, batch.err, now)
	case connection.node != nil:
		connection.responses.recordBatch(len(batch.responses), batch.findLastCall(), now)
		d.selector.RecordAdvice(connection.node, batch.minDirectRate, batch.leaderRate, now)
		d.clock.recordTime(batch.time, batch.isPrompt())
		d.handleResponses(connection, batch.responses, now)
	}
}
