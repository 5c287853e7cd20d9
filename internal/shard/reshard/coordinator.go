package reshard

import (
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

// Coordinator holds the reports that a leader has received on a running split.
// A new leader needs none of it: the split is in the log, and the members report
// again. Times are monotonic. The zero value is ready for use.
type Coordinator struct {
	splitID ids.SplitID
	reports map[ids.ReplicaID]report
	// startTime is that of the first report, and majorityTime when a majority last lacked the children.
	startTime, majorityTime time.Duration
}

type report struct {
	progress *pb.SplitProgress
	time     time.Duration
}

// Receive records a member's report, and forgets those on any other split.
func (c *Coordinator) Receive(splitID ids.SplitID, member ids.ReplicaID, progress *pb.SplitProgress, now time.Duration) {
	if splitID != c.splitID {
		*c = Coordinator{splitID: splitID, reports: make(map[ids.ReplicaID]report), startTime: now, majorityTime: now}
	}
	c.reports[member] = report{progress, now}
}

// GetProgress returns the member's last report on the split, or nil if that came before minTime.
func (c *Coordinator) GetProgress(splitID ids.SplitID, member ids.ReplicaID, minTime time.Duration) *pb.SplitProgress {
	if last := c.reports[member]; splitID == c.splitID && last.time >= minTime {
		return last.progress
	}
	return nil
}

// RestartStragglerWait gives the members that are not ready as long as if a majority had only now become ready.
func (c *Coordinator) RestartStragglerWait(now time.Duration) { c.majorityTime = now }

// Decide returns the leader's next step. It must be called periodically.
func (c *Coordinator) Decide(members []Member, now time.Duration) Decision {
	decision := decide(members, now-c.startTime, now-c.majorityTime)
	if !decision.HasMajority {
		c.majorityTime = now
	}
	return decision
}
