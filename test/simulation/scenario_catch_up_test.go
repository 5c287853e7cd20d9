package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node"
)

// A real link drops what exceeds its queue, and the node would then never catch up.
func TestManyLaggingShardsShareOneShortQueue(t *testing.T) {
	t.Parallel()
	const writesPerShard, valueBytes, bytesPerSecond = 12, 256 << 10, 20 << 20
	var splitKeys [][]byte
	for index := range 8 {
		splitKeys = append(splitKeys, []byte(formatPartition(index)))
	}
	c := NewCluster(t, Options{
		Seed: *firstSeed, SplitKeys: splitKeys, HasUniformDisks: true, Log: getLogWriter(),
		Configure: func(options *node.Options) {
			options.Config.LogRetainBytes, options.Log.SegmentBytes, options.Storage.TableBytes = 1<<30, 4<<20, 4<<20
		},
	})
	lagging, client := c.Machines[2], c.NewClient()
	lagging.Kill()
	for _, prefix := range splitKeys {
		for index := range writesPerShard {
			put := NewPut(fmt.Sprint(string(prefix), index), string(make([]byte, valueBytes)))
			require.Equal(t, pb.Outcome_OUTCOME_APPLIED, client.Execute(put).Outcome)
		}
	}
	for _, m := range c.Machines {
		c.Network.Congest(m, lagging, Congestion{BytesPerSecond: bytesPerSecond})
	}
	var sentBytes, maxQueuedBytes int
	c.Network.Drop(func(p *Packet) bool {
		if p.To == lagging && len(p.Message.Replica.GetRaft().GetEntries()) > 0 {
			sentBytes, maxQueuedBytes = sentBytes+len(p.data), max(maxQueuedBytes, p.From.running.GetQueuedBytes(lagging.ID))
		}
		return false
	})
	lagging.Start()
	c.RunFor(3 * time.Second)
	require.GreaterOrEqual(t, sentBytes, len(splitKeys)*writesPerShard*valueBytes)
	require.Less(t, maxQueuedBytes, 7<<20)
}
