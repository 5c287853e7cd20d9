package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/tools/bench/checker"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

const (
	// splitPollInterval is the resolution of a split's duration.
	splitPollInterval  = 20 * time.Millisecond
	splitRetryInterval = 200 * time.Millisecond
	// splitBeginTimeout is how long a shard may keep refusing to split.
	splitBeginTimeout = 30 * time.Second
	// settleDuration of load follows each split and each fault.
	settleDuration = 2 * time.Second
)

// The values of Result.SplitState and SplitResult.State.
const (
	SplitNone      = "none"
	SplitCompleted = "completed"
	SplitAborted   = "aborted"
	SplitRefused   = "refused"
	SplitTimedOut  = "timed_out"
)

// splitBeforeSurge divides sale by the load of the base rate. The result does not list this split.
func (r *run) splitBeforeSurge(ctx context.Context, sale *workload.Sale) error {
	if err := sleepFor(ctx, r.options.SurgeAt/2-r.getTime()); err != nil {
		return err
	}
	split := &SplitResult{start: r.getTime(), State: SplitRefused}
	route, err := r.beginSplit(ctx, sale, split, r.options.InitialPartCount)
	if route != nil {
		err = r.followSplit(ctx, split)
	}
	if err == nil && split.State != SplitCompleted {
		return fmt.Errorf("the split for --initial-parts has the state %s: %s", split.State, split.Reason)
	}
	return err
}

// runSplits splits the busiest shard of sale, once for each fault and at least once.
func (r *run) runSplits(ctx context.Context, sale *workload.Sale, faults []string) error {
	if err := sleepFor(ctx, r.options.SplitAt-r.getTime()); err != nil {
		return err
	}
	for round := range max(1, len(faults)) {
		split := &SplitResult{start: r.getTime(), State: SplitRefused}
		route, err := r.beginSplit(ctx, sale, split, r.options.PartCount)
		if err != nil {
			return err
		}
		var injected *injection
		if route != nil {
			group, ctx := errgroup.WithContext(ctx)
			group.Go(func() error { return r.followSplit(ctx, split) })
			if round < len(faults) {
				group.Go(func() (err error) {
					injected, err = r.runFault(ctx, faults[round], route)
					return err
				})
			}
			if err := group.Wait(); err != nil {
				return err
			}
		}
		r.mutex.Lock()
		r.splits = append(r.splits, split)
		if injected != nil {
			injected.wasInsideSplit = injected.startTime.UnixMicro() < split.endTimeMicros
			r.injections = append(r.injections, injected)
		}
		r.mutex.Unlock()
		if err := r.moveChildren(ctx, split); err != nil {
			return err
		}
		if err := sleepFor(ctx, settleDuration); err != nil {
			return err
		}
	}
	return nil
}

// beginSplit starts a split of the sale's busiest shard, or adopts one that is
// running, and returns the parent's route. That is nil if the shard refused.
func (r *run) beginSplit(ctx context.Context, sale *workload.Sale, split *SplitResult, partCount uint32) (*pb.Route, error) {
	needsKey := false
	for deadline := split.start + splitBeginTimeout; r.getTime() < deadline; {
		shard, err := r.cluster.findBusiestShard(ctx, sale.GetRange())
		begun := shard.GetSplit()
		if isRunning := begun.GetState() == pb.Split_STATE_RUNNING; isRunning && r.options.Verify && !begun.Verify {
			err = status.Errorf(codes.Unavailable, "shard %d is in split %d, which does not verify", begun.ParentId, begun.Id)
		} else if err == nil && !isRunning {
			request := &pb.SplitShardRequest{
				ShardId: shard.Route.Shard.Id, Cut: r.options.Cut, Verify: r.options.Verify,
				CopyBytesPerSecond: uint64(r.options.CopyBytesPerSecond),
			}
			if needsKey {
				request.Key = sale.FindMiddleKey(shard.Route.Shard.Range())
			} else {
				request.PartCount = partCount
			}
			var response *pb.SplitShardResponse
			response, err = r.cluster.admin.SplitShard(ctx, request)
			begun = response.GetSplit()
		}
		switch code := status.Code(err); {
		case err == nil:
			split.ID, split.ParentID, split.Key, split.IsAutomatic = begun.Id, begun.ParentId, string(begun.Key), begun.Automatic
			split.ParentDiskBytes, split.ChildCount = shard.Load.GetDiskBytes(), len(begun.ListChildIDs())
			split.childIDs = begun.ListChildIDs()
			r.options.reportEvent("Split %d of shard %d into %d children began at key %q", begun.Id, begun.ParentId, split.ChildCount, begun.Key)
			return shard.Route, nil
		case code == codes.FailedPrecondition && !needsKey:
			// With one hot partition no key divides the load, so divide the data.
			needsKey, split.Reason = true, status.Convert(err).Message()
		case code == codes.FailedPrecondition, code == codes.NotFound, code == codes.Aborted, adminclient.IsTransient(err):
			split.Reason = status.Convert(err).Message()
			if err := sleepFor(ctx, splitRetryInterval); err != nil {
				return nil, err
			}
		default:
			return nil, fmt.Errorf("begin a split: %w", err)
		}
	}
	r.options.reportEvent("The shard refused to split: %s", split.Reason)
	return nil, nil
}

// followSplit waits until the split has aborted or both children serve.
func (r *run) followSplit(ctx context.Context, split *SplitResult) error {
	defer r.runningSplit.Store(nil)
	for split.State = SplitTimedOut; split.State == SplitTimedOut && r.getTime() < split.start+r.options.SplitTimeout; {
		if err := sleepFor(ctx, splitPollInterval); err != nil {
			return err
		}
		pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
		response, err := r.cluster.admin.GetSplit(pollContext, &pb.GetSplitRequest{SplitId: split.ID})
		cancel()
		split.end = r.getTime()
		switch {
		case adminclient.IsTransient(err):
			continue
		case err != nil:
			return fmt.Errorf("follow split %d: %w", split.ID, err)
		case response.Split.State == pb.Split_STATE_ABORTED:
			split.State, split.Reason = SplitAborted, response.Split.AbortReason
		case response.ChildrenServing:
			split.State = SplitCompleted
		}
		split.endTimeMicros = response.Split.EndTimeMicros
		r.runningSplit.Store(response)
	}
	r.options.reportEvent("Split %d %s after %v", split.ID, split.State, (split.end - split.start).Round(time.Millisecond))
	return nil
}

// checkVerifications waits for each replica's comparison of parent and children.
func (r *run) checkVerifications(ctx context.Context, split *SplitResult) error {
	response, err := r.cluster.admin.WaitForSplit(ctx, split.ID, func(*pb.GetSplitResponse) {})
	if err != nil {
		return fmt.Errorf("verify split %d: %w", split.ID, err)
	}
	for _, verification := range response.Verifications {
		switch {
		case verification.Error == "":
			split.VerifiedReplicaCount++
		case verification.Index == 0:
			split.unverifiedReplicaCount++
			r.options.reportEvent("Node ID %d could not verify split %d: %s", verification.NodeId, split.ID, verification.Error)
		default:
			detail := fmt.Sprintf("split %d on node ID %d: %s", split.ID, verification.NodeId, verification.Error)
			r.onSales.report.Add([]byte(split.Key), &checker.Violation{Kind: checker.SplitMismatch, Detail: detail})
		}
	}
	return nil
}

// CheckVerified returns an error unless some split was verified, and each completed one on every replica.
func (r *Result) CheckVerified() error {
	err := errors.New("no split completed, so nothing was verified")
	for _, split := range r.Splits {
		if split.State != SplitCompleted {
			continue
		}
		if split.VerifiedReplicaCount == 0 || split.unverifiedReplicaCount > 0 {
			return fmt.Errorf("split %d was verified on only %d of its replicas", split.ID, split.VerifiedReplicaCount)
		}
		err = nil
	}
	return err
}
