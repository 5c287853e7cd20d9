package simulation

import (
	"slices"

	"github.com/finchline/splitkv/internal/node/watch"
)

// watchCall is the one call of WatchMany to a process, which all multiplexed Watchers share.
type watchCall struct {
	process *incarnation
	stream  *watch.Stream
	// receivers is indexed by watch ID.
	receivers []func(watch.Update)
}

// getWatchCall runs on a task of the process.
func (p *incarnation) getWatchCall() *watchCall {
	if p.watchCall == nil {
		p.watchCall = &watchCall{process: p, stream: p.node.NewWatchStream()}
		p.watchCall.requestBatch()
	}
	return p.watchCall
}

func (call *watchCall) addWatch(opened *watch.Watcher, receive func(watch.Update)) {
	call.stream.Add(opened, uint64(len(call.receivers)))
	call.receivers = append(call.receivers, receive)
}

func (call *watchCall) requestBatch() {
	c := call.process.machine.cluster
	call.stream.Next(func(updates []watch.Update) {
		updates = slices.Clone(updates)
		c.After(c.DrawDuration(minLinkDelay, maxLinkDelay), func() {
			var lastResponse []byte
			for _, update := range updates {
				if len(update.Response) == 0 {
					update.Response = lastResponse
				}
				lastResponse = update.Response
				call.receivers[update.WatchID](update)
			}
			callProcess(call.process, call.requestBatch)
		})
	})
}
