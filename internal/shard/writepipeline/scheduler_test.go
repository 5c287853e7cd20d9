package writepipeline

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/ids"
)

const logBytesPerSecond = 5 << 20

// modelShard offers a write of writeBytes each interval.
type modelShard struct {
	Pipeline[struct{}]
	writeBytes int
	interval   time.Duration
	isStalled  bool

	arrivals                         []time.Duration
	uncommittedBytes, committedBytes int
	maxLatency                       time.Duration
}

type modelEntry struct {
	windowEntry
	shard                    *modelShard
	arrivals                 []time.Duration
	proposalTime, commitTime time.Duration
}

// modelLog commits the entries of all nodes' leaders in order, at logBytesPerSecond.
type modelLog struct {
	schedulers             [3]Scheduler
	shards                 []*modelShard
	roundTrip              time.Duration
	isBandwidthKnown       bool
	entries                []modelEntry
	now, endTime, maxQueue time.Duration
	busyDuration           time.Duration
	appendedBytes          int64
}

func (l *modelLog) addShards(count, writeBytes int, interval time.Duration) []*modelShard {
	for range count {
		shard := &modelShard{writeBytes: writeBytes, interval: interval}
		shard.JoinScheduler(&l.schedulers[len(l.shards)%len(l.schedulers)], []ids.NodeID{1, 2, 3}, func() {}, l.now)
		l.shards = append(l.shards, shard)
	}
	return l.shards[len(l.shards)-count:]
}

func (l *modelLog) proposeEntries(s *modelShard) {
	for len(s.arrivals) > 0 && s.uncommittedBytes < maxUnappliedBytes {
		if isDue, _ := s.member.requestTurn(turnRequest{
			fetchedBytes: len(s.arrivals) * s.writeBytes, writeBytes: s.writeBytes,
			uncommittedBytes: s.uncommittedBytes, hasProposals: s.uncommittedBytes > 0,
		}, l.now); !isDue {
			return
		}
		count := min(s.member.grantedBytes/s.writeBytes, len(s.arrivals))
		entry := s.member.addEntry(1+count*s.writeBytes, l.now)
		if s.uncommittedBytes += entry.byteCount; !s.isStalled {
			l.endTime = max(l.endTime, l.now) + time.Duration(entry.byteCount)*time.Second/logBytesPerSecond
			l.appendedBytes += int64(entry.byteCount)
			l.entries = append(l.entries, modelEntry{entry, s, s.arrivals[:count], l.now, l.endTime + l.roundTrip})
		}
		s.arrivals = s.arrivals[count:]
	}
}

// runFor resets the measurements, and then advances the time.
func (l *modelLog) runFor(duration time.Duration) {
	const step, sampleInterval = time.Millisecond, 250 * time.Millisecond
	l.maxQueue = 0
	for _, s := range l.shards {
		s.committedBytes, s.maxLatency = 0, 0
	}
	for end := l.now + duration; l.now < end; {
		if l.now += step; l.endTime >= l.now {
			l.busyDuration += step
		}
		for ; len(l.entries) > 0 && l.entries[0].commitTime <= l.now; l.entries = l.entries[1:] {
			entry, s := l.entries[0], l.entries[0].shard
			s.member.recordCommit(entry.windowEntry, l.now-entry.proposalTime, l.now)
			s.uncommittedBytes, s.committedBytes = s.uncommittedBytes-entry.byteCount, s.committedBytes+entry.byteCount
			for _, arrival := range entry.arrivals {
				s.maxLatency = max(s.maxLatency, l.now-arrival)
			}
		}
		for _, s := range l.shards {
			if l.now%s.interval == 0 {
				s.arrivals = append(s.arrivals, l.now)
			}
			l.proposeEntries(s)
		}
		if l.maxQueue = max(l.maxQueue, l.endTime-l.now); l.isBandwidthKnown && l.now%sampleInterval == 0 {
			pendingBytes := int64(max(l.endTime-l.now, 0).Seconds() * logBytesPerSecond)
			for index := range l.schedulers {
				l.schedulers[index].SetLogShare(LogSample{
					BytesPerSecond: logBytesPerSecond, Share: float64(l.busyDuration) / float64(sampleInterval), Wait: l.endTime - l.now,
					WrittenBytes: l.appendedBytes - pendingBytes, PendingBytes: pendingBytes,
				}, l.now)
			}
			l.busyDuration = 0
		}
	}
}

// requireFairUse requires that shards together got minShare of the log for duration, and none less than a quarter of the mean.
func requireFairUse(t *testing.T, shards []*modelShard, minShare float64, duration time.Duration) {
	var byteCounts []int
	total := 0
	for _, s := range shards {
		byteCounts, total = append(byteCounts, s.committedBytes), total+s.committedBytes
	}
	require.Greater(t, float64(total), minShare*logBytesPerSecond*duration.Seconds())
	require.Greater(t, slices.Min(byteCounts), total/len(shards)/4)
}

func TestChildrenShareOneShortQueue(t *testing.T) {
	for name, writeBytes := range map[string]int{"small writes": 300, "medium writes": 4 << 10, "large writes": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			var log modelLog
			quiet, children := log.addShards(1, 4<<10, 100*time.Millisecond)[0], log.addShards(64, writeBytes, 2*time.Millisecond)
			log.runFor(20 * time.Second)
			require.Less(t, log.maxQueue, 1100*time.Millisecond)
			require.Less(t, quiet.maxLatency, 1800*time.Millisecond)
			requireFairUse(t, children, 0.9, 20*time.Second)
		})
	}
}

func TestKnownBandwidthEmptiesTheQueueOfManyChildren(t *testing.T) {
	log := modelLog{isBandwidthKnown: true}
	quiet, children := log.addShards(1, 100, 20*time.Millisecond)[0], log.addShards(64, 4<<10, 20*time.Millisecond)
	log.runFor(5 * time.Second)
	log.runFor(5 * time.Second)
	require.Less(t, quiet.maxLatency, 100*time.Millisecond)
	requireFairUse(t, children, 0.8, 5*time.Second)
}

func TestLimitsOfThreeNodesEndTheBacklogOfACutover(t *testing.T) {
	for writeBytes, maxLatency := range map[int]time.Duration{4 << 10: 100 * time.Millisecond, 500_000: 350 * time.Millisecond} {
		log := modelLog{isBandwidthKnown: true}
		interval := time.Duration(writeBytes/10_000+1) * time.Millisecond
		parent, quiet := log.addShards(1, 2*writeBytes, interval)[0], log.addShards(1, 100, 20*time.Millisecond)[0]
		log.runFor(10 * time.Second)
		parent.arrivals, parent.interval = nil, time.Hour
		children := log.addShards(64, writeBytes, 16*interval)
		log.runFor(3 * time.Second)
		log.runFor(20 * time.Second)
		assert.Less(t, quiet.maxLatency, maxLatency, "writes of %d bytes", writeBytes)
		requireFairUse(t, children, 0.75, 20*time.Second)
	}
}

func TestSharedWindowFillsALongLink(t *testing.T) {
	log := modelLog{roundTrip: 700 * time.Millisecond}
	children := log.addShards(16, 4<<10, 5*time.Millisecond)
	log.runFor(30 * time.Second)
	log.runFor(10 * time.Second)
	requireFairUse(t, children, 0.9, 10*time.Second)
}

func TestStalledShardDoesNotHoldTheSharedWindow(t *testing.T) {
	var log modelLog
	for _, s := range log.addShards(3, 4<<10, time.Millisecond) {
		s.isStalled = true
	}
	neighbor := log.addShards(1, 64<<10, 100*time.Millisecond)[0]
	log.runFor(5 * time.Second)
	require.Greater(t, neighbor.committedBytes, 45*neighbor.writeBytes)
	require.Less(t, neighbor.maxLatency, 3*probeInterval)
}

func TestCommitWakesTheFirstWaiterAndLeavingPassesItsTurnOn(t *testing.T) {
	var scheduler Scheduler
	var pipelines [3]Pipeline[struct{}]
	var woken []int
	var entry windowEntry
	for index := range pipelines {
		p := &pipelines[index]
		p.JoinScheduler(&scheduler, []ids.NodeID{1}, func() { woken = append(woken, index) }, 0)
		isDue, _ := p.member.requestTurn(turnRequest{fetchedBytes: 1 << 20, writeBytes: 1 << 20}, 0)
		if require.Equal(t, index == 0, isDue); isDue {
			entry = p.member.addEntry(1<<20, 0)
		}
	}
	require.Empty(t, woken)
	pipelines[0].member.recordCommit(entry, time.Millisecond, time.Millisecond)
	require.Equal(t, []int{1}, woken)
	for index := range pipelines {
		pipelines[index].LeaveScheduler(time.Millisecond)
	}
	require.Equal(t, []int{1, 2}, woken)
	require.Empty(t, scheduler.windows)
}

func TestOneSlowCommitDoesNotShrinkTheWindowOfALongLink(t *testing.T) {
	const entryBytes, entryCount, roundTrip = 512 << 10, 16, 300 * time.Millisecond
	window := &sharedWindow{limitBytes: entryCount * entryBytes, target: commitTarget{minCommitDuration: time.Millisecond}}
	var entries []windowEntry
	for range entryCount {
		entries = append(entries, window.addEntry(entryBytes))
	}
	entries[entryCount/2].recordCommit(2*roundTrip, time.Second)
	require.Less(t, window.limitBytes, entryCount/2*entryBytes)
	entries[entryCount-1].recordCommit(roundTrip, time.Second)
	require.Equal(t, entryCount*entryBytes, window.limitBytes)
}
