package fragments

import (
	"maps"
	"sync"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// maxMessageBytes leaves room for the headers of maxQueuedBytes of small entries.
	maxMessageBytes = 4 * maxQueuedBytes
	// assemblyTimeout covers a last fragment of maxQueuedBytes at 1 Mbit/s.
	assemblyTimeout = 20 * time.Second
)

// Receiver assembles one message at a time for each peer. It is safe for concurrent use, and its zero value is empty.
type Receiver struct {
	mutex      sync.Mutex
	assemblies map[ids.NodeID]*assembly
}

type assembly struct {
	transferID uint64
	// data has the capacity of the whole message.
	data  []byte
	start time.Duration
}

// AddFragment returns the message that fragment completes, or else the reply for its sender. It does not retain fragment.
func (r *Receiver) AddFragment(from ids.NodeID, fragment *peerpb.Fragment, now time.Duration) (*peerpb.Message, *peerpb.FragmentReply) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	a := r.assemblies[from]
	isKnown := a != nil && a.transferID == fragment.TransferId
	if !isKnown && fragment.Offset == 0 && fragment.TotalBytes <= maxMessageBytes {
		if r.assemblies == nil {
			r.assemblies = make(map[ids.NodeID]*assembly)
		}
		a, isKnown = &assembly{transferID: fragment.TransferId, data: make([]byte, 0, fragment.TotalBytes), start: now}, true
		r.assemblies[from] = a
	}
	reply := &peerpb.FragmentReply{TransferId: fragment.TransferId}
	reply.HasGap = !isKnown || int(fragment.Offset) > len(a.data) || int(fragment.Offset)+len(fragment.Data) > cap(a.data)
	if reply.HasGap || int(fragment.Offset) < len(a.data) {
		return nil, reply
	}
	if a.data = append(a.data, fragment.Data...); len(a.data) < cap(a.data) {
		return nil, reply
	}
	delete(r.assemblies, from)
	message := &peerpb.Message{}
	if reply.HasGap = message.UnmarshalVTUnsafe(a.data) != nil || message.Replica == nil; reply.HasGap {
		return nil, reply
	}
	return message, nil
}

// RemoveExpired frees the messages whose senders have stopped.
func (r *Receiver) RemoveExpired(now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.assemblies, func(_ ids.NodeID, a *assembly) bool { return now-a.start >= assemblyTimeout })
}
