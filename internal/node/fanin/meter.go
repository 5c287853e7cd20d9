// Package fanin bounds the number of clients that send to one node.
//
// Thousands of clients send one packet for each request, which costs a leader as much as serving
// it. So most clients send everything through a home gateway, which forwards in batches. A node keeps
// no state for a client: it ranks the gateways in the handshake, and publishes two rates in each
// batch of responses, from which each client decides. See journal/home-gateways.md.
package fanin

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
)

const (
	// A client at batchingRate has as many requests in a round as a gateway has in a frame, so the hop would only add packets.
	batchingRate = 500
	// A rate rises within one sampleInterval, and falls with the time constant decayTime.
	sampleInterval = 100 * time.Millisecond
	decayTime      = time.Second
	// nodeListLifetime spares each handshake a listing of the registry.
	nodeListLifetime = time.Second
	// starvationMemory keeps clients away through a short pause of the competing load.
	starvationMemory = 3 * time.Second
)

// Config holds the thresholds, which tests lower. A zero field means its default.
type Config struct {
	// MaxDirectClients bounds the clients below batchingRate that send to leaders themselves.
	MaxDirectClients float64
	// SurgeRate is the number of requests a second that a node must lead to send its clients elsewhere.
	SurgeRate float64
}

// EagerConfig sends almost every client through a gateway. That only adds a hop, so it
// is for testing gateways under faults (journal/home-gateways.md).
var EagerConfig = Config{MaxDirectClients: 0.01, SurgeRate: 10}

// Advice holds the fields of the same names in pb.ResponseBatch.
type Advice struct{ MinDirectRate, LeaderRate uint32 }

// Meter measures a node's requests. It is safe for concurrent use, but calls of Tick must not overlap.
type Meter struct {
	config    Config
	self      ids.NodeID
	listNodes func() []*pb.Node

	// advisable counts the led requests whose senders take pb.RelayAdvice.
	received, led, advisable rate
	sampleTime, listTime     time.Duration
	// calmDuration is for how long advisable requests have been too few for relays.
	calmDuration time.Duration
	// starvedUntil holds a time.Duration.
	starvedUntil atomic.Int64

	nodes       atomic.Pointer[[]*pb.Node]
	advice      atomic.Pointer[Advice]
	relayAdvice atomic.Pointer[pb.RelayAdvice]
}

type rate struct {
	count     atomic.Int64
	perSecond float64
}

func (r *rate) takeSample(interval time.Duration) float64 {
	decayed := r.perSecond * float64(decayTime) / float64(decayTime+interval)
	r.perSecond = max(float64(r.count.Swap(0))/interval.Seconds(), decayed)
	return r.perSecond
}

// NewMeter returns the Meter of the node self. listNodes returns the cluster's nodes in order of ID.
func NewMeter(config Config, self ids.NodeID, listNodes func() []*pb.Node) *Meter {
	config.MaxDirectClients, config.SurgeRate = cmp.Or(config.MaxDirectClients, 512), cmp.Or(config.SurgeRate, 4000)
	m := &Meter{config: config, self: self, listNodes: listNodes}
	m.nodes.Store(new([]*pb.Node))
	m.advice.Store(&Advice{})
	return m
}

// CountReceived counts requests that came from clients.
func (m *Meter) CountReceived(requestCount int) { m.received.count.Add(int64(requestCount)) }

// CountLed counts requests for shards that the node leads, of which advisableCount take pb.RelayAdvice.
func (m *Meter) CountLed(requestCount, advisableCount int) {
	m.led.count.Add(int64(requestCount))
	m.advisable.count.Add(int64(advisableCount))
}

// ReportStarvation sends the node's clients to their other homes, because it has far less CPU than its peers.
// Any node can forward, and only this one can do its replicas' work.
func (m *Meter) ReportStarvation(now time.Duration) {
	m.starvedUntil.Store(int64(now + starvationMemory))
}

// GetAdvice returns what the node tells all of its clients.
func (m *Meter) GetAdvice() Advice { return *m.advice.Load() }

// Tick keeps the advice current. The caller runs it at least once in each sampleInterval.
func (m *Meter) Tick(now time.Duration) {
	interval := now - m.sampleTime
	if interval < sampleInterval {
		return
	}
	if m.sampleTime = now; len(*m.nodes.Load()) == 0 || now-m.listTime >= nodeListLifetime {
		m.listTime = now
		m.nodes.Store(new(m.listNodes()))
	}
	// Homes are spread evenly, so this estimates the cluster's rate, of which only MaxDirectClients
	// can each have the resulting share. It is stricter on a node that draws more than its share.
	clusterRate := m.received.takeSample(interval) * float64(len(*m.nodes.Load()))
	advice := &Advice{MinDirectRate: uint32(min(clusterRate/m.config.MaxDirectClients, batchingRate))}
	if ledRate := m.led.takeSample(interval); ledRate >= m.config.SurgeRate {
		advice.LeaderRate = uint32(ledRate)
	}
	if now < time.Duration(m.starvedUntil.Load()) {
		// The few requests that it still receives say nothing about the cluster's rate.
		advice = &Advice{MinDirectRate: batchingRate, LeaderRate: math.MaxUint32}
	}
	m.advice.Store(advice)
	m.updateRelayAdvice(interval)
}
