package client

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/protocol/nodeselect"
)

// listWatchAddresses returns none until the client has a connection, because the dispatcher does not
// wait for a silent address before it dials the next. It fails if the nodes refuse the client.
func (d *dispatcher) listWatchAddresses() (*nodeselect.Addresses, error) {
	d.mutex.Lock()
	defer d.unlock()
	if d.selector.IsConnected() {
		return new(d.selector.ListAddresses(readClock())), nil
	}
	d.selector.Reconnect(readClock())
	return nil, d.refusals.findLasting(d.selector.CountAddresses())
}

// watchFailures describes the streams of a watch that have failed since one last served it.
type watchFailures struct {
	// addresses are distinct, and the latest is last.
	addresses []string
	firstTime time.Duration
}

func (f *watchFailures) recordFailure(address string, now time.Duration) {
	if len(f.addresses) == 0 {
		f.firstTime = now
	}
	f.addresses = append(slices.DeleteFunc(f.addresses, func(other string) bool { return other == address }), address)
}

// listCandidates prefers connected nodes, because each address that no longer exists costs a dial's timeout.
// They may all be cut off from the shard, so once the failures last, every other stream goes elsewhere.
func (f *watchFailures) listCandidates(known *nodeselect.Addresses, now time.Duration) []string {
	groups := [][]string{known.Connected}
	isLasting := len(f.addresses) > 0 && now-f.firstTime >= minWatchSilence
	if len(known.Connected) == 0 || isLasting && slices.Contains(known.Connected, f.addresses[len(f.addresses)-1]) {
		if len(known.Current)+len(known.Others) > 0 {
			groups = [][]string{known.Current, known.Others}
		}
	}
	for _, group := range groups {
		if untried := slices.DeleteFunc(slices.Clone(group), func(address string) bool { return slices.Contains(f.addresses, address) }); len(untried) > 0 {
			return untried
		}
	}
	failed := slices.Concat(groups...)
	return []string{f.addresses[slices.IndexFunc(f.addresses, func(address string) bool { return slices.Contains(failed, address) })]}
}
