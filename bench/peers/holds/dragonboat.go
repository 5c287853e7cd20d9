package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/finchline/splitkv/bench/peers/internal/servers"
)

const maxDragonboatDepth = 16

// startDragonboat runs this program as the servers; see dragonboat_server.go.
func startDragonboat(ctx context.Context, o *options, group *servers.Group, holdCount int) (connectFunc, error) {
	program, err := os.Executable()
	if err != nil {
		return nil, err
	}
	// Dragonboat reads this file from its working directory. Its default queues drop proposals of 5,000 clients.
	const settings = `{"IncomingProposalQueueLength": 16384, "ReceiveQueueLength": 16384, "SendQueueLength": 16384}`
	if err := os.WriteFile(filepath.Join(group.Directory, "dragonboat-soft-settings.json"), []byte(settings), 0o600); err != nil {
		return nil, err
	}
	for index, address := range group.ClientAddresses {
		arguments := []string{program, dragonboatCommand, strconv.Itoa(index + 1), group.GetDataDirectory(index), address, strconv.Itoa(holdCount)}
		if err := group.Start(index, append(arguments, group.PeerAddresses...)...); err != nil {
			return nil, err
		}
	}
	index := 0
	err = servers.WaitUntil(ctx, func() error { // Only the leader listens.
		index = (index + 1) % servers.Count
		socket, err := net.Dial("tcp", group.ClientAddresses[index])
		if err != nil {
			return err
		}
		return socket.Close()
	})
	return newBatchConnector(group.ClientAddresses[index], dragonboatProtocol{}, o.dragonboatDepth), err
}

// dragonboatProtocol sends a 32-bit count and that many records. The answer to
// each is answerApplied, or answerConflict and the seat's value.
type dragonboatProtocol struct{}

const (
	answerApplied byte = iota
	answerConflict
)

func (dragonboatProtocol) appendBatch(buffer []byte, batch []holdID) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(batch)))
	for _, id := range batch {
		buffer = id.appendRecord(buffer)
	}
	return buffer
}

func (dragonboatProtocol) readAnswers(reader *bufio.Reader, batch []holdID, t *trial) error {
	for _, id := range batch {
		var value []byte
		answer, err := reader.ReadByte()
		if answer == answerConflict {
			value, err = reader.Peek(valueBytes)
		}
		if err != nil {
			return err
		}
		t.recordAnswer(id, value)
		_, _ = reader.Discard(len(value)) // Cannot fail after Peek.
	}
	return nil
}
