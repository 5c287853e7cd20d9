package admin

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	// verificationStartTimeout is how long a replica may take to reach the entry that starts a verification.
	verificationStartTimeout = 30 * time.Second
	nodeCallTimeout          = 2 * time.Second
	// checksumIDFlag keeps checksum IDs apart from split IDs, with which they share a name space.
	checksumIDFlag = 1 << 63
)

// VerifyShard implements pb.AdminServer.
func (s *Service) VerifyShard(ctx context.Context, request *pb.VerifyShardRequest) (*pb.VerifyShardResponse, error) {
	shard, err := s.getStatus(ctx, ids.ShardID(request.ShardId))
	if err != nil {
		return nil, err
	}
	checksumID := rand.Uint64() | checksumIDFlag
	if _, err := s.execute(ctx, &peerpb.Command{ShardId: request.ShardId,
		Action: &peerpb.Command_ChecksumId{ChecksumId: checksumID}}); err != nil {
		return nil, err
	}
	var nodeIDs []uint64
	for _, replica := range shard.Route.Shard.Replicas {
		if replica.IsVoter() {
			nodeIDs = append(nodeIDs, replica.NodeId)
		}
	}
	response, start := &pb.VerifyShardResponse{}, time.Now()
	err = adminclient.Poll(ctx, func() (bool, error) {
		response.Verifications = s.collectVerifications(ctx, checksumID, nodeIDs, time.Since(start))
		return !slices.ContainsFunc(response.Verifications, func(v *pb.Verification) bool { return !v.Finished }), nil
	})
	return response, status.FromContextError(err).Err()
}

// collectVerifications asks each node for its state of a verification that was ordered age ago.
func (s *Service) collectVerifications(ctx context.Context, id uint64, nodeIDs []uint64, age time.Duration) []*pb.Verification {
	verifications := make([]*pb.Verification, len(nodeIDs))
	var group sync.WaitGroup
	for index, nodeID := range nodeIDs {
		group.Go(func() {
			verification, err := s.fetchVerification(ctx, id, ids.NodeID(nodeID))
			switch {
			case err != nil:
				verification = &pb.Verification{Finished: true, Error: status.Convert(err).Message()}
			case verification == nil && age > verificationStartTimeout:
				verification = &pb.Verification{
					Finished: true, Error: "the node has no result: it lags, restarted or received a snapshot",
				}
			case verification == nil:
				verification = &pb.Verification{}
			}
			verification.NodeId = nodeID
			verifications[index] = verification
		})
	}
	group.Wait()
	return verifications
}

func (s *Service) fetchVerification(ctx context.Context, id uint64, nodeID ids.NodeID) (*pb.Verification, error) {
	started := s.node.Load()
	_, selfID := started.Identity()
	if nodeID == selfID {
		return started.GetVerification(id).CloneVT(), nil
	}
	response, err := callNode(ctx, s, nodeID, func(ctx context.Context, remote pb.AdminClient) (*pb.GetNodeResponse, error) {
		return remote.GetNode(ctx, &pb.GetNodeRequest{VerificationId: id})
	})
	return response.GetVerification(), err
}
