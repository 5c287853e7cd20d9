package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Free ports come from below the kernel's ephemeral range, so that no outgoing
// connection takes the port of a node while the node is down.
const (
	firstFreePort = 10_000
	freePortCount = 22_000
)

// reservations holds a UDP socket for each address that FindFreeAddress has
// returned. It locks the port number against every other caller on the machine,
// while it leaves the TCP port to the node. The kernel releases it at exit.
var reservations sync.Map

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// FindFreeAddress returns a loopback address on which nothing listens. Until this
// process exits, no other call returns it, in any process, even while its node is down.
func FindFreeAddress() (address string, err error) {
	origin := rand.IntN(freePortCount)
	for offset := range freePortCount {
		address = formatAddress(firstFreePort + (origin+offset)%freePortCount)
		if err = lockAddress(address); err == nil {
			return address, nil
		}
	}
	return "", err
}

func lockAddress(address string) error {
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	if err := checkBindable(address); err != nil {
		return errors.Join(err, lock.Close())
	}
	reservations.Store(address, lock)
	return nil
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
