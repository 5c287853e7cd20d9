package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/lni/dragonboat/v4"
	"github.com/lni/dragonboat/v4/config"
	"github.com/lni/dragonboat/v4/plugin/tan"
	"github.com/lni/dragonboat/v4/statemachine"

	"github.com/finchline/splitkv/internal/platform/heap"
)

// Dragonboat is a Raft library, so this is the least server that holds seats with
// it: one group, whose entries are the clients' batches, and a table in memory.
// It does less than splitkv. It writes no rows to disk, takes no snapshot, never
// truncates its log, has no key order, and cannot recognize a retry.

const dragonboatCommand = "dragonboat-server"

// runDragonboatServer takes the arguments that startDragonboat passes.
func runDragonboatServer(ctx context.Context) error {
	heap.FollowAllocation(ctx) // as in a splitkv node
	replicaID, _ := strconv.ParseUint(os.Args[2], 10, 64)
	dataDirectory, clientAddress, members := os.Args[3], os.Args[4], map[uint64]dragonboat.Target{}
	for index, address := range os.Args[5:] {
		members[uint64(index+1)] = address
	}
	host, err := dragonboat.NewNodeHost(config.NodeHostConfig{
		NodeHostDir: dataDirectory, RaftAddress: members[replicaID], RTTMillisecond: 100,
		Expert: config.ExpertConfig{LogDBFactory: tan.Factory},
	})
	if err != nil {
		return err
	}
	group := config.Config{ShardID: 1, ReplicaID: replicaID, HeartbeatRTT: 1, ElectionRTT: 10, PreVote: true, CheckQuorum: true}
	if err := host.StartReplica(members, false, func(uint64, uint64) statemachine.IStateMachine {
		return &seatTable{indexes: map[[keyBytes]byte]uint32{}}
	}, group); err != nil {
		return err
	}
	for leaderID := uint64(0); leaderID != replicaID; leaderID, _, _, _ = host.GetLeaderID(group.ShardID) {
		time.Sleep(10 * time.Millisecond)
	}
	listener, err := net.Listen("tcp", clientAddress)
	for err == nil {
		var socket net.Conn
		if socket, err = listener.Accept(); err == nil {
			proposals := make(chan *dragonboat.RequestState, maxDragonboatDepth)
			go proposeBatches(host, group.ShardID, socket, proposals)
			go sendAnswers(socket, proposals)
		}
	}
	return err
}

// proposeBatches logs each batch after the leader's time.
func proposeBatches(host *dragonboat.NodeHost, shardID uint64, socket net.Conn, proposals chan<- *dragonboat.RequestState) {
	defer close(proposals)
	reader, session := bufio.NewReaderSize(socket, 16<<10), host.GetNoOPSession(shardID)
	for count := make([]byte, 4); ; {
		if _, err := io.ReadFull(reader, count); err != nil {
			return
		}
		command := make([]byte, 8+recordBytes*int(binary.LittleEndian.Uint32(count)))
		binary.LittleEndian.PutUint64(command, uint64(time.Now().UnixNano()))
		if _, err := io.ReadFull(reader, command[8:]); err != nil {
			return
		}
		proposal, err := host.Propose(session, command, requestTimeout)
		if err != nil {
			return
		}
		proposals <- proposal
	}
}

func sendAnswers(socket net.Conn, proposals <-chan *dragonboat.RequestState) {
	defer socket.Close()
	for proposal := range proposals {
		outcome := <-proposal.AppliedC()
		if proposal.Release(); !outcome.Completed() {
			return
		}
		if _, err := socket.Write(outcome.GetResult().Data); err != nil {
			return
		}
	}
}

const seatsPerBlock = 8192

type seat struct {
	expiryNanos uint64
	value       [valueBytes]byte
}

// seatTable holds no pointer for each seat, so the garbage collector skips it.
type seatTable struct {
	// The nil interface supplies the methods for reads and snapshots, which nothing calls.
	statemachine.IStateMachine
	indexes map[[keyBytes]byte]uint32
	blocks  []*[seatsPerBlock]seat
}

func (s *seatTable) findOrAddSeat(key [keyBytes]byte) *seat {
	index, exists := s.indexes[key]
	if !exists {
		index = uint32(len(s.indexes))
		if s.indexes[key] = index; index%seatsPerBlock == 0 {
			s.blocks = append(s.blocks, new([seatsPerBlock]seat))
		}
	}
	return &s.blocks[index/seatsPerBlock][index%seatsPerBlock]
}

func (s *seatTable) Update(entry statemachine.Entry) (statemachine.Result, error) {
	nowNanos := binary.LittleEndian.Uint64(entry.Cmd)
	answers := make([]byte, 0, len(entry.Cmd)/8)
	for record := range slices.Chunk(entry.Cmd[8:], recordBytes) {
		if current := s.findOrAddSeat([keyBytes]byte(record)); current.expiryNanos > nowNanos {
			answers = append(append(answers, answerConflict), current.value[:]...)
		} else {
			*current = seat{nowNanos + uint64(holdTTL), [valueBytes]byte(record[keyBytes:])}
			answers = append(answers, answerApplied)
		}
	}
	return statemachine.Result{Data: answers}, nil
}
