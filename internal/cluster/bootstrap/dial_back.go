package bootstrap

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// maxDialBackInterval is short, because a node is unready from its first live peer until its next attempt.
const maxDialBackInterval = time.Second

// DialBack implements formationpb.FormationServer.
func (s *Service) DialBack(ctx context.Context, request *formationpb.DialBackRequest) (*formationpb.DialBackResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	response := &formationpb.DialBackResponse{}
	if description, err := identifyNode(ctx, s.options.Dial, request.Address); err != nil {
		response.Failure = status.Convert(err).Message()
	} else if description.Record.GetDiskId() != request.DiskId {
		response.Failure = request.Address + ": another node answers"
	}
	return response, nil
}

// CheckAddress asks random members to dial this node, until one succeeds or ctx ends. A node
// that cannot be dialed would seem healthy otherwise, because its own connections work.
// report gets each failure but the first, which may be the other member's, and finally "".
func (s *Service) CheckAddress(ctx context.Context, listMembers func() []*pb.Node, report func(failure string)) {
	hasFailed := false
	for backoff := (retryBackoff{}); backoff.wait(ctx); {
		backoff.interval = min(backoff.interval, maxDialBackInterval)
		others := slices.DeleteFunc(slices.Clone(listMembers()), func(member *pb.Node) bool {
			return ids.NodeID(member.Id) == s.options.Member.GetID()
		})
		if len(others) == 0 {
			continue
		}
		switch response, err := s.requestDialBack(ctx, others[rand.N(len(others))]); {
		case err != nil: // That says nothing about this node's address.
		case response.Failure == "":
			report("")
			return
		case hasFailed:
			report(response.Failure)
		default:
			hasFailed = true
		}
	}
}

func (s *Service) requestDialBack(ctx context.Context, member *pb.Node) (*formationpb.DialBackResponse, error) {
	record := s.record.Load()
	ctx, cancel := context.WithTimeout(rpc.WithExpectedIdentity(ctx, rpc.Identity{ClusterID: record.ClusterId}), 2*joinTimeout)
	defer cancel()
	return callNode(ctx, s.options.Dial, member.Address, formationpb.FormationClient.DialBack,
		&formationpb.DialBackRequest{Address: s.options.Self.Address, DiskId: record.DiskId})
}
