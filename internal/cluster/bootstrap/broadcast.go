package bootstrap

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/finchline/splitkv/internal/protocol/formationpb"
)

const (
	// startTimeout is how long Init waits for a founder to listen.
	startTimeout = 10 * time.Second
	// fanOut bounds the nodes that one Broadcast calls.
	fanOut = 16
)

// Broadcast implements formationpb.FormationServer. It divides the addresses into
// at most fanOut parts, and hands each part of several addresses to the first of
// them. It makes every call, even after one has failed.
func (s *Service) Broadcast(ctx context.Context, request *formationpb.BroadcastRequest) (*formationpb.BroadcastResponse, error) {
	parts := slices.Collect(slices.Chunk(request.Addresses, 1+(len(request.Addresses)-1)/fanOut))
	responses := make([]*formationpb.BroadcastResponse, len(parts))
	var group errgroup.Group
	for index, part := range parts {
		group.Go(func() (err error) {
			responses[index], err = s.callPart(ctx, part, request)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return mergeResponses(responses), nil
}

func (s *Service) callPart(
	ctx context.Context, addresses []string, request *formationpb.BroadcastRequest,
) (*formationpb.BroadcastResponse, error) {
	if len(addresses) == 1 {
		return s.runStep(ctx, addresses[0], request)
	}
	if request.GetDescribe() != nil {
		if _, err := s.waitForDescription(ctx, addresses[0], nil); err != nil {
			return nil, err
		}
	}
	return callNode(ctx, s.options.Dial, addresses[0], formationpb.FormationClient.Broadcast,
		&formationpb.BroadcastRequest{Addresses: addresses, Step: request.Step})
}

// runStep runs the step of request on the node at address.
func (s *Service) runStep(
	ctx context.Context, address string, request *formationpb.BroadcastRequest,
) (*formationpb.BroadcastResponse, error) {
	switch step := request.Step.(type) {
	case *formationpb.BroadcastRequest_Found:
		response, err := callNode(ctx, s.options.Dial, address, formationpb.FormationClient.Found, step.Found)
		if response.GetIsOtherDisk() {
			s.options.Logger.Warn("founder has a new disk and must join under a new ID", "address", address)
		}
		return nil, err
	case *formationpb.BroadcastRequest_Complete:
		_, err := callNode(ctx, s.options.Dial, address, formationpb.FormationClient.Complete, step.Complete)
		return nil, err
	default:
		description, err := s.waitForDescription(ctx, address, request.GetDescribe().GetReservation())
		return &formationpb.BroadcastResponse{Descriptions: []*formationpb.Description{description}}, err
	}
}

func (s *Service) waitForDescription(
	ctx context.Context, address string, reservation *formationpb.Reservation,
) (*formationpb.Description, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return callNode(ctx, s.options.Dial, address, formationpb.FormationClient.Describe,
		&formationpb.DescribeRequest{Reservation: reservation}, grpc.WaitForReady(true))
}

// mergeResponses keeps one copy of each Founding, which every founder may hold.
func mergeResponses(responses []*formationpb.BroadcastResponse) *formationpb.BroadcastResponse {
	merged, hasFounding := &formationpb.BroadcastResponse{}, map[string]bool{}
	for _, response := range responses {
		for _, description := range response.GetDescriptions() {
			if founding := description.Record.GetFounding(); founding != nil {
				if hasFounding[founding.ClusterId] {
					description.Record.Founding = nil
				}
				hasFounding[founding.ClusterId] = true
			}
			merged.Descriptions = append(merged.Descriptions, description)
		}
	}
	return merged
}
