package simulation

import (
	"cmp"
	"maps"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/node/watch"
)

// watchSilenceTimeout is how long a Watcher waits for a response before it resumes on another connection.
// It doubles while no response comes, so that a node has the time to give up a cursor.
const watchSilenceTimeout = 5 * time.Second

// Watcher is a client's watch. It resumes from its cursor whenever its node fails or stays silent.
type Watcher struct {
	// Gateway, if set, serves every connection.
	Gateway *Machine
	// ProcessingTime is the time from each response to the request for the next.
	ProcessingTime time.Duration
	// IsMultiplexed uses the node's watchCall. ProcessingTime then delays the acknowledgements.
	IsMultiplexed bool
	// MayMeetLocks allows for a transaction that replaces a record which expired under its lock.
	MayMeetLocks bool

	Events        []*pb.WatchEvent
	IsEstablished bool
	// CompleteBefore is the highest mark, and Err what ended the watch.
	CompleteBefore ids.Timestamp
	Err            error

	cluster *Cluster
	request *pb.WatchRequest
	// establishedAt is the time of the first response that said so, plus the error of a correct clock.
	establishedAt ids.Timestamp
	// marks has, for each of Events, the highest mark of an earlier response, and responseNumbers the number of its own.
	marks           []ids.Timestamp
	responseNumbers []int
	// stepCount changes with each connection and response. disconnect ends the current connection.
	stepCount    int
	disconnect   func()
	timeoutCount int
}

// NewWatcher returns a Watcher that starts with Connect.
func (c *Cluster) NewWatcher(request *pb.WatchRequest) *Watcher {
	return &Watcher{cluster: c, request: request, disconnect: func() {}}
}

// Disconnect stops the watch, and keeps its cursor.
func (w *Watcher) Disconnect() {
	w.stepCount++
	w.disconnect()
	w.disconnect = func() {}
}

// Connect starts or resumes the watch.
func (w *Watcher) Connect() {
	w.Disconnect()
	m, step := cmp.Or(w.Gateway, drawElement(w.cluster, w.cluster.Machines)), w.startSilenceTimer()
	m.Call(func(n *node.Node) {
		if w.stepCount != step {
			return
		}
		opened, err := n.OpenWatch(w.request.CloneVT())
		if w.Err = err; err != nil {
			w.Disconnect()
			return
		}
		process := m.running
		w.disconnect = func() { callProcess(process, opened.Close) }
		if w.IsMultiplexed {
			w.joinWatchCall(process, opened)
		} else {
			w.requestResponse(process, opened)
		}
	})
}

func (w *Watcher) joinWatchCall(process *incarnation, opened *watch.Watcher) {
	step := w.stepCount
	process.getWatchCall().addWatch(opened, func(update watch.Update) {
		if w.stepCount != step || process.isDead || !w.receiveResponse(update.Response, update.Err) {
			return
		}
		if step = w.startSilenceTimer(); update.Cost > 0 {
			w.cluster.After(w.ProcessingTime, func() { callProcess(process, func() { opened.Acknowledge(update.Cost) }) })
		}
	})
}

func callProcess(process *incarnation, action func()) {
	process.machine.Call(func(n *node.Node) {
		if n == process.node {
			action()
		}
	})
}

func (w *Watcher) startSilenceTimer() (step int) {
	step = w.stepCount
	w.cluster.After(watchSilenceTimeout<<w.timeoutCount+w.ProcessingTime, func() {
		if w.stepCount == step {
			w.timeoutCount++
			w.Connect()
		}
	})
	return step
}

func (w *Watcher) requestResponse(process *incarnation, opened *watch.Watcher) {
	c, step := w.cluster, w.stepCount
	opened.Next(func(encoded []byte, err error) {
		c.After(c.DrawDuration(minLinkDelay, maxLinkDelay), func() {
			if w.stepCount != step || process.isDead || !w.receiveResponse(encoded, err) {
				return
			}
			next := w.startSilenceTimer()
			c.After(w.ProcessingTime, func() {
				callProcess(process, func() {
					if w.stepCount == next {
						w.requestResponse(process, opened)
					}
				})
			})
		})
	})
}

// receiveResponse reports whether the watch continues.
func (w *Watcher) receiveResponse(encoded []byte, err error) bool {
	response := &pb.WatchResponse{}
	if w.Err = cmp.Or(err, response.UnmarshalVT(encoded)); w.Err != nil {
		w.Disconnect()
		return false
	}
	w.stepCount++
	w.timeoutCount = 0
	for _, event := range divideEvents(response.Events) {
		w.Events, w.marks, w.responseNumbers = append(w.Events, event), append(w.marks, w.CompleteBefore), append(w.responseNumbers, w.stepCount)
	}
	if response.Established && !w.IsEstablished {
		w.establishedAt = w.cluster.Now().Add(100 * time.Millisecond)
	}
	w.request.Cursor, w.IsEstablished = response.Cursor, response.Established
	w.CompleteBefore = max(w.CompleteBefore, ids.Timestamp(response.CompleteBeforeMicros))
	return true
}

// Check waits until the watch has reached the present, at which no write or expiry may be pending. It fails the test unless
// the events of each partition are its records at one log entry, if requested, and then exactly its later changes.
func (w *Watcher) Check() {
	c, now := w.cluster, w.cluster.Now()
	c.WaitUntil("the watch reaches the present", func() bool { return w.CompleteBefore > now || w.Err != nil })
	c.requireNoError(w.Err, "watch")
	w.Disconnect()
	received := map[string][]int{}
	for index, event := range w.Events {
		partition := string(keys.Partition(event.Record.Key))
		received[partition] = append(received[partition], index)
	}
	w.checkCommitOrder()
	logged := c.monitor.listChanges(keys.Range{Start: w.request.Start, End: w.request.End})
	for _, partition := range slices.Sorted(maps.Keys(logged)) {
		w.checkPartition(partition, received[partition], logged[partition])
		delete(received, partition)
	}
	if len(received) > 0 {
		c.Failf("the watch had events of partitions without changes: %v", slices.Sorted(maps.Keys(received)))
	}
}
