package node

import (
	"errors"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// A process that resumes from a snapshot holds requests that it may have executed since, and votes and
// leaderships that it may have given up. So it ends before it sends a message or takes a request.

// ErrMachineRestored is the failure of a process for which Options.IsMachineRestored has become true.
var ErrMachineRestored = errors.New("the virtual machine was restored from a snapshot")

// machineCheckInterval ends an idle process before a request has to.
const machineCheckInterval = time.Second

// checkMachine reports whether the process may continue.
func (o *Options) checkMachine() bool {
	if o.IsMachineRestored != nil && o.IsMachineRestored() {
		o.OnFailure(ErrMachineRestored)
		return false
	}
	return true
}

// checkedNetwork checks the machine after a message is complete, so all that it sends was decided before the snapshot.
type checkedNetwork struct {
	Network
	options *Options
}

func (c checkedNetwork) Send(to ids.NodeID, message *peerpb.Message) bool {
	return c.options.checkMachine() && c.Network.Send(to, message)
}

// NotifyPeerConnected precedes the messages of a new connection, which a resumed process must open. If that is the
// local one, its queue may hold writes that it has forwarded since. If it is the peer, its last connection may not have failed here.
func (n *Node) NotifyPeerConnected(peer ids.NodeID, isControlLane bool) {
	n.unsupportedPeers.Delete(peer)
	if n.options.checkMachine() && isControlLane {
		n.peerPositions.recordDisconnection(peer)
	}
}
