package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
)

// Free ports come from below the kernel's ephemeral range, so that no outgoing
// connection takes the port of a node while the node is down.
const (
	firstFreePort = 10_000
	freePortCount = 22_000
)

// portCursor keeps this process's clusters apart; its random origin keeps processes apart.
var (
	portOrigin = rand.IntN(freePortCount)
	portCursor atomic.Int64
)

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// FindFreeAddress returns a loopback address on which nothing listens.
func FindFreeAddress() (address string, err error) {
	for range freePortCount {
		address = formatAddress(firstFreePort + (portOrigin+int(portCursor.Add(1)))%freePortCount)
		if err = checkBindable(address); err == nil {
			return address, nil
		}
	}
	return "", err
}

// reserveAddress checks a node's port before any node starts. Otherwise a node
// could join the cluster of whichever program holds another node's port.
func reserveAddress(basePort, index int) (string, error) {
	if basePort == 0 {
		return FindFreeAddress()
	}
	address := formatAddress(basePort + index)
	return address, checkBindable(address)
}

func checkBindable(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}
