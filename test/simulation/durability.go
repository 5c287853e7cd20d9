package simulation

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/sim"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// durabilityChecker compares each vote request, vote and acknowledgement of a snapshot
// with the log that its sender would find after a power loss. So no crash has to hit the window.
type durabilityChecker struct {
	// offers holds the last offer of each transfer that has not been acknowledged.
	offers map[incomingTransfer]*peerpb.SnapshotOffer
}

// incomingTransfer includes the receiver, because the sender echoes its acknowledgement.
type incomingTransfer struct {
	receiver   *Machine
	transferID uint64
}

func (d *durabilityChecker) checkPacket(p *Packet) {
	c, message, snapshot := p.From.cluster, p.Message.Replica, p.Message.Snapshot
	acknowledged := incomingTransfer{p.From, snapshot.GetTransferId()}
	switch messageType := raftpb.MessageType(message.GetRaft().GetType()); {
	case messageType == raftpb.MsgVote || messageType == raftpb.MsgVoteResp && !message.Raft.Reject:
		term, candidate := ids.Term(message.Raft.Term), ids.ReplicaID(message.ToReplicaId)
		if messageType == raftpb.MsgVote {
			candidate = ids.ReplicaID(message.FromReplicaId)
		}
		if stored, isKnown := p.From.readHardState(message.ShardId, message.FromReplicaId); isKnown &&
			(stored.Term < term || stored.Term == term && stored.Vote != candidate) {
			c.Failf("%s sent %v in term %d of shard %d, and its log holds %+v", p.From.Name, messageType, term, message.ShardId, stored)
		}
	case snapshot.GetOffer() != nil:
		if d.offers == nil {
			d.offers = map[incomingTransfer]*peerpb.SnapshotOffer{}
		}
		d.offers[incomingTransfer{p.To, snapshot.TransferId}] = snapshot.Offer
	case snapshot.GetEnd() != nil && snapshot.End.Error == "" && d.offers[acknowledged] != nil:
		offer := d.offers[acknowledged]
		delete(d.offers, acknowledged)
		if stored, isKnown := p.From.readHardState(offer.Shard.Id, offer.ToReplicaId); isKnown && uint64(stored.Commit) < offer.Index {
			c.Failf("%s acknowledged a snapshot at index %d of shard %d, and its log holds %+v", p.From.Name, offer.Index, offer.Shard.Id, stored)
		}
	}
}

// readHardState reads a copy of the disk, outside the cluster's scheduler.
// isKnown is false if a fault has damaged the log, or if the replica has been deleted since.
func (m *Machine) readHardState(shardID, replicaID uint64) (_ raftlog.HardState, isKnown bool) {
	log, err := raftlog.Open(raftlog.Options{
		FS:        m.Disk.CloneAfterPowerLoss(rand.New(rand.NewPCG(uint64(m.cluster.Elapsed()), 0))),
		Directory: catalog.Layout(dataDirectory).Log(), Runtime: sim.NewScheduler(0).NewProcess("inspector"),
	})
	if err != nil {
		return raftlog.HardState{}, false
	}
	records, err := catalog.Load(log, ids.DevelopmentClusterVersion)
	m.cluster.requireNoError(err, "load the catalog")
	group := log.Group(ids.ShardID(shardID))
	isDeleted := records.Get(ids.ShardID(shardID)).GetReplicaId() >= replicaID && group.HardState() == raftlog.HardState{}
	return group.HardState(), !isDeleted
}
