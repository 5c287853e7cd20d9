package node

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node/watch"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/changefeed"
	"github.com/finchline/splitkv/internal/shard/replica"
)

func (n *Node) newWatchHub(clusterID string) *watch.Hub {
	return watch.NewHub(watch.Options{
		Runtime: n.shared.Runtime, Self: n.shared.NodeID, ClusterID: clusterID, Routes: n.routes, Memory: n.shared.Budget.WatchEvents,
		GetClusterTime: n.shared.Peers.ClusterTime, SendQuery: n.sendWatchQuery, QueryTimeout: 2 * replica.WatchQueryTimeout,
	})
}

// OpenWatch starts a watch. An error is a gRPC status.
func (n *Node) OpenWatch(request *pb.WatchRequest) (*watch.Watcher, error) {
	if failure := n.checkFeature(ids.FeatureWatch, "the request is a watch"); failure != nil {
		return nil, convertFeatureFailure(failure)
	}
	return n.watches.Open(request)
}

// convertFeatureFailure turns the result of checkFeature into a gRPC status.
func convertFeatureFailure(failure *pb.Failure) error {
	if failure.Reason == pb.Failure_REASON_UNAVAILABLE {
		return status.Error(codes.Unavailable, failure.Message)
	}
	return status.Error(codes.FailedPrecondition, failure.Message)
}

// NewWatchStream returns a stream for the results of OpenWatch.
func (n *Node) NewWatchStream() *watch.Stream { return n.watches.NewStream() }

func (n *Node) sendWatchQuery(to ids.NodeID, query *peerpb.WatchQuery) bool {
	switch {
	case to == n.shared.NodeID:
		n.answerWatchQuery(to, query)
	case n.fence.Load().ExcludesNode(to) || n.directory.IsNodeRemoved(to):
		n.watches.ReceiveReply(&peerpb.WatchReply{Id: query.Id, Status: peerpb.WatchReply_STATUS_ABSENT})
	default: // A cursor can name any node, and the transport keeps a peer for each.
		return n.directory.GetAddress(to) != "" && !n.shared.Peers.IsDown(to) && n.sendWithPing(to, &peerpb.Message{WatchQuery: query})
	}
	return true
}

func (n *Node) answerWatchQuery(from ids.NodeID, query *peerpb.WatchQuery) {
	done := func(reply *peerpb.WatchReply) {
		if len(reply.LockHolders) > 0 {
			n.gateway.Transactions.Sweeper.ResolveOverdue(reply.LockHolders)
		}
		if reply.Id, reply.LockHolders = query.Id, nil; from == n.shared.NodeID {
			n.watches.ReceiveReply(reply)
		} else {
			n.sendWithPing(from, &peerpb.Message{WatchReply: reply})
		}
	}
	if owner := n.routes.Lookup(query.Key); owner != nil && n.offerWatchQuery(owner.Shard.ShardID(), query, done) == peerpb.WatchReply_STATUS_SERVED {
		return
	}
	refusal := &peerpb.WatchReply{Status: peerpb.WatchReply_STATUS_ABSENT}
	for _, shard := range slices.Backward(n.shared.Catalog.Shards()) { // Descendants have higher IDs.
		switch result := n.offerWatchQuery(shard, query, done); {
		case result == peerpb.WatchReply_STATUS_SERVED:
			return
		case result != peerpb.WatchReply_STATUS_ABSENT && refusal.Status != peerpb.WatchReply_STATUS_UNAVAILABLE:
			refusal.Status = result
		}
	}
	done(refusal)
}

// offerWatchQuery returns STATUS_SERVED if the node's replica or retained log of shard will call done, and otherwise why not.
func (n *Node) offerWatchQuery(shard ids.ShardID, query *peerpb.WatchQuery, done func(*peerpb.WatchReply)) peerpb.WatchReply_Status {
	r, after, refusal := n.replicas.get(shard), ids.Index(query.AfterIndex), peerpb.WatchReply_STATUS_ABSENT
	switch record := n.shared.Catalog.Get(shard); {
	case record == nil || shard == ids.SystemShard || !record.Shard.Range().Contains(query.Key):
		return refusal
	case n.replicas.isFenced(record): // The shard that replaces it does not continue its log.
		return peerpb.WatchReply_STATUS_TRUNCATED
	case r != nil:
		hasChanges, isTruncated := r.HasChangesAfter(after)
		if hasChanges || query.IsStart() {
			r.ServeWatchQuery(query, done)
			return peerpb.WatchReply_STATUS_SERVED
		} else if isTruncated {
			refusal = peerpb.WatchReply_STATUS_TRUNCATED
		}
	case !isTombstone(record):
		refusal = peerpb.WatchReply_STATUS_UNAVAILABLE
	}
	for _, retained := range slices.Backward(n.shared.Catalog.ListRetainedLogs()) {
		if retained.Shard.ShardID() == shard && !query.IsStart() && query.AfterIndex < retained.ThroughIndex && !n.replicas.precedesLog(retained.Group, after) {
			source := changefeed.Source{
				Shard: retained.Shard, Log: n.shared.Log.Group(retained.Group),
				Since: ids.Index(retained.SinceIndex), Through: ids.Index(retained.ThroughIndex), ChildIndex: ids.Index(retained.ChildIndex),
			}
			n.shared.Runtime.Go(func() { done(source.ReadChanges(query)) })
			return peerpb.WatchReply_STATUS_SERVED
		}
	}
	return refusal
}
