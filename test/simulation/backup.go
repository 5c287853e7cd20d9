package simulation

import (
	"maps"
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/cluster/capture"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
)

// Backup is one capture of the cluster, which is then read as the backup command reads it.
type Backup struct {
	// Capture and Err are the result of CaptureCluster.
	Capture *pb.CaptureClusterResponse
	Err     error
	// Records is complete once IsRead is set.
	Records map[string]*pb.Record
	IsRead  bool

	idempotencyKeys map[string]bool
	call, result    instant
}

// StartBackup captures the cluster through m, and reads the shards after delays
// of up to maxReadDelay. Check verifies the backup if it was read whole.
func (m *Machine) StartBackup(maxReadDelay time.Duration) (backup *Backup, cancel func()) {
	c, coordinator := m.cluster, m.running
	backup = &Backup{Records: map[string]*pb.Record{}, idempotencyKeys: map[string]bool{}, call: c.History.takeInstant()}
	cancelCapture := func() {}
	m.Call(func(n *node.Node) {
		cancelCapture = n.CaptureCluster(func(response *pb.CaptureClusterResponse, err error) {
			if coordinator.isDead {
				return
			}
			backup.Capture, backup.Err, backup.result = response, err, c.History.takeInstant()
			if err == nil {
				c.readBackup(backup, response.Shards, maxReadDelay)
			}
		})
	})
	return backup, func() { cancelCapture() }
}

// startBackups starts backups, which may overlap, until Heal.
func (c *Cluster) startBackups(maxInterval time.Duration) {
	c.repeat(maxInterval, &c.isHealed, func() {
		if m := c.drawRunningMachine(); m != nil {
			_, cancel := m.StartBackup(time.Second)
			c.After(maxInterval, cancel)
			if c.drawChance(0.3) {
				c.raceWithCapture()
			}
		}
	})
}

// raceWithCapture delays one machine's capture, and meanwhile makes writes of which
// each follows the last one's response. A capture alone is too short to meet such a pair.
func (c *Cluster) raceWithCapture() {
	delay := c.DrawDuration(0, 2*capture.DefaultPauseLimit)
	c.After(delay, c.Network.Hold(matchPause(drawElement(c, c.Machines))).Release)
	end := c.Elapsed() + delay
	var sendWrite func()
	sendWrite = func() {
		operation := c.History.Begin(NewIncrement(formatPartition(c.Rand().IntN(partitionCount)) + "counter"))
		drawElement(c, c.Machines).Send(operation.Request, func(response *pb.Response) {
			if operation.Finish(response); c.Elapsed() < end {
				sendWrite()
			}
		})
	}
	sendWrite()
}

func matchPause(to *Machine) func(*Packet) bool {
	return func(p *Packet) bool {
		return p.To == to && p.Message.Capture.GetStep() == peerpb.CaptureMessage_STEP_PAUSE
	}
}

// readBackup reads shards in order. It waits for a node that is down, and gives up at an error.
func (c *Cluster) readBackup(backup *Backup, shards []*pb.ShardStatus, maxDelay time.Duration) {
	if len(shards) == 0 {
		backup.IsRead, c.backups = true, append(c.backups, backup)
		for _, m := range c.Machines {
			m.Call(func(n *node.Node) { _, _ = n.Captures().Retain(backup.Capture.CaptureId, 0) })
		}
		return
	}
	c.After(c.DrawDuration(time.Millisecond, maxDelay), func() {
		switch m := c.FindMachine(ids.NodeID(shards[0].Route.LeaderNodeId)); {
		case m == nil || c.isQuiescing:
		case !m.IsRunning():
			c.readBackup(backup, shards, maxDelay)
		default:
			reader := m.running
			m.Call(func(n *node.Node) {
				if err := c.readCapturedShard(n, backup, shards[0]); err != nil {
					c.Logf("%s: read a captured shard: %v", m.Name, err)
				} else if !reader.isDead {
					c.readBackup(backup, shards[1:], maxDelay)
				}
			})
		}
	})
}

func (c *Cluster) readCapturedShard(n *node.Node, backup *Backup, shard *pb.ShardStatus) error {
	reader, err := n.Captures().OpenShard(backup.Capture.CaptureId, shard.Route.Shard.ShardID())
	if err != nil {
		return err
	}
	defer reader.Close()
	if uint64(reader.Index) != shard.AppliedIndex {
		c.Failf("the capture of {%v} is at index %d", shard, reader.Index)
	}
	if err := reader.Scan(nil, func(record *pb.Record) bool {
		backup.Records[string(record.Key)] = record
		return true
	}); err != nil {
		return err
	}
	return reader.ScanIdempotencyResults(nil, func(result *pb.IdempotencyResult) bool {
		backup.idempotencyKeys[string(result.IdempotencyKey)] = true
		return true
	})
}

// writeVersion identifies an applied write.
type writeVersion struct {
	partition string
	version   uint64
}

func getWriteVersion(record *pb.Record) writeVersion {
	return writeVersion{string(keys.Partition(record.GetKey())), record.GetVersion()}
}

// checkBackups checks each backup against the history and the final records.
func (c *Cluster) checkBackups(final map[string]*pb.Record) {
	// firstObserved is when each write was first acknowledged, or returned by a read or a conflict.
	firstObserved := map[writeVersion]int64{}
	for _, operation := range c.History.operations {
		observed := append(slices.Clone(operation.Response.GetRecords()), operation.Response.GetCurrent())
		if operation.IsApplied() {
			observed = append(observed, final[string(operation.markerKey)])
		}
		for _, record := range observed {
			if write := getWriteVersion(record); firstObserved[write] == 0 || operation.result.sequence < firstObserved[write] {
				firstObserved[write] = operation.result.sequence
			}
		}
	}
	for _, backup := range c.backups {
		c.checkBackupWrites(backup, final)
		c.checkBackupCausality(backup, final, firstObserved)
	}
}

// checkBackupWrites checks that the backup holds only committed writes, each one whole.
func (c *Cluster) checkBackupWrites(backup *Backup, final map[string]*pb.Record) {
	isIncluded := map[writeVersion]bool{}
	for _, operation := range c.History.operations {
		marker, idempotencyKey := backup.Records[string(operation.markerKey)], operation.Request.Txn.GetIdempotencyKey()
		switch {
		case marker == nil:
			continue
		case !marker.EqualVT(final[string(marker.Key)]) || operation.call.sequence > backup.result.sequence:
			c.Failf("a backup holds {%v}, which had not committed: %v", marker, operation)
		case len(idempotencyKey) > 0 && !backup.idempotencyKeys[string(idempotencyKey)]:
			c.Failf("a backup holds a write without its idempotency key: %v", operation)
		}
		isIncluded[getWriteVersion(marker)] = true
	}
	for _, key := range slices.Sorted(maps.Keys(backup.Records)) {
		if record := backup.Records[key]; !isIncluded[getWriteVersion(record)] && !isTxnKey(record.Key) && !isRangeKey(record.Key) {
			c.Failf("a backup holds {%v} without the rest of its transaction", record)
		}
	}
}

// checkBackupCausality checks that the backup holds every write that was
// observed before the backup began, or before any write in the backup began.
func (c *Cluster) checkBackupCausality(backup *Backup, final map[string]*pb.Record, firstObserved map[writeVersion]int64) {
	latestCall := backup.call
	for _, operation := range c.History.operations {
		if backup.Records[string(operation.markerKey)] != nil && operation.call.sequence > latestCall.sequence {
			latestCall = operation.call
		}
	}
	for _, operation := range c.History.operations {
		marker := final[string(operation.markerKey)]
		if marker == nil || backup.Records[string(marker.Key)] != nil {
			continue
		}
		if observed := firstObserved[getWriteVersion(marker)]; observed != 0 && observed < latestCall.sequence {
			c.Failf("a backup reflects a call at %v, but lacks a write that was observed earlier: %v", latestCall.elapsed, operation)
		}
	}
}
