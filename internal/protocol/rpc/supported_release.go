package rpc

import (
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// UnsupportedReleaseError refuses a node whose release is older than 7502f6a.
type UnsupportedReleaseError struct{ Address string }

func (e *UnsupportedReleaseError) Error() string {
	return fmt.Sprintf("the node at %s runs a release older than v0.4.0; "+
		"first upgrade every node to v0.4.0, or stop all nodes and start them on the new release", e.Address)
}

// GRPCStatus marks the error as a refusal that no retry changes.
func (e *UnsupportedReleaseError) GRPCStatus() *status.Status {
	return status.New(codes.FailedPrecondition, e.Error())
}

// CheckNodeRelease takes a node's description of itself. A registry's record may be outdated.
func CheckNodeRelease(node *pb.Node) error {
	if !node.GetRestoresConflictValues() {
		return &UnsupportedReleaseError{node.GetAddress()}
	}
	return nil
}

// ReceiveGreeting follows DialKV. It returns a batch without responses, which holds the
// cluster's time, or an UnsupportedReleaseError for the node at address.
//
// 729ebc2 and 7502f6a have the same handshake, so a node without a release number gets a scan that
// both reject without asking a shard. Only 7502f6a knows cursors, and it checks the cursor before the limit.
func (c *Conn) ReceiveGreeting(address string) (*pb.ResponseBatch, error) {
	batch := &pb.ResponseBatch{}
	if c.ReachedRelease != 0 {
		return batch, c.Receive(batch)
	}
	probe := &pb.Request{Id: 1, Scan: &pb.ScanRequest{Cursor: []byte{0}, Limit: 1 << 30}}
	err := c.Send(&pb.RequestBatch{Requests: []*pb.Request{probe}})
	for err == nil && len(batch.Responses) == 0 {
		batch = &pb.ResponseBatch{}
		err = c.Receive(batch)
	}
	if err != nil {
		return nil, err
	}
	if failure := batch.Responses[0].Failure; failure.GetReason() != pb.Failure_REASON_INVALID {
		return nil, fmt.Errorf("the check of the node's release failed: %s", failure.GetMessage())
	} else if !strings.HasPrefix(failure.Message, "scan cursor") {
		return nil, &UnsupportedReleaseError{address}
	}
	batch.Responses = nil
	return batch, nil
}
