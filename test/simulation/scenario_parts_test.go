package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// makeSplitKeys returns the keys of childCount children, which spread over the workload's partitions.
func makeSplitKeys(childCount int) (splitKeys [][]byte) {
	for child := 1; child < childCount; child++ {
		partition := formatPartition(child * partitionCount / childCount)
		splitKeys = append(splitKeys, fmt.Appendf(nil, "%s!%02d", strings.TrimSuffix(partition, "#"), child))
	}
	return splitKeys
}

func (c *Cluster) newPartsCommand(childCount int, cut pb.Cut) *peerpb.Command {
	command := c.NewSplitCommand(splitKey, cut)
	command.GetSplit().SetKeys(makeSplitKeys(childCount))
	return command
}

func (s *scenario) beginSplitInto(childCount int, cut pb.Cut) *pb.Split {
	result, err := s.ExecuteCommand(s.newPartsCommand(childCount, cut))
	s.NoError(err)
	s.Len(result.Split.Split.ListChildIDs(), childCount)
	return result.Split.Split
}

func TestSplitIntoMostChildrenHasOneCutover(t *testing.T) {
	runScenarios(t, eachCut, func(s *scenario, cut pb.Cut) {
		s.StartWorkload()
		s.RunFor(time.Second)
		split := s.beginSplitInto(pb.MaxSplitChildren, cut)
		s.waitForChildren(split)
		for _, m := range s.Machines {
			s.requireVerified(m, split)
			s.Equal(1, s.failpointCounts[m]["cutover.record.before"])
		}
		s.RunFor(500 * time.Millisecond)
		s.requireWritePause(500 * time.Millisecond)
	})
}

func TestOnlyASenderThatMissedTheSplitGetsEverySibling(t *testing.T) {
	runScenario(t, func(s *scenario) {
		split := s.beginSplitInto(8, pb.Cut_CUT_LINK)
		s.waitForChildren(split)
		for generation, expectedCount := range []int{8, 1} {
			request := NewGet(leftKey)
			request.Generation = split.ParentGeneration + uint64(generation)
			s.Len(s.executeOnce(s.ListFollowers(leftKey)[0], request).Routes, expectedCount)
		}
	})
}

func TestSplitKeepsReleasedRecordBelowVersion2(t *testing.T) {
	runScenario(t, func(s *scenario) {
		_, err := s.ExecuteCommand(s.newPartsCommand(3, pb.Cut_CUT_LINK))
		s.ErrorContains(err, "needs cluster version 2")
		split := s.completeSplit()
		s.Empty(split.Parents)
		s.Empty(split.Children)
	}, func(o *Options) { o.InitialVersion = ids.ClusterVersion1 })
}
