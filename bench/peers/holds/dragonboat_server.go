package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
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
	holdCount, _ := strconv.Atoi(os.Args[5])
	for index, address := range os.Args[6:] {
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
		return newSeatTable(holdCount)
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
