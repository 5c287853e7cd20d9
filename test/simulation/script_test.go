package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// TestScriptedSplit uses each kind of scripted fault once.
func TestScriptedSplit(t *testing.T) {
	c := NewCluster(t, Options{Seed: *firstSeed, Log: getLogWriter()})
	c.StartWorkload()
	c.RunFor(time.Second)
	leader, followers := c.FindLeader("p08#"), c.ListFollowers("p08#")

	// With one follower's log stalled and the other's messages held, nothing commits.
	releaseLog := followers[0].Stall("raftlog.")
	held := c.Network.Hold(func(p *Packet) bool { return p.To == followers[1] && p.Message.Replica != nil })
	client := c.NewClient()
	client.Gateway = leader
	increment := client.Submit(NewIncrement("p08#scripted"))
	c.RunFor(100 * time.Millisecond)
	require.Nil(t, increment.Response)
	held.Release()
	releaseLog()

	// The first machine to reach the cutover loses power before a child is durable.
	var crashed *Machine
	c.OnFailpoint(nil, "child.first-flush.before", func(m *Machine) {
		m.LosePower(false)
		crashed = m
	})
	split := c.Split("p08#", pb.Cut_CUT_LINK)
	c.WaitUntil("a machine crashes", func() bool { return crashed != nil })
	c.WaitUntil("the right child has a route", func() bool { return c.FindRoute("p08#").Shard.Id == split.RightId })
	require.Equal(t, "1", string(c.NewClient().Execute(NewGet("p08#scripted")).Records[0].Value))

	require.Equal(t, 1, c.Check().CompletedSplitCount)
}
