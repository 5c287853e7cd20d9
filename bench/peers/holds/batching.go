package main

import (
	"bufio"
	"context"
	"net"
	"sync"
)

// batchProtocol encodes a batch of holds, and reads the answers to it.
type batchProtocol interface {
	appendBatch(buffer []byte, batch []holdID) []byte
	readAnswers(reader *bufio.Reader, batch []holdID, t *trial) error
}

// batchConnection sends as one batch all holds that were submitted while it could
// not send. After an error it stops, so its holds count as failed.
type batchConnection struct {
	socket net.Conn
	wakeup chan struct{}

	mutex   sync.Mutex
	pending []holdID
}

// newBatchConnector connects to address, with up to pipelineDepth unanswered batches on each connection.
func newBatchConnector(address string, protocol batchProtocol, pipelineDepth int) connectFunc {
	return func(_ context.Context, t *trial) (connection, error) {
		socket, err := net.Dial("tcp", address)
		if err != nil {
			return nil, err
		}
		c := &batchConnection{socket: socket, wakeup: make(chan struct{}, 1)}
		sent, answered := make(chan []holdID, pipelineDepth), make(chan []holdID, pipelineDepth)
		for range pipelineDepth {
			answered <- nil
		}
		go c.sendBatches(protocol, answered, sent)
		go func() {
			defer close(answered)
			reader := bufio.NewReaderSize(socket, 16<<10)
			for batch := range sent {
				if protocol.readAnswers(reader, batch, t) != nil {
					return
				}
				answered <- batch
			}
		}()
		return c, nil
	}
}

func (c *batchConnection) sendBatches(protocol batchProtocol, answered <-chan []holdID, sent chan<- []holdID) {
	defer close(sent)
	var buffer []byte
	for batch := range answered {
		if _, isOpen := <-c.wakeup; !isOpen {
			return
		}
		c.mutex.Lock()
		batch, c.pending = c.pending, batch[:0]
		c.mutex.Unlock()
		buffer = protocol.appendBatch(buffer[:0], batch)
		sent <- batch
		if _, err := c.socket.Write(buffer); err != nil {
			return
		}
	}
}

func (c *batchConnection) submitHold(id holdID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// wakeup is empty whenever pending is.
	if c.pending = append(c.pending, id); len(c.pending) == 1 {
		c.wakeup <- struct{}{}
	}
}

// Close must follow the last submitHold.
func (c *batchConnection) Close() {
	close(c.wakeup)
	c.socket.Close()
}
