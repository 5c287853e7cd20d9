package simulation

import (
	"bytes"
	"fmt"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/test/rangehistory"
)

const (
	rangeLoopCount = 4
	// The partitions of the range workload start with rangeKeyPrefix, so no other key lies between them.
	rangeKeyPrefix      = "p07r"
	rangePartitionCount = 4
)

func formatRangePartition(index int) string { return fmt.Sprint(rangeKeyPrefix, index, "#") }

func isRangeKey(key []byte) bool { return bytes.HasPrefix(key, []byte(rangeKeyPrefix)) }

// StartRangeWorkload starts clients that delete ranges, beside writes and scans of their keys, until Check.
// It also splits the shards between their partitions, until Heal.
func (c *Cluster) StartRangeWorkload() {
	for index := range rangePartitionCount {
		c.rangeHistory.Partitions = append(c.rangeHistory.Partitions, formatRangePartition(index))
	}
	for range rangeLoopCount {
		c.scheduleRangeOperation(c.NewClient())
	}
	c.repeat(10*time.Second, &c.isHealed, func() {
		key := formatRangePartition(1 + c.Rand().IntN(rangePartitionCount-1))
		if m := c.drawRunningMachine(); m != nil && c.FindRoute(key) != nil {
			m.SendCommand(c.NewSplitCommand(key, drawElement(c, []pb.Cut{pb.Cut_CUT_LINK, pb.Cut_CUT_COPY})), func(*peerpb.CommandResult) {})
		}
	})
}

func (c *Cluster) scheduleRangeOperation(client *Client) {
	c.After((&workload{Cluster: c}).drawThinkTime(), func() {
		if !c.isQuiescing {
			c.sendRangeOperation(client, c.rangeHistory.DrawOperation(c.Rand()), time.Millisecond<<c.Rand().IntN(12))
		}
	})
}

// sendRangeOperation gives each repeat a new write ID, and a longer timeout.
func (c *Cluster) sendRangeOperation(client *Client, operation *rangehistory.Operation, timeout time.Duration) {
	c.openRequestCount++
	client.retryParts(operation.Request, timeout, func(response *pb.Response) {
		if !operation.RecordResponse(response) {
			c.openRequestCount--
			c.scheduleRangeOperation(client)
			return
		}
		c.After(c.DrawDuration(0, time.Second), func() {
			c.openRequestCount--
			c.sendRangeOperation(client, operation, min(8*timeout, requestTimeout))
		})
	})
}

// retryParts is retry, and follows the remainders of a range delete as pb.DeleteRangeRequest.ExecuteParts does.
func (client *Client) retryParts(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	client.retry(request, timeout, func(response *pb.Response) {
		if response.Remainder == nil {
			done(response)
			return
		}
		client.retryParts(&pb.Request{DeleteRange: response.Remainder}, timeout, func(response *pb.Response) {
			if response.Outcome == pb.Outcome_OUTCOME_REJECTED {
				response.Outcome = pb.Outcome_OUTCOME_UNKNOWN
			}
			done(response)
		})
	})
}
