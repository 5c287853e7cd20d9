package node

import (
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node/gateway"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/shard/peers"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/shard/reshard"
	"github.com/finchline/splitkv/internal/storage/catalog"
)

// replicaHost implements replica.Host.
type replicaHost struct{ *Node }

func (h replicaHost) Send(to ids.NodeID, message *peerpb.ReplicaMessage, members ...*pb.Replica) {
	h.sendWithEpoch(to, &peerpb.Message{Replica: message, MemberEpochs: h.listMemberEpochs(members)})
}

func (h replicaHost) GetQueuedBytes(to ids.NodeID) int {
	return h.options.Network.GetQueuedBytes(to) + h.fragmentSender.GetQueuedBytes(to)
}

func (h replicaHost) SendDescriptorQuery(to ids.NodeID, query *peerpb.DescriptorExchange) {
	h.sendWithEpoch(to, &peerpb.Message{DescriptorQuery: query})
}

func (h replicaHost) Fail(err error) { h.options.OnFailure(err) }

// CountStores returns the number of stores that have files open.
func (n *Node) CountStores() int {
	storeCount := n.shared.Snapshots.GetIncomingCount()
	for _, r := range n.replicas.list() {
		storeCount++
		if record := r.View().Split; reshard.IsRunning(record) {
			storeCount += len(record.ListChildIDs()) // the staging children
		}
	}
	return storeCount
}

func (h replicaHost) CheckOpenFileLimit(addedCount int) error {
	storeCount, limit := h.CountStores()+addedCount, h.options.Budget.Limits.OpenFileCount
	// The reserve is for stores that the node cannot refuse: the children of
	// splits that other nodes lead.
	reserve := limit / 10
	if err := diskio.CheckOpenFileLimit(uint64(storeCount), limit-reserve); err != nil {
		return fmt.Errorf("node %d %w", h.shared.NodeID, err)
	}
	return nil
}

func (h replicaHost) AllocateSplit(
	parent ids.ShardID, term ids.Term, childCount int, automatic bool, done func(split ids.SplitID, firstChild ids.ShardID, err error),
) {
	h.directory.AllocateSplit(parent, term, childCount, automatic, done)
}

func (h replicaHost) SendMerge(to ids.NodeID, record *pb.Split) {
	if to == h.shared.NodeID {
		h.replicas.deliverMerge(record)
	} else {
		h.sendWithEpoch(to, &peerpb.Message{Merge: record})
	}
}

func (h replicaHost) GetGeneration(key []byte) uint64 {
	return h.routes.Lookup(key).GetShard().GetGeneration()
}

func (h replicaHost) GetReplica(shard ids.ShardID) *replica.Replica { return h.replicas.get(shard) }

func (h replicaHost) RecordVerification(id uint64, verification *pb.Verification) {
	h.verifications.record(id, verification)
}

func (h replicaHost) NotifyChange(previous, next *replica.View) {
	h.routes.Update(next.Route())
	h.gateway.NotifyChange()
	if previous.IsLeader || next.IsLeader {
		h.directory.NotifyChange()
	}
}

func (n *Node) notifyChange() {
	n.gateway.NotifyChange()
	n.directory.NotifyChange()
}

// directoryHost implements directory.Host.
type directoryHost struct{ *Node }

func (h directoryHost) Send(to ids.NodeID, payload []byte) {
	h.options.Network.Send(to, &peerpb.Message{Directory: payload})
}

func (h directoryHost) ExecuteSystem(request *pb.Request, done func(*pb.Response)) {
	h.gateway.ExecuteSystem(request, gateway.ResponderFunc(done))
}

func (h directoryHost) GetSystemLeaderTerm() ids.Term {
	if r := h.replicas.get(ids.SystemShard); r != nil {
		if view := r.View(); view.IsLeader {
			return view.Term
		}
	}
	return 0
}

func (h directoryHost) ListLeaders() (statuses []*pb.ShardStatus) {
	for _, r := range h.replicas.list() {
		if status := r.LeaderStatus(); status != nil {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

func (h directoryHost) ListPeerSilences() []peers.Silence { return h.shared.Peers.ListSilences() }

func (h directoryHost) SaveState(state []byte) {
	h.shared.Catalog.Update(nil, func(batch *catalog.Batch) {
		batch.EditIdentity(func(identity *statepb.Identity) {
			identity.DirectoryState, identity.PeerEpochs = state, h.peerEpochs.encode()
		})
	})
}
