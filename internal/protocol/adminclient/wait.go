package adminclient

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
	// outageTimeout is how long Poll tolerates nothing but transient errors.
	outageTimeout = time.Minute
)

// Poll calls check, at growing intervals, until it reports that it is done or
// fails. A transient error ends the wait only after a minute of them, so that
// a long operation can be followed through an election or a restart.
func Poll(ctx context.Context, check func() (done bool, err error)) error {
	lastAnswer := time.Now()
	for interval := minPollInterval; ; interval = min(interval*3/2, maxPollInterval) {
		done, err := check()
		switch {
		case err == nil && done:
			return nil
		case err == nil:
			lastAnswer = time.Now()
		case !IsTransient(err) || time.Since(lastAnswer) > outageTimeout:
			return err
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			if err != nil {
				return fmt.Errorf("%w; last error: %w", ctx.Err(), err)
			}
			return ctx.Err()
		}
	}
}

// WaitUntilServing waits until the system shard and every user shard has a
// leader that answers. It passes the current reason for waiting to report after each poll.
func (c *Client) WaitUntilServing(ctx context.Context, report func(reason string)) error {
	reason := "no node has answered"
	err := Poll(ctx, func() (bool, error) {
		cluster, err := c.GetCluster(ctx, &pb.GetClusterRequest{CheckShards: true})
		if err != nil {
			return false, err
		}
		if reason = DescribeUnavailability(cluster); reason != "" {
			report(reason)
		}
		return reason == "", nil
	})
	if err != nil {
		return fmt.Errorf("wait for the cluster to serve: %s: %w", reason, err)
	}
	return nil
}

// DescribeUnavailability says why not every shard of the cluster serves, or returns "".
func DescribeUnavailability(cluster *pb.GetClusterResponse) string {
	if cluster.SystemLeaderNodeId == 0 {
		return "the system shard has no leader"
	}
	if unavailable := cluster.UnavailableShards; len(unavailable) > 0 {
		state := "do not serve"
		if slices.ContainsFunc(unavailable, IsStateUnknown) {
			state = "are not known to serve"
		}
		return fmt.Sprintf("%d of %d shards %s (shard %d: %s)", len(unavailable), cluster.ShardCount, state,
			unavailable[0].GetRoute().GetShard().GetId(), unavailable[0].UnavailableReason)
	}
	return ""
}

// IsStateUnknown reports whether shard is listed as unavailable only for lack of a report.
func IsStateUnknown(shard *pb.ShardStatus) bool {
	return strings.HasPrefix(shard.UnavailableReason, "unknown:")
}

// WaitForSplit waits until the split has aborted, or until its children serve
// and any verification has ended. It passes each status to report.
func (c *Client) WaitForSplit(
	ctx context.Context, splitID uint64, report func(*pb.GetSplitResponse),
) (*pb.GetSplitResponse, error) {
	var response *pb.GetSplitResponse
	err := Poll(ctx, func() (done bool, err error) {
		if response, err = c.GetSplit(ctx, &pb.GetSplitRequest{SplitId: splitID}); err != nil {
			return false, err
		}
		report(response)
		if response.Split.GetState() == pb.Split_STATE_UNSPECIFIED {
			return false, status.Errorf(codes.Unavailable, "split %d has not begun", splitID)
		}
		for _, verification := range response.Verifications {
			if !verification.Finished {
				return false, nil
			}
		}
		return response.ChildrenServing || response.Split.GetState() == pb.Split_STATE_ABORTED, nil
	})
	return response, err
}
