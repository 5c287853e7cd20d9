package bootstrap

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/finchline/splitkv/internal/protocol/formationpb"
)

// A founder acts on a plan as soon as it has stored it, so an Init reserves all its
// founders before it stores its plan on any. Inits that share even one founder then exclude
// each other. A reservation lasts while its Init runs, so it needs no release and no timeout.

// reserve fails with codes.Aborted while another Init has reserved this empty node.
func (s *Service) reserve(ctx context.Context, requested *formationpb.Reservation) error {
	if requested == nil {
		return nil
	}
	current := s.reservation.Load()
	isFree := current == nil || current.InitId == requested.InitId || !s.isInitRunning(ctx, current)
	// The other Init may have stored its plan before it ended, so the caller reads the record afterwards.
	if isFree && s.reservation.CompareAndSwap(current, requested) ||
		s.reservation.Load().InitId == requested.InitId || s.record.Load().ClusterId != "" {
		return nil
	}
	return status.Errorf(codes.Aborted, "another init is running on %s", s.reservation.Load().Address)
}

// isInitRunning is false only on evidence: the Init's node denies it, or no longer listens.
func (s *Service) isInitRunning(ctx context.Context, reservation *formationpb.Reservation) bool {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	description, err := identifyNode(ctx, s.options.Dial, reservation.Address)
	if err != nil {
		return status.Code(err) != codes.Unavailable
	}
	return slices.Contains(description.RunningInitIds, reservation.InitId)
}

func (s *Service) listRunningInits() (initIDs []string) {
	for id := range s.runningInits.Range {
		initIDs = append(initIDs, id.(string))
	}
	return initIDs
}
