package nodeselect

import (
	"cmp"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// For bulkDuration after a read has returned minBulkResponseBytes, reads
// use a second connection to their node, so that no write waits behind them.
// The few clients that may dial leaders do so from minDirectBulkResponseBytes on, and also for large writes.
const (
	minBulkResponseBytes       = 128 << 10
	minDirectBulkResponseBytes = 16 << 10
	bulkDuration               = time.Minute
)

// getPrimary returns the node whose bulk connection n is, or n.
func (n *Node) getPrimary() *Node { return cmp.Or(n.primary, n) }

func (s *Selector) recordResponseSize(response *pb.Response, now time.Duration) {
	byteCount := 0
	for _, record := range response.Records {
		byteCount += len(record.Key) + len(record.Value)
	}
	if byteCount >= bytesPerRequest {
		s.grant.countRequests(byteCount/bytesPerRequest, now)
	}
	if byteCount >= minBulkResponseBytes || byteCount >= minDirectBulkResponseBytes && s.isBusy() {
		s.bulkEndTime = now + bulkDuration
	}
}

// isBusy reports whether the client has been among the busiest for minBulkResponseBytes.
func (s *Selector) isBusy() bool { return s.grant.grantedCount >= minBulkResponseBytes/bytesPerRequest }

func (s *Selector) isBulk(call *Call, now time.Duration) bool {
	if call.RequestBytes > MaxCheapRepeatBytes && s.isBusy() {
		return true
	}
	return now < s.bulkEndTime && !call.Request.IsWrite() && call.Request.GetRoutes == nil
}

// chooseConnection returns node, or its bulk connection. No call waits for the dial of that.
func (s *Selector) chooseConnection(call *Call, node *Node, now time.Duration) *Node {
	if !node.IsReady() || !s.isBulk(call, now) {
		return node
	}
	if node.bulk == nil {
		node.bulk = &Node{Address: node.Address, Index: s.nodeCount, primary: node}
		s.nodeCount++
	}
	if node.bulk.IsReady() {
		return node.bulk
	}
	if node.bulk.canDial(now) {
		s.dials.planDial(node.bulk, now)
	}
	return node
}
