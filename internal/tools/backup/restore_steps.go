package backup

import (
	"context"
	"fmt"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/keys"
)

// runRestoreStep sends step to every shard of ranges, in key order, and joins their statuses, also before an error.
func runRestoreStep(ctx context.Context, store Store, step *pb.RestoreStep, ranges keys.RangeSet) (*pb.RestoreStatus, error) {
	status := &pb.RestoreStatus{}
	for _, rest := range ranges {
		for hasRest := true; hasRest; hasRest = len(rest.Start) > 0 {
			response, err := sendRestoreStep(ctx, store, step, rest)
			if err != nil {
				return status, err
			}
			status.Fences, status.Links = append(status.Fences, response.RestoreStatus.Fences...), append(status.Links, response.RestoreStatus.Links...)
			rest.Start = response.NextStart
		}
	}
	return status, nil
}

// sendRestoreStep sends a copy of step for span. It repeats no step whose outcome is unknown, because a late clear would delete loaded records.
func sendRestoreStep(ctx context.Context, store Store, step *pb.RestoreStep, span keys.Range) (response *pb.Response, _ error) {
	err := repeatWhileOverloaded(ctx, func() (err error) {
		if err = ctx.Err(); err == nil {
			response, err = submitRequest(ctx, store, &pb.Request{RestoreStep: &pb.RestoreStep{
				Action: step.Action, Fence: step.Fence.WithRange(span), Records: step.Records,
				ReplacedRanges: step.ReplacedRanges, SourceTimeMicros: step.SourceTimeMicros, SourceVersion: step.SourceVersion, HomeVersions: step.HomeVersions,
				LastUndoneVersion: step.LastUndoneVersion, UndoneExpiryMicros: step.UndoneExpiryMicros,
			}})
		}
		return err
	})
	if response.GetOutcome() == pb.Outcome_OUTCOME_CONFLICT {
		return nil, fmt.Errorf("%w: another restore has taken over keys of %v", ErrInUse, span)
	}
	return response, err
}
