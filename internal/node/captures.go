package node

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/capture"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// captureTimeout is how long a node starts attempts to capture the cluster.
const captureTimeout = time.Minute

// captureService is the node's part in consistent backups.
type captureService struct {
	coordinator *capture.Coordinator
	participant *capture.Participant
	archive     *capture.Archive
}

func (n *Node) startCaptureService() (err error) {
	shared := n.shared
	n.captures.archive, err = capture.OpenArchive(capture.ArchiveOptions{
		Runtime: shared.Runtime, Logger: shared.Logger, FS: shared.FS, Directory: shared.Layout.Captures(), Engine: shared.Engine,
		IsDiskLow: n.IsDiskLow,
	})
	n.captures.participant = capture.NewParticipant(shared.Runtime, n.replicas.get, n.captures.archive, n.sendCaptureMessage)
	n.captures.coordinator = capture.NewCoordinator(shared.Runtime, shared.Logger, n.routes, n.sendCaptureMessage)
	return err
}

func (n *Node) sendCaptureMessage(to ids.NodeID, message *peerpb.CaptureMessage) {
	if to == n.shared.NodeID {
		n.receiveCaptureMessage(to, message)
	} else if !n.directory.RelayCapture(to, message) {
		n.options.Network.Send(to, &peerpb.Message{Capture: message})
	}
}

func (h directoryHost) ReceiveCapture(from ids.NodeID, message *peerpb.CaptureMessage) {
	h.receiveCaptureMessage(from, message)
}

func (n *Node) receiveCaptureMessage(from ids.NodeID, message *peerpb.CaptureMessage) {
	switch {
	case message.IsReply:
		n.captures.coordinator.ReceiveReply(from, message)
	case message.Step == peerpb.CaptureMessage_STEP_SURVEY:
		reply := capture.NewReply(message)
		for _, status := range (directoryHost{n}).ListLeaders() {
			load := &pb.ShardLoad{WritesPerSecond: status.Load.GetWritesPerSecond()}
			reply.Shards = append(reply.Shards, &pb.ShardStatus{Route: status.Route, Load: load})
		}
		n.sendCaptureMessage(from, reply)
	default:
		n.captures.participant.ReceiveRequest(from, message)
	}
}

// CaptureCluster makes the leaders of all user shards keep states that existed together.
// After cancel, no further attempt starts.
func (n *Node) CaptureCluster(done func(*pb.CaptureClusterResponse, error)) (cancel func()) {
	return n.captures.coordinator.CaptureCluster(captureTimeout, done)
}

// Captures returns the captured shards that the node keeps.
func (n *Node) Captures() *capture.Archive { return n.captures.archive }

// IsDiskLow reports whether the node needs the space of the files that backups pin.
func (n *Node) IsDiskLow() bool { return n.diskFreeBytes.Load() < 2*n.shared.Config.DiskReserveBytes }
