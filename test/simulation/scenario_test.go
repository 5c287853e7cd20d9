package simulation

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/statepb"
	"github.com/finchline/splitkv/internal/storage/catalog"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

var scenarioSeedCount = flag.Uint64("scenario-seeds", 1, "the number of seeds of each scripted scenario")

const (
	// One key on each side of splitKey, which the workload does not write.
	leftKey  = "p03#scripted"
	rightKey = "p12#scripted"

	scenarioLayout = catalog.Layout(dataDirectory)
)

// scenario scripts one interleaving on a cluster with one user shard, the parent.
type scenario struct {
	*Cluster
	*require.Assertions
	parentID uint64
	// The parent's members at the start. spare holds none of its replicas, and is nil on three nodes.
	leader, follower, other, spare *Machine

	packets         []*Packet // every message sent to a replica
	failpointCounts map[*Machine]map[string]int
}

// runScenario runs script, and then Check. Unless an option says otherwise, the
// cluster has three nodes, and keeps enough log that no replica needs a snapshot.
func runScenario(t *testing.T, script func(*scenario), options ...scenarioOption) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*scenarioSeedCount; seed++ {
		runParallel(t, fmt.Sprint("seed=", seed), func(t *testing.T) {
			s := newScenario(t, seed, options)
			script(s)
			s.Check()
		})
	}
}

// runScenarios runs script once for each of the named variants.
func runScenarios[V any](t *testing.T, variants map[string]V, script func(*scenario, V), options ...scenarioOption) {
	t.Parallel()
	for _, name := range slices.Sorted(maps.Keys(variants)) {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) { script(s, variants[name]) }, options...)
		})
	}
}

// nameVariants names each of values after itself.
func nameVariants(values ...string) map[string]string {
	variants := map[string]string{}
	for _, value := range values {
		variants[value] = value
	}
	return variants
}

type scenarioOption func(*Options)

func withNodeCount(count int) scenarioOption { return func(o *Options) { o.NodeCount = count } }

func withNodeOptions(configure func(*node.Options)) scenarioOption {
	return func(o *Options) {
		earlier := o.Configure
		o.Configure = func(options *node.Options) { earlier(options); configure(options) }
	}
}

// withUniformDisks is for a set-up that one slow durable step would reorder.
func withUniformDisks(o *Options) { o.HasUniformDisks = true }

// withShortLog makes a replica that misses a few seconds of the workload need a snapshot.
var withShortLog = withNodeOptions(func(options *node.Options) { options.Config.LogRetainBytes = 2 << 10 })

func newScenario(t *testing.T, seed uint64, scenarioOptions []scenarioOption) *scenario {
	options := Options{Seed: seed, Log: getLogWriter(), Configure: func(options *node.Options) {
		options.Config.LogRetainBytes = 1 << 30
	}}
	for _, option := range scenarioOptions {
		option(&options)
	}
	s := &scenario{Cluster: NewCluster(t, options), Assertions: require.New(t), failpointCounts: map[*Machine]map[string]int{}}
	s.Network.Drop(func(p *Packet) bool {
		if p.Message.Replica != nil {
			s.packets = append(s.packets, p)
		}
		return false
	})
	s.OnEachFailpoint(nil, "", func(m *Machine, failpoint string) {
		if s.failpointCounts[m] == nil {
			s.failpointCounts[m] = map[string]int{}
		}
		s.failpointCounts[m][failpoint]++
	})
	if len(s.Machines) > 1 { // The monitor sees only the entries that cross the network.
		s.put(leftKey, "0")
		s.put(rightKey, "0")
	}
	s.RunFor(200 * time.Millisecond)

	followers := s.ListFollowers(splitKey)
	s.parentID, s.leader = s.FindRoute(splitKey).Shard.Id, s.FindLeader(splitKey)
	if len(followers) > 1 {
		s.follower, s.other = followers[0], followers[1]
	}
	for _, m := range s.Machines {
		if m != s.leader && !slices.Contains(followers, m) {
			s.spare = m
		}
	}
	return s
}

// Requests.

func (s *scenario) put(key, value string) *pb.Response {
	response := s.NewClient().Execute(NewPut(key, value))
	s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
	return response
}

func (s *scenario) get(key string) *pb.Record {
	response := s.NewClient().Execute(NewGet(key))
	s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
	return response.Records[0]
}

func (s *scenario) requireValue(key, expected string) { s.Equal(expected, string(s.get(key).Value)) }

// newPutIfAbsent returns the write that holds a seat. A zero ttl never expires.
func newPutIfAbsent(key, value string, ttl time.Duration) *pb.Request {
	request := NewPut(key, value)
	request.Txn.Mutations[0].TtlMs = uint64(ttl.Milliseconds())
	request.Txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: []byte(key)}}
	return request
}

// begin records request in the history, for a test that sends each attempt itself.
func (s *scenario) begin(request *pb.Request) *Operation {
	operation := s.History.Begin(request)
	if request.IsWrite() {
		request.Txn.WriteId = s.NewClient().NewWriteID(requestTimeout)
	}
	return operation
}

// sendOnce makes a single attempt through m, and does not wait.
func (s *scenario) sendOnce(m *Machine, request *pb.Request) *Operation {
	operation := s.begin(request)
	m.Send(operation.Request, operation.Finish)
	return operation
}

func (s *scenario) waitForResponse(operation *Operation) *pb.Response {
	s.WaitUntil("the request is answered", func() bool { return operation.Response != nil })
	return operation.Response
}

// executeOnce requires a single attempt through m to succeed.
func (s *scenario) executeOnce(m *Machine, request *pb.Request) *pb.Response {
	response := s.waitForResponse(s.sendOnce(m, request))
	s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
	return response
}

// executeThrough retries request through m until it succeeds.
func (s *scenario) executeThrough(m *Machine, request *pb.Request) *pb.Response {
	client := s.NewClient()
	client.Gateway = m
	response := client.Execute(request)
	s.Equal(pb.Outcome_OUTCOME_APPLIED, response.Outcome, "%v", response)
	return response
}

// retryInDoubt repeats a write, as a client that lost the reply does, until it is decided.
func (s *scenario) retryInDoubt(operation *Operation) *pb.Response {
	return s.retryThrough(s.waitForRunningMachine, operation)
}

// retryThrough is retryInDoubt, with each attempt sent through chooseGateway's machine.
func (s *scenario) retryThrough(chooseGateway func() *Machine, operation *Operation) (response *pb.Response) {
	request := operation.Request.CloneVT()
	request.Txn.WriteId.InDoubt = true
	s.waitForSuccess("the retry is decided", func() error {
		response = nil
		chooseGateway().Send(request, func(answer *pb.Response) { response = answer })
		if s.RunUntil(func() bool { return response != nil }, commandTimeout); !isDecided(response) {
			return fmt.Errorf("response {%v}", response)
		}
		return nil
	})
	operation.Finish(response)
	return response
}

// requireUndecided runs the cluster for duration, in which operation must get no result.
func (s *scenario) requireUndecided(operation *Operation, duration time.Duration) {
	s.False(s.RunUntil(func() bool { return isDecided(operation.Response) }, duration), "%v", operation)
}

func (s *scenario) requireWritePause(limit time.Duration) {
	pause, slowest := s.History.MeasureWritePause()
	s.LessOrEqual(pause, limit, "slowest write: %.1000v", slowest)
}

// Commands.

func (s *scenario) newMove(shardID uint64, from, to *Machine) *peerpb.Command {
	move := &peerpb.Move{FromNodeId: uint64(from.ID), ToNodeId: uint64(to.ID)}
	return &peerpb.Command{ShardId: shardID, Action: &peerpb.Command_Move{Move: move}}
}

func (s *scenario) executeCommandThrough(m *Machine, command *peerpb.Command) {
	s.waitForSuccess("the command succeeds", func() error {
		_, err := m.ExecuteCommand(command)
		return err
	})
}

func (s *scenario) transferLeader(shardID uint64, to *Machine) {
	s.executeCommandThrough(to, &peerpb.Command{
		ShardId: shardID, Action: &peerpb.Command_TransferLeaderNodeId{TransferLeaderNodeId: uint64(to.ID)},
	})
	s.waitForLeader(shardID, to)
}

// State.

// getLeaderStatus returns nil unless m believes that it leads the shard.
func (s *scenario) getLeaderStatus(m *Machine, shardID uint64) *pb.ShardStatus {
	if m.IsRunning() {
		for _, status := range m.Node().Stats().Leaders {
			if status.Route.Shard.Id == shardID {
				return status
			}
		}
	}
	return nil
}

// waitForLeader returns the first of candidates to lead the shard.
func (s *scenario) waitForLeader(shardID uint64, candidates ...*Machine) *Machine {
	index := -1
	s.WaitUntil(fmt.Sprint("shard ", shardID, " has a leader"), func() bool {
		index = slices.IndexFunc(candidates, func(m *Machine) bool { return s.getLeaderStatus(m, shardID) != nil })
		return index >= 0
	})
	return candidates[index]
}

// waitForStatus polls the shard's leader until condition holds.
func (s *scenario) waitForStatus(
	shardID uint64, description string, condition func(*pb.ShardStatus) bool,
) (status *pb.ShardStatus) {
	s.waitForSuccess(description, func() (err error) {
		if status, err = s.GetStatus(shardID); err == nil && !condition(status) {
			err = fmt.Errorf("status {%v}", status)
		}
		return err
	})
	return status
}

// findUnavailableReason returns why m's replica of the shard cannot vote, or "".
func (s *scenario) findUnavailableReason(m *Machine, shardID uint64) string {
	for _, status := range m.Node().ListUnavailable() {
		if status.Route.Shard.Id == shardID {
			return status.UnavailableReason
		}
	}
	return ""
}

// listStores returns the paths of the shard's stores on m.
func (s *scenario) listStores(m *Machine, shardID uint64) (paths []string) {
	names, err := m.Disk.List(scenarioLayout.Stores())
	s.NoError(err)
	for _, name := range names {
		if strings.HasPrefix(name, fmt.Sprint(shardID, "-")) {
			paths = append(paths, scenarioLayout.Store(name))
		}
	}
	return paths
}

// openLogCopy opens a copy of m's log, as a restart would find it.
func (s *scenario) openLogCopy(m *Machine) *raftlog.Log {
	options := s.newNodeOptions(m).Log
	options.FS, options.Directory, options.Runtime = m.Disk.Clone(), scenarioLayout.Log(), s.NewProcess("inspector")
	log, err := raftlog.Open(options)
	s.NoError(err)
	return log
}

func (s *scenario) readCatalogState(m *Machine, shardID uint64) statepb.Catalog_State {
	return s.readCatalog(m).Get(ids.ShardID(shardID)).GetState()
}

// Tasks.

func (s *scenario) waitForFailpoint(m *Machine, failpoint string) {
	s.WaitUntil(m.Name+" reaches "+failpoint, func() bool { return s.failpointCounts[m][failpoint] > 0 })
}

// suspendTask calls start, and returns once a task of m is suspended at failpoint.
// Unlike Stall, it lets later tasks pass.
func (s *scenario) suspendTask(m *Machine, failpoint string, start func()) (resume func()) {
	isSuspended := false
	s.OnFailpoint(m, failpoint, func(m *Machine) {
		isSuspended = true
		for i := m.running; isSuspended && !i.isDead && i.process.Sleep(time.Millisecond); {
			continue
		}
	})
	start()
	s.WaitUntil("a task reaches "+failpoint, func() bool { return isSuspended })
	return func() { isSuspended = false }
}

// suspendBeforeCutover calls release, and returns once m is about to apply the commit entry.
func (s *scenario) suspendBeforeCutover(m *Machine, release func()) (resume func()) {
	// The system shard first records the split, and its replica reaches the same failpoint.
	s.RunFor(time.Second)
	return s.suspendTask(m, "apply.before", release)
}

// crashAt returns once crash has run inside the next task of m that reaches failpoint.
func (s *scenario) crashAt(m *Machine, failpoint string, crash func(*Machine)) {
	hasCrashed := false
	s.OnFailpoint(m, failpoint, func(m *Machine) { crash(m); hasCrashed = true })
	s.WaitUntil("a task reaches "+failpoint, func() bool { return hasCrashed })
}

func reboot(m *Machine) { m.LosePower(false) }

func (s *scenario) rebootAll() {
	for _, m := range s.Machines {
		reboot(m)
	}
}

func (s *scenario) startAll() {
	for _, m := range s.Machines {
		m.Start()
	}
}
