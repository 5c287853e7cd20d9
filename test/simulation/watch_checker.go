package simulation

import (
	"cmp"
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/statemachine"
)

// loggedChange is an event in a committed log.
type loggedChange struct {
	*pb.WatchEvent
	index   ids.Index
	logTime ids.Timestamp
}

// listChanges returns the changes of each partition of within, in the order of its lineage.
func (m *monitor) listChanges(within keys.Range) map[string][]loggedChange {
	changes, summary := map[string][]loggedChange{}, newLogSummary()
	for _, shardID := range slices.Sorted(maps.Keys(m.shards)) {
		committed := m.shards[shardID].committed
		for _, index := range slices.Sorted(maps.Keys(committed)) {
			logged := committed[index].Entry
			if shardID == ids.SystemShard || m.summarizeEntry(summary, shardID, logged) {
				break
			}
			command, err := statemachine.DecodeCommand(&raftpb.Entry{Term: &logged.Term, Type: new(raftpb.EntryType(logged.Type)), Data: logged.Data})
			m.cluster.requireNoError(err, "decode entry")
			var events []*pb.WatchEvent
			err = command.Entry.VisitEvents(within, func(event *pb.WatchEvent) { events = append(events, event.CloneVT()) })
			m.cluster.requireNoError(err, "decode events")
			for _, event := range divideEvents(events) {
				partition := string(keys.Partition(event.Record.Key))
				changes[partition] = append(changes[partition], loggedChange{event, index, command.Entry.LogTime})
			}
		}
	}
	return changes
}

// divideEvents replaces the deletion of a range by that of its part in each partition of the range workload.
func divideEvents(events []*pb.WatchEvent) (divided []*pb.WatchEvent) {
	for _, event := range events {
		if event.Kind != pb.WatchEvent_KIND_DELETE_RANGE {
			divided = append(divided, event)
			continue
		}
		for index := range rangePartitionCount {
			partition := []byte(formatRangePartition(index))
			if part := event.Range().Intersect(keys.Range{Start: partition, End: keys.PrefixEnd(partition)}); !part.IsEmpty() {
				divided = append(divided, pb.NewDeleteRangeEvent(part))
			}
		}
	}
	return divided
}

// checkPartition takes the positions of the partition's events in w.Events.
func (w *Watcher) checkPartition(partition string, received []int, logged []loggedChange) {
	c, records := w.cluster, map[string]*pb.Record{}
	for ; len(received) > 0 && w.Events[received[0]].Kind == pb.WatchEvent_KIND_EXISTING; received = received[1:] {
		record := w.Events[received[0]].Record
		if records[string(record.Key)] != nil {
			c.Failf("the watch repeated the existing record {%v}", record)
		}
		records[string(record.Key)] = record
	}
	skippedCount := len(logged) - len(received)
	if skippedCount < 0 || skippedCount > 0 && logged[skippedCount-1].logTime > w.establishedAt {
		c.Failf("the watch had %d of the %d changes of partition %s", len(received), len(logged), partition)
		return
	}
	if w.request.IncludeExisting {
		w.checkExisting(records, logged[:skippedCount])
	}
	hasExpiryMarks := cmp.Or(c.options.InitialVersion, ids.MaxClusterVersion).Allows(ids.FeatureExpiryMarks)
	for offset, position := range received {
		event, expected := w.Events[position], logged[skippedCount+offset]
		previous, expiry := records[string(event.Record.Key)], ids.Timestamp(event.Record.ExpiresAtMicros)
		switch {
		case !event.EqualVT(expected.WatchEvent):
			c.Failf("the watch had {%v} in place of {%v}", event, expected.WatchEvent)
		case expected.logTime < w.marks[position]:
			c.Failf("{%v} of time %d followed the mark %d", event, expected.logTime, w.marks[position])
		case event.Kind == pb.WatchEvent_KIND_PUT && previous.GetVersion() >= event.Record.Version:
			c.Failf("{%v} did not raise the version of {%v}", event, previous)
		case event.Kind == pb.WatchEvent_KIND_EXPIRE && hasExpiryMarks && expiry > w.establishedAt && expiry < w.marks[position]:
			c.Failf("{%v} followed the mark %d", event, w.marks[position])
		case offset > 0 && logged[skippedCount+offset-1].index == expected.index && w.responseNumbers[received[offset-1]] != w.responseNumbers[position]:
			c.Failf("the entry of {%v} was divided between responses", event)
		case event.Kind == pb.WatchEvent_KIND_EXPIRE && (!hasExpired(event.Record, expected.logTime) || previous != nil && !previous.EqualVT(event.Record)):
			c.Failf("{%v} of time %d followed {%v}", event, expected.logTime, previous)
		case event.Kind != pb.WatchEvent_KIND_EXPIRE && hasExpired(previous, expected.logTime) && !w.MayMeetLocks:
			c.Failf("{%v} hid the expiry of {%v}", event, previous)
		case event.Kind == pb.WatchEvent_KIND_DELETE_RANGE:
			for _, record := range records {
				if event.Range().Contains(record.Key) && hasExpired(record, expected.logTime) {
					c.Failf("{%v} hid the expiry of {%v}", event, record)
				}
			}
		}
		applyEvent(records, event)
	}
	for _, record := range records {
		if hasExpired(record, w.CompleteBefore.Add(-maxExpiryDelay)) {
			c.Failf("the watch had no expiry of {%v}", record)
		}
	}
}

// checkExisting compares the records with which a partition's events began with the changes before those.
func (w *Watcher) checkExisting(existing map[string]*pb.Record, earlier []loggedChange) {
	expected, unmatched := map[string]*pb.Record{}, maps.Clone(existing)
	for _, change := range earlier {
		applyEvent(expected, change.WatchEvent)
	}
	for key, record := range expected {
		if record.EqualVT(existing[key]) {
			delete(unmatched, key)
		} else if record.Version != 0 && !hasExpired(record, w.establishedAt) {
			w.cluster.Failf("the watch began with {%v} in place of {%v}", existing[key], record)
		}
	}
	if len(unmatched) > 0 {
		w.cluster.Failf("the watch began with records that did not exist: %v", unmatched)
	}
}

// applyEvent leaves a record of version zero for an absent key.
func applyEvent(records map[string]*pb.Record, event *pb.WatchEvent) {
	if event.Kind == pb.WatchEvent_KIND_DELETE_RANGE {
		maps.DeleteFunc(records, func(key string, _ *pb.Record) bool { return event.Range().Contains([]byte(key)) })
		return
	}
	if records[string(event.Record.Key)] = event.Record; event.Kind == pb.WatchEvent_KIND_EXPIRE {
		records[string(event.Record.Key)] = &pb.Record{Key: event.Record.Key}
	}
}

func hasExpired(record *pb.Record, now ids.Timestamp) bool {
	return record.GetExpiresAtMicros() != 0 && ids.Timestamp(record.ExpiresAtMicros) <= now
}
