package simulation

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

const (
	splitKey           = "p08#"
	promisedWritePause = 2 * time.Second
	// maxWritePause leaves half a second of promisedWritePause to real machines.
	maxWritePause = 1500 * time.Millisecond
)

// splitRun is a split under load. Its seed is fixed, so a run that crashes at
// a point is identical, up to there, to the clean run that discovered the point.
type splitRun struct {
	cut      pb.Cut
	isLeader bool
	// isRepeated makes four children, and splits one again before any has flushed.
	isRepeated bool
}

// run calls onFailpoint at each failpoint of the chosen replica during the split.
func (r splitRun) run(t *testing.T, onFailpoint func(m *Machine, failpoint string)) *Cluster {
	c := NewCluster(t, Options{Seed: *firstSeed, Log: getLogWriter(), Configure: func(options *node.Options) {
		options.Storage.TableBytes = 2 << 10
	}})
	c.StartWorkload()
	c.RunFor(time.Second)
	target := c.FindLeader(splitKey)
	if !r.isLeader {
		target = c.ListFollowers(splitKey)[0]
	}
	cancel := c.OnEachFailpoint(target, "", func(m *Machine, failpoint string) {
		if !strings.HasPrefix(failpoint, syncPointPrefix) {
			onFailpoint(m, failpoint)
		}
	})
	command := c.NewSplitCommand(splitKey, r.cut)
	var releases []func()
	if r.isRepeated {
		command = c.newPartsCommand(4, r.cut)
		for _, m := range c.Machines {
			releases = append(releases, m.Stall("child.first-flush.before"))
		}
	}
	command.GetSplit().CopyBytesPerSecond = 16 << 10
	// A slow cut on the other replicas lets this one record and replay runs.
	for _, m := range c.Machines {
		if m != target {
			c.After(time.Second, m.Stall("staging.manifest."))
		}
	}
	c.sendUntilCutover(command)
	if r.isRepeated {
		c.sendUntilCutover(c.NewSplitCommand(splitKey, pb.Cut_CUT_LINK))
	}
	for _, release := range releases {
		release()
	}
	c.RunFor(promisedWritePause + time.Second)
	cancel()
	return c
}

func (c *Cluster) sendUntilCutover(command *peerpb.Command) {
	c.waitForSuccess("the split completes", func() error {
		// A crash may lose the command. A repetition is refused.
		c.drawRunningMachine().SendCommand(command, func(*peerpb.CommandResult) {})
		if c.FindRoute(splitKey).Shard.Id == command.ShardId {
			return errors.New("the parent still owns the key")
		}
		return nil
	})
}

// TestCrashAtEachStepOfSplit cuts one machine's power on each side of every
// durable step, at the step's first and last occurrence.
func TestCrashAtEachStepOfSplit(t *testing.T) {
	t.Parallel()
	for _, cut := range []pb.Cut{pb.Cut_CUT_LINK, pb.Cut_CUT_COPY} {
		for _, isLeader := range []bool{true, false} {
			splitRun{cut: cut, isLeader: isLeader}.crashAtEachStep(t)
		}
	}
}

func TestCrashAtEachStepOfRepeatedSplit(t *testing.T) {
	t.Parallel()
	splitRun{cut: pb.Cut_CUT_LINK, isLeader: true, isRepeated: true}.crashAtEachStep(t)
	splitRun{cut: pb.Cut_CUT_COPY, isRepeated: true}.crashAtEachStep(t)
}

func (r splitRun) crashAtEachStep(t *testing.T) {
	var failpoints []string
	counts := map[string]int{}
	r.run(t, func(_ *Machine, failpoint string) {
		if counts[failpoint]++; counts[failpoint] == 1 {
			failpoints = append(failpoints, failpoint)
		}
	})
	require.Subset(t, failpoints, []string{"checkpoint.before", "run.link.after", "child.first-flush.after"})
	for _, failpoint := range failpoints {
		name := fmt.Sprintf("%v/leader=%t/%s", r.cut, r.isLeader, failpoint)
		runParallel(t, name, func(t *testing.T) { r.crashAt(t, failpoint, 1) })
		if last := counts[failpoint]; last > 1 {
			runParallel(t, name+"/last", func(t *testing.T) { r.crashAt(t, failpoint, last) })
		}
	}
}

func (r splitRun) crashAt(t *testing.T, target string, occurrence int) {
	c := r.run(t, func(m *Machine, failpoint string) {
		if failpoint != target {
			return
		}
		if occurrence--; occurrence == 0 {
			m.LosePower(false)
			m.cluster.After(promisedWritePause+time.Second, m.Start)
		}
	})
	require.LessOrEqual(t, occurrence, 0, "the failpoint was not reached")
	c.RunFor(promisedWritePause)
	pause, slowest := c.History.MeasureWritePause()
	t.Logf("longest write: %v", pause)
	require.LessOrEqual(t, pause, maxWritePause, "slowest write: %v", slowest)
	splitCount := 1
	if r.isRepeated {
		splitCount++
	}
	require.Equal(t, splitCount, c.Check().CompletedSplitCount)
}
