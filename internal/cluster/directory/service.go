// Package directory tells every node which nodes exist and where each shard is.
//
// A shard's own log is the authority on its range and members, so the directory
// is only an index of what shard leaders have reported. No read, write or
// cutover waits for it. It is the authority on the node registry, the ID
// counters, the automation freeze and the cluster version.
//
// Every node runs a Service. The node that leads the system shard also runs the
// leader, which keeps its durable records in that shard like any other client.
//
//	node --Report--> relay --ReportBatch--> leader --Txn--> system shard
//	node <--Update-- relay <----Update----- leader
//
// Reports go up. Each is a heartbeat and lists only what changed; a gap in its
// sequence makes the leader ask for a full one. Liveness, load and leadership
// stay in the leader's memory. A new leader learns from the full reports how
// long each node that does not report has been silent to its peers.
//
// The feed comes down. Each durable record carries the revision of its last
// change, and each node keeps the current records in revision order. "Send what
// follows revision r" is then the only synchronization there is: it is a delta,
// the repair of a gap, or a full copy, and any node can answer it. Revisions
// are durable, so a new leader resends nothing.
//
// A few nodes relay for the others (package reportpath). A node's calls take the
// path of its reports, and the leader's commands take the reverse, so no node
// contacts all others.
//
// All state belongs to one env.Queue, except where a field says otherwise.
package directory

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/shard/peers"
)

const (
	// format versions messages, saved state and the system shard's records.
	format = 1
	// tickInterval paces load sampling, retries, relaying and placement.
	tickInterval = 250 * time.Millisecond

	// DefaultDeadNodeTimeout is the default of Config.DeadNodeTimeout.
	DefaultDeadNodeTimeout = 30 * time.Second
	// DefaultMaxAutomaticSplits is the default of Config.MaxAutomaticSplits.
	DefaultMaxAutomaticSplits = 16
)

// Host is the node on which a Service runs. Its methods are safe for
// concurrent use and do not block.
type Host interface {
	// Send may lose, duplicate or reorder payload.
	Send(to ids.NodeID, payload []byte)
	// ExecuteSystem runs request on the system shard, and calls done once.
	ExecuteSystem(request *pb.Request, done func(*pb.Response))
	// ExecuteCommand runs command on its shard's leader, and calls done once.
	ExecuteCommand(command *peerpb.Command, done func(*peerpb.CommandResult))
	// ReceiveCapture takes a message that another node passed to Service.RelayCapture.
	ReceiveCapture(from ids.NodeID, message *peerpb.CaptureMessage)
	// GetSystemLeaderTerm returns zero unless this node leads the system shard.
	GetSystemLeaderTerm() ids.Term
	// GetLoad returns a value that the host does not modify afterwards.
	GetLoad() *pb.NodeLoad
	// GetPendingSyncDuration returns the age of the running sync of the node's log, or zero.
	GetPendingSyncDuration() time.Duration
	// ListUnavailable returns the local replicas that cannot vote or serve.
	ListUnavailable() []*pb.ShardStatus
	// ListLeaders describes the shards led here, the system shard included, in
	// a repeatable order. The host does not modify the statuses afterwards.
	ListLeaders() []*pb.ShardStatus
	// ListPeerSilences describes the nodes that share a shard with this one, in a repeatable order.
	ListPeerSilences() []peers.Silence
	// SaveState makes state durable soon, for Options.State after a restart.
	SaveState(state []byte)
	// RaiseDiskVersion starts to make releases that lack version refuse the data directory.
	RaiseDiskVersion(version ids.ClusterVersion)
	// GetDiskVersion returns the highest version for which that is durable.
	GetDiskVersion() ids.ClusterVersion
}

// Config holds the settings that apply while this node is the leader. A zero
// field selects its default.
type Config struct {
	// DeadNodeTimeout is how long a node is silent before its replicas are rebuilt.
	DeadNodeTimeout time.Duration
	// MaxAutomaticSplits bounds the automatic splits that run at once in the cluster.
	MaxAutomaticSplits int
	// Merge says when placement undoes an automatic split.
	Merge placement.MergePolicy
}

// Options holds the dependencies of a Service.
type Options struct {
	Runtime env.Runtime
	Logger  *slog.Logger
	Host    Host
	// Self is this node's ID, current address and labels.
	Self      *pb.Node
	ClusterID string
	// Routes is the node's route cache, which the Service updates.
	Routes *routing.Table
	// State is from Host.SaveState, EncodeInitialState or Join.
	State  []byte
	Config Config
	// OnNodeRetired, if set, gets each node that the registry marks as retired. It must not block.
	OnNodeRetired func(ids.NodeID)
}

// Service is one node's part of the directory. Its methods are safe for
// concurrent use and do not block. Callbacks must not block either.
type Service struct {
	options Options
	selfID  ids.NodeID
	queue   *env.Queue
	// send delivers a message to another node.
	send func(to ids.NodeID, message *directorypb.Message)

	isClosed       atomic.Bool
	isChangePosted atomic.Bool
	// These two describe upstream as of the last tick.
	isCutOff, hasRelay atomic.Bool
	// suspectIDs is as of the last round in which this node led the system shard.
	suspectIDs atomic.Pointer[[]ids.NodeID]
	// unusedTokens is the set of those that calls of Join, here or forwarded from other nodes, have listed.
	unusedTokens sync.Map

	cache      *cache
	reporter   *reporter
	upstream   *upstream
	downstream *downstream
	caller     *caller
	hints      *addressHints
	leader     *leader // nil unless this node leads the system shard
	// returnHops holds the node through which each node's last report or call arrived.
	returnHops map[ids.NodeID]ids.NodeID
}

// New returns a Service whose addresses and routes are those of options.State.
func New(options Options) (*Service, error) {
	state := &directorypb.State{}
	if err := state.UnmarshalVT(options.State); err != nil {
		return nil, fmt.Errorf("decode directory state: %w", err)
	}
	if state.Format > format {
		return nil, fmt.Errorf("directory state has format %d; this version reads up to %d", state.Format, format)
	}
	return newService(options, state), nil
}

func newService(options Options, state *directorypb.State) *Service {
	options.Config.Merge.Delay = cmp.Or(options.Config.Merge.Delay, placement.DefaultMergeDelay)
	options.Config.DeadNodeTimeout = cmp.Or(options.Config.DeadNodeTimeout, DefaultDeadNodeTimeout)
	options.Config.MaxAutomaticSplits = cmp.Or(options.Config.MaxAutomaticSplits, DefaultMaxAutomaticSplits)
	s := &Service{options: options, selfID: ids.NodeID(options.Self.Id), queue: env.NewQueue(options.Runtime)}
	s.send = func(to ids.NodeID, message *directorypb.Message) { options.Host.Send(to, encode(message)) }
	s.returnHops = map[ids.NodeID]ids.NodeID{}
	s.cache = newCache(&s.options, state)
	s.reporter = newReporter(&s.options)
	s.hints = &addressHints{service: s, keepUntil: map[ids.NodeID]time.Duration{}}
	s.upstream = &upstream{service: s}
	s.downstream = &downstream{service: s}
	s.caller = &caller{service: s, lastID: options.Runtime.Uint64() >> 1}
	return s
}

// Start begins reporting.
func (s *Service) Start() {
	s.NotifyChange()
	s.after(env.Jitter(s.options.Runtime, tickInterval), s.tick)
}

// Close stops the Service. Calls in progress fail with code Unavailable.
func (s *Service) Close() {
	s.isClosed.Store(true)
	s.queue.Post(s.caller.failAll)
}

// Receive handles a payload that another node's Service passed to Host.Send.
func (s *Service) Receive(from ids.NodeID, payload []byte) {
	s.post(func() {
		message := &directorypb.Message{}
		if err := message.UnmarshalVT(payload); err != nil {
			s.options.Logger.Warn("dropped a malformed directory message", "from_node", from, "error", err)
		} else if message.Format > format {
			s.options.Logger.Warn("dropped a directory message of a newer format", "from_node", from,
				"format", message.Format, "max_format", format)
		} else {
			s.dispatch(from, message)
		}
	})
}

// GetAddress returns the node's newest known address, or "" if there is none.
func (s *Service) GetAddress(id ids.NodeID) string { return s.cache.addresses.get(id) }

// ListRegisteredNodes returns the registry as this node knows it, without removed nodes.
func (s *Service) ListRegisteredNodes() []*pb.Node { return s.cache.addresses.listNodes() }

// IsNodeRemoved reports whether the registry, as this node knows it, marks id as removed.
func (s *Service) IsNodeRemoved(id ids.NodeID) bool { return s.cache.addresses.isRemoved(id) }

// GetLastRemovalTime returns the Runtime.Elapsed at which this process last learned of a node's removal, or zero.
func (s *Service) GetLastRemovalTime() time.Duration {
	return time.Duration(s.cache.lastRemovalTime.Load())
}

// ListPossibleMembers is ListRegisteredNodes without the IDs that, by a Join that has reached this process, no disk has stored.
func (s *Service) ListPossibleMembers() []*pb.Node {
	return s.cache.addresses.selectNodes(func(entry *directorypb.Entry) bool {
		_, isUnused := s.unusedTokens.Load(entry.JoinToken)
		return !isUnused
	})
}

// LearnAddress records the address that a node gave in a connection handshake.
func (s *Service) LearnAddress(id ids.NodeID, address string) { s.cache.addresses.learn(id, address) }

// LearnJoinAddress is LearnAddress for a node at a join address, which is also asked for the system shard in an outage.
func (s *Service) LearnJoinAddress(id ids.NodeID, address string) {
	s.LearnAddress(id, address)
	s.cache.addresses.addJoinID(id)
}

// IsCutOff reports that this node has had no path to the system shard's leader for several seconds, and no relay searches for one.
func (s *Service) IsCutOff() bool { return s.isCutOff.Load() && !s.hasRelay.Load() }

// IsAutomationFrozen reports the newest setting that this node knows.
func (s *Service) IsAutomationFrozen() bool { return s.cache.settings.Load().GetAutomationFrozen() }

// NotifyChange reports soon, because the node gained or lost a leadership or
// a local leader's route, split or move changed.
func (s *Service) NotifyChange() {
	if s.isChangePosted.CompareAndSwap(false, true) {
		s.post(func() {
			s.isChangePosted.Store(false)
			s.updateLeader()
			s.upstream.sendReport()
		})
	}
}

func (s *Service) tick() {
	s.after(tickInterval, s.tick)
	s.updateLeader()
	if s.leader != nil {
		s.leader.tick()
	}
	s.hints.expireLearnedAddresses()
	s.upstream.tick()
	s.isCutOff.Store(s.upstream.path.IsCutOff(s.getElapsed()))
	s.hasRelay.Store(s.upstream.getRelayID() != 0)
	s.downstream.tick()
	s.caller.tick()
	s.cache.saveIfDue()
}

// updateLeader starts a new leader for each term in which this node leads the system shard.
func (s *Service) updateLeader() {
	term := s.options.Host.GetSystemLeaderTerm()
	if s.leader != nil && (s.leader.store.term != term || s.leader.store.isClosed) {
		s.leader.store.close()
		s.leader = nil
	}
	if s.leader == nil && term != 0 {
		s.leader = startLeader(s, term)
	}
}

// post runs task on the queue, unless the Service has closed by then.
func (s *Service) post(task func()) {
	s.queue.Post(func() {
		if !s.isClosed.Load() {
			task()
		}
	})
}

func (s *Service) after(delay time.Duration, task func()) {
	s.options.Runtime.After(delay, func() { s.post(task) })
}

func (s *Service) getElapsed() time.Duration { return s.options.Runtime.Elapsed() }

func encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", message, err))
	}
	return encoded
}
