package directory

import (
	"slices"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
)

// statusPeriod bounds how much older than its report a shard's status is, unless nothing in it has changed.
const statusPeriod = time.Second

// ReadShardReports returns the reported status of each of shardIDs, in order.
// That of a shard which no live node claims to lead has no route. If isBrief is
// set, a status says only who leads the shard, and whether it serves and is degraded.
func (s *Service) ReadShardReports(shardIDs []uint64, isBrief bool, done func([]*pb.ShardStatus, error)) {
	request := &directorypb.ReadShardReports{ShardIds: shardIDs, IsBrief: isBrief}
	call := &directorypb.Call{Request: &directorypb.Call_ReadShardReports{ReadShardReports: request}}
	s.call(call, callTimeout, func(answer *directorypb.Answer, err error) {
		if err != nil || len(answer.Shards) >= len(shardIDs) {
			done(answer.GetShards(), err)
			return
		}
		s.ReadShardReports(shardIDs[len(answer.Shards):], isBrief, func(rest []*pb.ShardStatus, err error) {
			done(append(answer.Shards, rest...), err)
		})
	})
}

// readShardReports answers for a prefix of the request, of about maxPageBytes.
func (l *leader) readShardReports(request *directorypb.ReadShardReports, now time.Duration) (statuses []*pb.ShardStatus) {
	size := 0
	for _, id := range request.GetShardIds() {
		status := &pb.ShardStatus{}
		if record := l.shards.records.get(ids.ShardID(id)); record != nil && l.getLeaderID(record, now) != 0 {
			status = l.describeShard(record, request.IsBrief, now)
		}
		statuses = append(statuses, status)
		if size += status.SizeVT(); size >= maxPageBytes {
			break
		}
	}
	return statuses
}

func (l *leader) describeShard(record *shardRecord, isBrief bool, now time.Duration) *pb.ShardStatus {
	status := &pb.ShardStatus{
		Route: &pb.Route{LeaderNodeId: uint64(record.reporterID)}, UnavailableReason: record.status.UnavailableReason,
	}
	if !isBrief {
		status = record.status.CloneVT()
	}
	// Each report repeats, by omission, the statuses that have not changed.
	status.AgeSeconds = float32((now - l.registry.find(record.reporterID).earliestReportTime + statusPeriod).Seconds())
	status.Degraded = record.status.HasLaggingVoter() ||
		slices.ContainsFunc(record.status.Route.Shard.Replicas, func(replica *pb.Replica) bool {
			m := l.registry.find(replica.NodeID())
			return replica.IsVoter() && (m == nil || !m.isLive(now))
		})
	return status
}

func (l *leader) readClock(now time.Duration) *directorypb.LeaderTime {
	return &directorypb.LeaderTime{Term: uint64(l.store.term), Millis: now.Milliseconds()}
}

// getEarliestReportTime returns a time before which report cannot have been made.
// Without a reading of this leader's clock, it assumes that delivery took liveTimeout.
func (l *leader) getEarliestReportTime(report *directorypb.Report, now time.Duration) time.Duration {
	if ids.Term(report.MadeAfter.GetTerm()) != l.store.term {
		return now - liveTimeout
	}
	return time.Duration(report.MadeAfter.Millis) * time.Millisecond
}
