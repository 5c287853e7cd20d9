package gateway

import (
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// replyCollector sends a forward's responses in as few messages as their size allows.
type replyCollector struct {
	gateway *Gateway
	to      ids.NodeID
	id      uint64

	mu        sync.Mutex
	remaining int
	responses []*pb.Response
	size      int
}

func (c *replyCollector) Respond(response *pb.Response) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.responses, c.size = append(c.responses, response), c.size+response.SizeVT()
	if c.remaining--; c.remaining == 0 || c.size >= maxForwardBytes {
		c.gateway.Send(c.to, &peerpb.Message{ForwardReply: &peerpb.ForwardReply{Id: c.id, Responses: c.responses}})
		c.responses, c.size = nil, 0
	}
}
