package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/finchline/splitkv/bench/peers/internal/servers"
)

// startValkey starts a primary with two replicas, which all sync their logs.
// Snapshots and log rewrites are off, which spares Valkey its forks.
func startValkey(ctx context.Context, o *options, group *servers.Group, _ int) (connectFunc, error) {
	primary := group.ClientAddresses[0]
	_, primaryPort, _ := net.SplitHostPort(primary)
	for index, address := range group.ClientAddresses {
		host, port, _ := net.SplitHostPort(address)
		arguments := []string{
			o.valkeyBinary, "--bind", host, "--port", port, "--dir", group.GetDataDirectory(index),
			"--appendonly", "yes", "--appendfsync", "always", "--auto-aof-rewrite-percentage", "0", "--save", "",
			"--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0",
		}
		if index > 0 {
			arguments = append(arguments, "--replicaof", host, primaryPort)
		}
		if err := group.Start(index, arguments...); err != nil {
			return nil, err
		}
	}
	var socket net.Conn
	if err := servers.WaitUntil(ctx, func() (err error) { socket, err = net.Dial("tcp", primary); return err }); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	reader := bufio.NewReader(socket)
	exchange := func(commands string, expectedReplies ...string) error {
		if _, err := io.WriteString(socket, commands); err != nil {
			return err
		}
		return readReplies(reader, expectedReplies...)
	}
	if err := exchange("SET ready 1\r\nWAITAOF 1 2 30000\r\n", "+OK", "*2", ":1", ":2"); err != nil {
		return nil, err
	}
	// A replica reports its synced offset once a second, or when a WAIT asks, and
	// then as of its previous sync. So the last WAITAOF needs a later question.
	go func() {
		for ticks := time.Tick(time.Millisecond); exchange("PUBLISH ack 1\r\nWAIT 1 1000\r\n", ":", ":") == nil; {
			<-ticks
		}
	}()
	// WAITAOF blocks its connection, so a second batch would only wait.
	return newBatchConnector(primary, valkeyProtocol{}, 1), nil
}

// readReplies reads one line for each of expectedPrefixes.
func readReplies(reader *bufio.Reader, expectedPrefixes ...string) error {
	for _, prefix := range expectedPrefixes {
		if line, err := reader.ReadSlice('\n'); err != nil {
			return err
		} else if !bytes.HasPrefix(line, []byte(prefix)) {
			return fmt.Errorf("reply is %q; expected %q", line, prefix)
		}
	}
	return nil
}

// valkeyProtocol ends each batch with a WAITAOF for the primary and one replica.
type valkeyProtocol struct{}

var (
	setPrefix   = fmt.Sprintf("*7\r\n$3\r\nSET\r\n$%d\r\n", keyBytes)
	valuePrefix = fmt.Sprintf("\r\n$%d\r\n", valueBytes)
	setSuffix   = fmt.Sprintf("\r\n$2\r\nNX\r\n$3\r\nGET\r\n$2\r\nPX\r\n$%d\r\n%d\r\n",
		len(fmt.Sprint(holdTTL.Milliseconds())), holdTTL.Milliseconds())
)

func (valkeyProtocol) appendBatch(buffer []byte, batch []holdID) []byte {
	for _, id := range batch {
		record := id.appendRecord(make([]byte, 0, recordBytes))
		buffer = append(append(buffer, setPrefix...), record[:keyBytes]...)
		buffer = append(append(append(buffer, valuePrefix...), record[keyBytes:]...), setSuffix...)
	}
	return append(buffer, "WAITAOF 1 1 0\r\n"...)
}

func (valkeyProtocol) readAnswers(reader *bufio.Reader, batch []holdID, t *trial) error {
	conflictingValues := make([][]byte, len(batch))
	for index := range batch {
		switch line, err := reader.ReadSlice('\n'); {
		case err != nil:
			return err
		case string(line) == valuePrefix[2:]:
			value := make([]byte, valueBytes+len("\r\n"))
			if _, err := io.ReadFull(reader, value); err != nil {
				return err
			}
			conflictingValues[index] = value[:valueBytes]
		case string(line) != "$-1\r\n":
			return fmt.Errorf("reply to SET is %q", line)
		}
	}
	// Without a timeout, WAITAOF returns only once it has its counts.
	if err := readReplies(reader, "*2", ":1", ":"); err != nil {
		return err
	}
	for index, id := range batch {
		t.recordAnswer(id, conflictingValues[index])
	}
	return nil
}
