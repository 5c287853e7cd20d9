package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/node"
)

func (s *scenario) establishWatch(gateway *Machine, request *pb.WatchRequest) *Watcher {
	w := s.NewWatcher(request)
	w.Gateway = gateway
	w.Connect()
	s.WaitUntil("the watch is established", func() bool { return w.IsEstablished || w.Err != nil })
	s.NoError(w.Err)
	return w
}

// checkWatchers ends the workload, and waits for its TTLs.
func checkWatchers(c *Cluster, watchers ...*Watcher) {
	c.isQuiescing = true
	c.WaitUntil("all requests end", func() bool { return c.openRequestCount == 0 })
	c.RunFor(maxTTL + 2*maxExpiryDelay)
	for _, w := range watchers {
		w.Check()
	}
}

func (s *scenario) requireEventWithin(limit time.Duration, w *Watcher, kind pb.WatchEvent_Kind, key, value string) {
	s.True(s.RunUntil(func() bool {
		return slices.ContainsFunc(w.Events, func(event *pb.WatchEvent) bool {
			return event.Kind == kind && string(event.Record.Key) == key && string(event.Record.Value) == value
		})
	}, limit), "no %v of %s within %v: %v", kind, key, limit, w.Err)
}

func (s *scenario) requireWatchError(w *Watcher, expected codes.Code) {
	w.Connect()
	s.RunUntil(func() bool { return w.Err != nil }, time.Second)
	s.Equal(expected, status.Code(w.Err), "%v", w.Err)
}

func TestWatchIsRefusedUntilTheClusterIsUpgraded(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.requireWatchError(s.NewWatcher(&pb.WatchRequest{}), codes.FailedPrecondition)
	}, func(o *Options) { o.InitialVersion = ids.ClusterVersion2 })
}

func TestEveryNodeStreamsChangesPromptlyAcrossASplit(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var watchers []*Watcher
		for _, m := range s.Machines {
			watchers = append(watchers, s.establishWatch(m, &pb.WatchRequest{}))
			s.Empty(watchers[0].Events)
		}
		for round, prepare := range []func(){func() {}, func() { s.RunFor(10 * time.Second) }, func() { s.completeSplit() }} {
			prepare()
			for _, key := range []string{leftKey, rightKey} {
				s.put(key, fmt.Sprint("round", round))
				for _, w := range watchers {
					s.requireEventWithin(25*time.Millisecond, w, pb.WatchEvent_KIND_PUT, key, fmt.Sprint("round", round))
				}
			}
		}
		checkWatchers(s.Cluster, watchers...)
	}, withNodeCount(4), withUniformDisks)
}

// The cursor precedes the parent's last writes. Every store that has applied those is deleted, and so is most of the log.
func TestCursorOutlivesItsShardAndItsReplicas(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"split": func(s *scenario) {
			s.completeSplit()
			s.waitForParentDeletion(s.leader, s.follower, s.other)
		},
		"three generations": func(s *scenario) { s.splitRightChildren() },
		"all voters move": func(s *scenario) {
			targets, pulls := s.replaceVoters(s.leader, s.follower, s.other)
			pulls.Release()
			s.waitForVoters(targets...)
		},
	}, func(s *scenario, change func(*scenario)) {
		s.StartWorkload()
		connected, absent := s.establishWatch(nil, &pb.WatchRequest{}), s.establishWatch(nil, &pb.WatchRequest{IncludeExisting: true})
		absent.Disconnect()
		s.RunFor(time.Second)
		change(s)
		s.RunFor(8 * time.Second)
		s.rebootAll()
		s.startAll()
		s.RunFor(3 * time.Second)
		absent.Connect()
		checkWatchers(s.Cluster, connected, absent)
	}, withNodeCount(6), withLogHoldBytes(1<<30))
}

func TestWatchLeavesAFollowerThatIsCutOff(t *testing.T) {
	runScenario(t, func(s *scenario) {
		w := s.establishWatch(s.follower, &pb.WatchRequest{})
		s.Network.Drop(func(p *Packet) bool { return p.To == s.follower && isRaftMessage(p) })
		s.executeThrough(s.leader, NewPut(leftKey, "1"))
		s.requireEventWithin(2*time.Second, w, pb.WatchEvent_KIND_PUT, leftKey, "1")
		later := s.establishWatch(s.follower, &pb.WatchRequest{})
		s.executeThrough(s.leader, NewPut(leftKey, "2"))
		s.requireEventWithin(2*time.Second, later, pb.WatchEvent_KIND_PUT, leftKey, "2")
		checkWatchers(s.Cluster, w, later)
	})
}

func TestExpiryReachesAWatcherWithinASecond(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		"same leader": func(*scenario) {},
		"new leader":  func(s *scenario) { s.leader.Kill() },
		"split":       func(s *scenario) { s.completeSplit() },
	}, func(s *scenario, change func(*scenario)) {
		const ttl = 6 * time.Second
		s.executeThrough(s.leader, newPutIfAbsent("p01#earlier", "held", ttl))
		w := s.establishWatch(s.follower, &pb.WatchRequest{})
		s.executeThrough(s.leader, newPutIfAbsent("p14#later", "held", ttl))
		deadline := s.Elapsed() + ttl + maxExpiryDelay
		change(s)
		for _, key := range []string{"p01#earlier", "p14#later"} {
			s.requireEventWithin(deadline-s.Elapsed(), w, pb.WatchEvent_KIND_EXPIRE, key, "held")
		}
		checkWatchers(s.Cluster, w)
	})
}

func TestWriteDoesNotHideTheExpiryThatItReplaces(t *testing.T) {
	runScenario(t, func(s *scenario) {
		w := s.establishWatch(s.leader, &pb.WatchRequest{})
		w.Disconnect()
		load := &pb.Request{Load: &pb.LoadRequest{Records: []*pb.Record{{Key: []byte("z#2")}}}}
		for index, replacement := range []*pb.Request{NewPut("z#0", ""), newPutIfAbsent("z#1", "", 0), load} {
			key := fmt.Appendf(nil, "z#%d", index)
			// The leader's timer would find this expiry only at the next full tenth of a second.
			expiry := s.Now().Add(time.Second)/100_000*100_000 + 1
			s.executeUnrecorded(&pb.Request{Load: &pb.LoadRequest{Records: []*pb.Record{{Key: key, Value: []byte("held"), ExpiresAtMicros: int64(expiry)}}}})
			s.RunFor(expiry.Sub(s.Now()) + 40*time.Millisecond)
			s.executeUnrecorded(replacement)
			s.executeUnrecorded(newWrite(&pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: key}))
		}
		w.Connect()
		for index := range 3 {
			s.requireEventWithin(time.Second, w, pb.WatchEvent_KIND_EXPIRE, fmt.Sprint("z#", index), "held")
		}
		checkWatchers(s.Cluster, w)
	}, withUniformDisks)
}

// loadHolds writes recordCount records to the partition "z#", which expire over spread from ttl on.
func (s *scenario) loadHolds(recordCount int, ttl, spread time.Duration) {
	load := &pb.LoadRequest{}
	for index := range recordCount {
		expiry := s.Now().Add(ttl + s.DrawDuration(0, spread))
		load.Records = append(load.Records, &pb.Record{Key: fmt.Appendf(nil, "z#%05d", index), ExpiresAtMicros: int64(expiry)})
	}
	s.executeUnrecorded(&pb.Request{Load: load})
}

func TestExpiriesBeyondTheIndexMemoryAreLogged(t *testing.T) {
	runScenarios(t, map[string]time.Duration{"at once": 1, "gradually": 8 * time.Second}, func(s *scenario, spread time.Duration) {
		const recordCount = 3000
		w := s.establishWatch(s.leader, &pb.WatchRequest{Start: []byte("z")})
		s.loadHolds(recordCount, 2*time.Second, spread)
		s.RunFor(2*time.Second + spread + maxExpiryDelay)
		s.Equal(2*recordCount, len(w.Events))
		checkWatchers(s.Cluster, w)
	}, withLargeTables, withBudget(func(b *budget.Budget) { b.ExpiryIndexes = budget.NewPool(8 << 10) }))
}

func TestPagesOfALargePartitionMissAndRepeatNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const recordCount = pb.MaxScanLimit + 100
		s.loadHolds(recordCount, 4*time.Second, 1)
		w := s.NewWatcher(&pb.WatchRequest{Start: []byte("z"), IncludeExisting: true})
		w.Connect()
		s.WaitUntil("the first page arrives", func() bool { return len(w.Events) > 0 })
		w.Disconnect()
		s.False(w.IsEstablished)
		s.loadHolds(recordCount, 2*time.Second, 1)
		s.RunFor(500 * time.Millisecond)
		loadTime := s.Now().Add(-250 * time.Millisecond)
		s.put(leftKey, "1")
		w.Connect()
		s.RunFor(5 * time.Second)
		counts := map[pb.WatchEvent_Kind]int{}
		for position, event := range w.Events {
			counts[event.Kind]++
			s.False(event.Kind == pb.WatchEvent_KIND_PUT && w.marks[position] > loadTime, "a mark preceded the first page's changes")
		}
		s.Equal(map[pb.WatchEvent_Kind]int{
			pb.WatchEvent_KIND_EXISTING: recordCount, pb.WatchEvent_KIND_PUT: pb.MaxScanLimit, pb.WatchEvent_KIND_EXPIRE: recordCount,
		}, counts)
		w.Disconnect()
	}, withLargeTables)
}

func TestSharedStartDividesNoPartition(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.put("z#a", "0")
		s.put("z#b", "0")
		// The last two watchers wait behind the first, and so may share the answer to one query.
		queries := s.Network.Hold(func(p *Packet) bool { return p.Message.WatchQuery != nil })
		var w *Watcher
		for _, bounds := range [][2]string{{"y", "z"}, {"z", "z#b"}, {"z", ""}} {
			w = s.NewWatcher(&pb.WatchRequest{Start: []byte(bounds[0]), End: []byte(bounds[1]), IncludeExisting: true})
			w.Gateway = s.spare
			w.Connect()
			s.RunFor(10 * time.Millisecond)
		}
		queries.Release()
		s.WaitUntil("records arrive", func() bool { return len(w.Events) > 0 })
		s.Len(w.Events, 4)
		checkWatchers(s.Cluster, w)
	}, withNodeCount(4))
}

func TestStalledWatcherHoldsNoMemoryAndMissesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		stalled, healthy := s.establishWatch(s.leader, &pb.WatchRequest{}), s.establishWatch(s.leader, &pb.WatchRequest{})
		stalled.ProcessingTime = 15 * time.Second
		s.RunFor(2 * time.Second)
		s.fillSegments(5 << 20)
		s.Len(healthy.Events, 80)
		s.Less(s.leader.Node().Stats().WatchEventBytes, int64(3<<20))
		s.RunFor(5 * time.Second)
		s.Zero(s.leader.Node().Stats().WatchEventBytes)
		stalled.ProcessingTime = 100 * time.Millisecond
		checkWatchers(s.Cluster, stalled, healthy)
	}, withLargeTables)
}

func TestCursorThatIsTooOldIsRefused(t *testing.T) {
	runScenarios(t, map[string]func(*scenario){
		// The log is whole, but lacks the expiries of the time without a lease.
		"a new lease has begun": func(s *scenario) {
			s.RunFor(time.Minute)
			s.establishWatch(s.leader, &pb.WatchRequest{}).Disconnect()
		},
		"the log reached its limit": func(s *scenario) { s.fillSegments(1 << 20) },
		"the parent's log has been released": func(s *scenario) {
			s.completeSplit()
			s.waitForParentDeletion(s.Machines...)
			s.RunFor(time.Minute)
			s.fillSegments(100 << 10)
			s.Zero(s.openLogCopy(s.leader).Group(ids.ShardID(s.parentID)).BytesAfter(0))
		},
	}, func(s *scenario, age func(*scenario)) {
		w := s.establishWatch(s.leader, &pb.WatchRequest{})
		w.Disconnect()
		age(s)
		s.requireWatchError(w, codes.OutOfRange)
		s.Empty(w.Events)
	}, withLogHoldBytes(256<<10), withNodeOptions(func(options *node.Options) { options.Config.WatchRetention = 20 * time.Second }))
}

func TestRandomFaultsWithWatchers(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) { runWatchers(t, drawOptions(seed), injectRandomFaults) })
}

func TestRandomMergesWithWatchers(t *testing.T) {
	runSeeds(t, 10, func(t *testing.T, seed uint64) { runWatchers(t, drawMergeOptions(seed), injectRandomMerges) })
}

func newWatchedCluster(t *testing.T, options Options) *Cluster {
	options.InitialVersion = max(options.InitialVersion, ids.MaxClusterVersion)
	withNodeOptions(func(options *node.Options) { options.Config.LogHoldBytes = 1 << 30 })(&options)
	return NewCluster(t, options)
}

func runWatchers(t *testing.T, options Options, injectFaults func(*Cluster)) {
	c, hasTransactions := newWatchedCluster(t, options), options.Seed%3 == 0
	if c.StartWorkload(); hasTransactions {
		c.StartTxnWorkload()
	}
	c.StartRangeWorkload()
	var watchers []*Watcher
	for count := range 8 {
		request := &pb.WatchRequest{IncludeExisting: count%2 == 0}
		if first := c.Rand().IntN(partitionCount); count >= 2 {
			request.Start, request.End = []byte(formatPartition(first)+"b"), []byte(formatPartition(first+1+c.Rand().IntN(8))+"i")
		}
		// Equal requests on one node share their responses.
		for copyIndex := range 1 + count/6*3 {
			w := c.NewWatcher(request.CloneVT())
			w.MayMeetLocks, w.IsMultiplexed = hasTransactions, count == 1 || copyIndex > 0
			w.ProcessingTime = drawElement(c, []time.Duration{0, 0, 100 * time.Millisecond, 3 * time.Second})
			for range 3 {
				c.After(c.DrawDuration(0, faultDuration), w.Connect)
			}
			watchers = append(watchers, w)
		}
	}
	checkWatchersUnderFaults(t, c, watchers, injectFaults, func() { healAndCheck(t, c) })
}

func checkWatchersUnderFaults(t *testing.T, c *Cluster, watchers []*Watcher, injectFaults func(*Cluster), checkCluster func()) {
	hasFilledDisk := false
	c.repeat(100*time.Millisecond, &c.isHealed, func() {
		hasFilledDisk = hasFilledDisk || slices.ContainsFunc(c.Machines, func(m *Machine) bool { return m.isDiskFull })
	})
	injectFaults(c)
	checkCluster()
	checkWatchers(c)
	for _, w := range watchers {
		// A full disk keeps no log for watches, and a replica that is rebuilt has none from before.
		if now := c.Now(); c.RunUntil(func() bool { return w.CompleteBefore > now || w.Err != nil }, 2*time.Minute) &&
			(hasFilledDisk || c.hasLostStore) && status.Code(w.Err) == codes.OutOfRange {
			t.Log(w.Err)
		} else {
			w.Check()
		}
	}
}
