package gateway

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
)

// overloadedFlow is a flow whose queue refuses requests with a timeout of up to maxTimeout as an overload.
type overloadedFlow struct {
	*flow
	maxTimeout time.Duration
}

// publishOverloadsLocked updates what ShedWrite reads.
func (f *forwarder) publishOverloadsLocked(now time.Duration) {
	var overloads []overloadedFlow
	for _, queued := range f.flows.queued {
		if shedCount := int(queued.shedCount.Swap(0)); shedCount > 0 {
			queued.offeredCount += shedCount
			// Only a queue extends an overload. A distant client's writes are always stale, and their refusals would never let it end.
			if queued.hasShedQueued.Swap(false) || queued.lacksCredit() {
				queued.queue.RecordRefusal(now)
			}
			f.gateway.Rejections.Add(int64(shedCount))
		}
		queued.recordBacklog()
		if maxTimeout := queued.queue.GetRefusedTimeout(now); maxTimeout > 0 {
			overloads = append(overloads, overloadedFlow{queued, maxTimeout})
		}
	}
	f.overloads.Store(&overloads)
}

// ShedWrite returns why write is refused undecoded, or nil. An overloaded flow refuses what it does not need to fill its
// window, and any write that has waited in its socket: draining that backlog leaves time to those which are served.
// A write with a stale generation is not refused, because its response must carry routes.
func (g *Gateway) ShedWrite(write admission.EncodedWrite) *pb.Failure {
	shard := g.Routes.Lookup(write.Key).GetShard()
	if write.Generation != 0 && write.Generation != shard.GetGeneration() {
		return nil
	}
	for _, overload := range *g.forwarder.overloads.Load() {
		if overload.shard == ids.ShardID(shard.GetId()) && overload.class == write.GetClass() && write.GetTimeout() <= overload.maxTimeout &&
			(write.IsStale() || overload.hasFullQueue.Load()) && !g.hasUnavailableLeader(overload.shard) {
			if (write.IsLate || overload.hasFullQueue.Load()) && !overload.hasShedQueued.Load() {
				overload.hasShedQueued.Store(true)
			}
			overload.shedCount.Add(1)
			g.forwarder.retention.arrivedBytes.Add(int64(write.Size)) // An admitted call retains its whole frame.
			return admission.OverloadedFailure
		}
	}
	return nil
}

// CountWithheld adds writes that wait outside the gateway to the demand that the next forward
// reports to the leader of key. count is negative for those that no longer wait.
func (g *Gateway) CountWithheld(key []byte, count int) {
	route := g.Routes.Lookup(key)
	g.forwarder.mu.Lock()
	defer g.forwarder.mu.Unlock()
	g.forwarder.flows.getFlow(flowKey{ids.NodeID(route.GetLeaderNodeId()), route.GetShard().ShardID(), admission.SmallWrites}).offeredCount += count
}
