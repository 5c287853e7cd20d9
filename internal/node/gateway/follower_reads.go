package gateway

import (
	"slices"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// submitFollowerReads gives the local follower the reads among calls, and returns the other calls. Such a read
// takes the same round trips as a forward, but no work of the leader's store. One that comes back goes to the leader.
func (g *Gateway) submitFollowerReads(local *replica.Replica, route *pb.Route, calls []replica.Call) []replica.Call {
	if !local.AcceptsFollowerReads() {
		return calls
	}
	var reads []replica.Call
	calls = slices.DeleteFunc(calls, func(element replica.Call) bool {
		c := element.(*call)
		if c.hasTriedFollower || c.isSystem || c.forwarder != 0 || !replica.IsFollowerRead(c.request) {
			return false
		}
		c.hasTriedFollower, reads = true, append(reads, c)
		return true
	})
	if len(reads) > 0 {
		g.attachRoutes(route, reads)
		local.SubmitToFollower(reads)
	}
	return calls
}
