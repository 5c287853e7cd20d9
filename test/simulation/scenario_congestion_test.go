package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/knownbugs"
)

// clockAndLinkFault is a wrong clock on the leader or the follower, and congested links to the other voter.
type clockAndLinkFault struct {
	isOnLeader        bool
	offset            time.Duration
	toOther, toLeader Congestion
}

func listClockAndLinkFaults() map[string]clockAndLinkFault {
	const delay = 400 * time.Millisecond
	links := map[string][2]Congestion{
		"pings queue":        {{Delay: delay, BytesPerSecond: 4 << 10, QueuesPings: true}, {Delay: delay}},
		"only entries queue": {{Delay: delay, BytesPerSecond: 1 << 10}, {Delay: delay}},
		"requests delayed":   {{Delay: 1500 * time.Millisecond}, {}},
		"replies delayed":    {{}, {Delay: 1500 * time.Millisecond}},
	}
	faults := map[string]clockAndLinkFault{}
	for linkName, link := range links {
		for role, isOnLeader := range map[string]bool{"leader": true, "follower": false} {
			for _, offset := range []time.Duration{4 * time.Second, -4 * time.Second} {
				faults[fmt.Sprintf("%s off by %v, %s", role, offset, linkName)] = clockAndLinkFault{isOnLeader, offset, link[0], link[1]}
			}
		}
	}
	return faults
}

// start returns once the leader has no reading of a clock from before the fault.
func (f clockAndLinkFault) start(s *scenario) {
	s.StartWorkload()
	s.Network.Congest(s.leader, s.other, f.toOther)
	s.Network.Congest(s.other, s.leader, f.toLeader)
	s.RunFor(3 * time.Second)
	if f.isOnLeader {
		s.leader.SetClockOffset(f.offset)
	} else {
		s.follower.SetClockOffset(f.offset)
	}
	s.RunFor(5 * time.Second)
}

// requireTimelyExpiry holds key, and reads it just before and after the promised period of its expiry.
func (s *scenario) requireTimelyExpiry(key string) { s.requireExpiry(key, 0) }

// requireExpiry is requireTimelyExpiry for a TTL that may count from clockError after the write's start.
func (s *scenario) requireExpiry(key string, clockError time.Duration) {
	const ttl = time.Second
	start := s.Elapsed()
	s.executeThrough(s.leader, newPutIfAbsent(key, "held", ttl))
	end := s.Elapsed()
	s.RunFor(start + ttl - 100*time.Millisecond - s.Elapsed())
	if record := s.executeOnce(s.leader, NewGet(key)).Records[0]; s.Elapsed() < start+ttl {
		s.NotZero(record.Version)
	}
	s.RunFor(max(end, start+clockError) + ttl + maxExpiryDelay - s.Elapsed())
	s.Zero(s.executeOnce(s.leader, NewGet(key)).Records[0].Version)
}

func TestWrongClockAndCongestedVoterDoNotMoveExpiry(t *testing.T) {
	runScenarios(t, listClockAndLinkFaults(), func(s *scenario, fault clockAndLinkFault) {
		fault.start(s)
		// Queued pings take longer than a node may hold a write. A fast clock then gives the
		// leader the same readings as the suspension of lateVoterCase, so the later time must count.
		var clockError time.Duration
		if fault.toOther.QueuesPings {
			clockError = fault.offset
		}
		for index := range 3 {
			s.requireExpiry(fmt.Sprint(seatKey, index), clockError)
		}
		// Heal does not speed up queued packets, so the fault lasts until they have arrived: up to two more minutes.
		s.isQuiescing = true
		s.Network.Heal()
		s.RunFor(max(s.Network.getLink(s.leader, s.other).lastArrival-s.Elapsed(), 0))
	})
}

func TestExpiryIsTimelyWhileClockAndDelaysKeepChanging(t *testing.T) {
	runScenarios(t, map[string]bool{"leader": true, "follower": false}, func(s *scenario, isOnLeader bool) {
		const maxRoundTrip = 500 * time.Millisecond
		m, isStopped := s.follower, false
		if isOnLeader {
			m = s.leader
		}
		s.StartWorkload()
		s.repeat(2*time.Second, &isStopped, func() {
			offset := time.Minute >> s.Rand().IntN(9)
			m.SetClockOffset(s.DrawDuration(-offset, offset))
		})
		s.repeat(4*time.Second, &isStopped, func() {
			delay := s.DrawDuration(0, maxRoundTrip)
			s.Network.Congest(s.leader, s.other, Congestion{Delay: delay, BytesPerSecond: 2 << 10 << s.Rand().IntN(4)})
			s.Network.Congest(s.other, s.leader, Congestion{Delay: maxRoundTrip - delay, BytesPerSecond: 1 << 20})
		})
		for index := range 10 {
			s.requireTimelyExpiry(fmt.Sprint(seatKey, index))
		}
		isStopped = true
	})
}

func TestRequestsDoNotWaitForCongestedVoterToOutvoteWrongClock(t *testing.T) {
	runScenarios(t, listClockAndLinkFaults(), func(s *scenario, fault clockAndLinkFault) {
		fault.start(s)
		for index := range 10 {
			// The write carries no clock, so the leader has to confirm its time.
			for _, request := range []*pb.Request{newPutIfAbsent(fmt.Sprint(seatKey, index), "held", time.Minute), NewGet(leftKey)} {
				start := s.Elapsed()
				s.executeOnce(s.leader, request)
				s.Less(s.Elapsed()-start, 200*time.Millisecond, "%v", request)
			}
			s.RunFor(300 * time.Millisecond)
		}
	})
}

func (s *scenario) cutOverBusyShard(delayFromLeader, delayBetweenFollowers time.Duration) {
	s.StartWorkload()
	split, release := s.prepareSplit()
	for _, m := range []*Machine{s.follower, s.other} {
		s.Network.Congest(s.leader, m, Congestion{Delay: delayFromLeader})
	}
	s.Network.Congest(s.follower, s.other, Congestion{Delay: delayBetweenFollowers})
	// Several MiB of the log are in flight at all times.
	value, isStopped := strings.Repeat("x", 512<<10), false
	s.repeat(40*time.Millisecond, &isStopped, func() {
		// Concurrent writes of one partition would take the linearizability check exponential time.
		s.NewClient().Submit(NewPut(fmt.Sprint("large", s.Elapsed(), "#"), value))
	})
	s.RunFor(time.Second)
	release()
	s.RunFor(1500 * time.Millisecond)
	isStopped = true
	s.NotZero(s.failpointCounts[s.leader]["cutover.record.after"])
	s.waitForChildren(split)
	s.RunFor(promisedWritePause)
}

func TestBusyShardCutsOverDespiteSlowReplication(t *testing.T) {
	// The leader hands over first, unless its followers are as far from each other.
	type delays struct{ fromLeader, betweenFollowers time.Duration }
	runScenarios(t, map[string]delays{
		"150 ms": {fromLeader: 150 * time.Millisecond}, "300 ms": {fromLeader: 300 * time.Millisecond},
		"300 ms between all": {300 * time.Millisecond, 300 * time.Millisecond},
	}, func(s *scenario, delay delays) {
		s.cutOverBusyShard(delay.fromLeader, delay.betweenFollowers)
		// This includes up to 1.2 s that a forwarded write takes without any pause.
		s.requireWritePause(promisedWritePause)
	})
}

// With 300 ms, the test above exceeds its limit in only 2 of 70 seeds.
func TestKnownBugWriteThatMeetsCutoverTakesSixRoundTrips(t *testing.T) {
	t.Parallel()
	const roundTrip = 400 * time.Millisecond
	s := newScenario(t, *firstSeed, nil)
	s.cutOverBusyShard(roundTrip, roundTrip)
	latency, _ := s.History.MeasureWritePause()
	knownbugs.ExpectFailure(t, "LIMIT-5", latency > promisedWritePause, fmt.Sprint("the slowest write took ", latency))
}
