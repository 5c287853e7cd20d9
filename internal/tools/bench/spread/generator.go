package spread

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/tools/bench/workload"
)

const (
	valueBytes = 256
	// newKeyShare of the writes create a key; the others replace one.
	newKeyShare = 0.2
)

// register is a key with one writer and at most one write in flight, so its state is known exactly.
type register struct {
	key        string
	shardIndex int
	// version and stamp are those of the last applied write, or zero.
	version ids.Version
	stamp   uint64
	// pendingStamp is that of a write that is in flight or ended as unknown.
	pendingStamp uint64
}

// generator writes to uniformly random shards, and checks the answers. It is not safe for concurrent use.
type generator struct {
	index    int
	prefixes []string // one for each shard
	ttl      time.Duration
	random   *rand.Rand

	registers []*register
	// idle holds, for each shard, the registers that may be written. One with an unknown write never returns.
	idle            [][]*register
	inFlight        map[*workload.Operation]*register
	violations      []string
	checkedKeyCount int
}

func newGenerator(index int, prefixes []string, ttl time.Duration, seed uint64) *generator {
	return &generator{
		index: index, prefixes: prefixes, ttl: ttl, random: rand.New(rand.NewPCG(seed, uint64(index))),
		idle: make([][]*register, len(prefixes)), inFlight: map[*workload.Operation]*register{},
	}
}

// makeValue returns the incompressible value that stamp identifies, or nil for zero.
func makeValue(stamp uint64) []byte {
	if stamp == 0 {
		return nil
	}
	value, source := make([]byte, 0, valueBytes), rand.NewPCG(stamp, 0)
	for len(value) < valueBytes {
		value = binary.LittleEndian.AppendUint64(value, source.Uint64())
	}
	return value
}

func (g *generator) takeRegister() *register {
	shardIndex := g.random.IntN(len(g.prefixes))
	if idle := g.idle[shardIndex]; len(idle) > 0 && g.random.Float64() >= newKeyShare {
		g.idle[shardIndex] = idle[1:]
		return idle[0]
	}
	created := &register{key: fmt.Sprintf("%s%d/%x", g.prefixes[shardIndex], g.index, len(g.registers)), shardIndex: shardIndex}
	g.registers = append(g.registers, created)
	return created
}

// BeginOperation implements driver.Generator.
func (g *generator) BeginOperation(time.Duration) *workload.Operation {
	r := g.takeRegister()
	r.pendingStamp = g.random.Uint64() | 1
	key := []byte(r.key)
	condition := &pb.Condition{Kind: pb.Condition_KIND_ABSENT, Key: key}
	if r.version != 0 {
		condition.Kind, condition.Version = pb.Condition_KIND_VERSION_EQUALS, uint64(r.version)
	}
	operation := &workload.Operation{}
	operation.Request.Txn = &pb.TxnRequest{
		Conditions: []*pb.Condition{condition},
		Mutations: []*pb.Mutation{
			{Kind: pb.Mutation_KIND_PUT, Key: key, Value: makeValue(r.pendingStamp), TtlMs: uint64(g.ttl.Milliseconds())},
		},
	}
	g.inFlight[operation] = r
	return operation
}

// EndOperation implements driver.Generator.
func (g *generator) EndOperation(operation *workload.Operation, response *pb.Response, _ time.Duration) {
	r := g.inFlight[operation]
	delete(g.inFlight, operation)
	switch response.Outcome {
	case pb.Outcome_OUTCOME_APPLIED:
		if ids.Version(response.Version) <= r.version {
			g.addViolation(r, "a write got version %d", response.Version)
		}
		r.version, r.stamp = ids.Version(response.Version), r.pendingStamp
	case pb.Outcome_OUTCOME_CONFLICT:
		g.addViolation(r, "a write conflicted with version %d", response.Current.GetVersion())
	case pb.Outcome_OUTCOME_REJECTED:
	default:
		return
	}
	r.pendingStamp = 0
	g.idle[r.shardIndex] = append(g.idle[r.shardIndex], r)
}

// ReleaseOperation implements driver.Generator.
func (*generator) ReleaseOperation(*workload.Operation) {}

// checkFinalRecord expects the last applied write, or a later one that ended as unknown.
func (g *generator) checkFinalRecord(r *register, record client.Record) {
	g.checkedKeyCount++
	version := ids.Version(record.Version)
	isApplied := version == r.version && bytes.Equal(record.Value, makeValue(r.stamp))
	isPending := r.pendingStamp != 0 && version > r.version && bytes.Equal(record.Value, makeValue(r.pendingStamp))
	if !isApplied && !isPending {
		g.addViolation(r, "the final read found version %d with value %.8x", version, record.Value)
	}
}

func (g *generator) addViolation(r *register, format string, arguments ...any) {
	g.violations = append(g.violations,
		fmt.Sprintf("key %q was acknowledged at version %d, but ", r.key, r.version)+fmt.Sprintf(format, arguments...))
}
