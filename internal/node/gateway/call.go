package gateway

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/shard/replica"
)

// origin is what the calls of one batch have in common.
type origin struct {
	gateway   *Gateway
	responder Responder
	arrival   time.Duration
	isSystem  bool
	// isRemote is set if another node forwarded the batch.
	isRemote bool
}

// call implements replica.Call.
type call struct {
	*origin
	request *pb.Request
	// routes go out with the response.
	routes []*pb.Route
	// rejectionCount is how often another node has sent the call back.
	rejectionCount int
}

func (c *call) Request() *pb.Request { return c.request }

func (c *call) Respond(response *pb.Response) {
	response.Id, response.Routes = c.request.Id, c.routes
	c.responder.Respond(response)
}

func (c *call) Reroute() { c.gateway.waiting.add([]replica.Call{c}, true) }

// fail ends a call that no leader answered, with the best known routes.
func (c *call) fail(outcome pb.Outcome, failure *pb.Failure) {
	if route := c.findRoute(); route != nil && c.request.Generation != 0 {
		c.routes = c.gateway.listRoutes(route)
	}
	c.Respond(&pb.Response{Outcome: outcome, Failure: failure})
}

func (c *call) findRoute() *pb.Route {
	if c.isSystem {
		return c.gateway.Routes.Get(ids.SystemShard)
	}
	return c.gateway.Routes.Lookup(c.request.FirstKey())
}
