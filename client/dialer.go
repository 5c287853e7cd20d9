package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
)

// dialTimeout allows for a node that thousands of clients dial together.
const dialTimeout = 10 * time.Second

// greetedSocket has delivered the node's first batch, which holds the cluster's time.
type greetedSocket struct {
	*rpc.Conn
	greeting *pb.ResponseBatch
}

// socketAdopter takes ownership of socket, which has reached address.
type socketAdopter func(address string, socket *greetedSocket) error

// dialer opens sockets to the nodes of one cluster. It is safe for concurrent use.
type dialer struct {
	config Config
	pin    *rpc.ClusterPin
	// seed selects the client's home gateways.
	seed      uint64
	dialCount atomic.Uint64
}

func newDialer(config Config) *dialer {
	return &dialer{config: config, pin: rpc.NewClusterPin(config.ClusterID), seed: rand.Uint64() | 1}
}

// connectEndpoints pins the cluster, and opens the first connections.
func (d *dialer) connectEndpoints(ctx context.Context, timeout time.Duration, adoptSocket socketAdopter) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var cause error
	for failureCount := 0; ; failureCount++ {
		err := d.discoverCluster(ctx, adoptSocket)
		if err == nil {
			return nil
		}
		// An earlier refusal explains more than the timeout does. A dial sees the deadline before ctx has ended.
		if deadline, _ := ctx.Deadline(); cause == nil || ctx.Err() == nil && time.Now().Before(deadline) {
			cause = err
		}
		if _, isRefused := errors.AsType[*rpc.UnsupportedReleaseError](err); isRefused {
			cancel()
		}
		select {
		case <-time.After(nodeselect.GetRedialDelay(failureCount, rand.Float64())):
		case <-ctx.Done():
			message := fmt.Sprintf("cannot connect to any of %v: %v", d.config.Endpoints, cause)
			return &RejectedError{Reason: ReasonUnavailable, Message: strings.ReplaceAll(message, "\n", "; "), cause: cause}
		}
	}
}

// discoverCluster returns nil once it has added a connection.
func (d *dialer) discoverCluster(ctx context.Context, adoptSocket socketAdopter) error {
	endpoints := slices.Compact(slices.Sorted(slices.Values(rpc.ExpandEndpoints(ctx, d.config.Endpoints...))))
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	sockets := make([]*greetedSocket, len(endpoints))
	discoveryErr := d.pin.Discover(ctx, endpoints, func(ctx context.Context, index int) (_ rpc.Identity, err error) {
		if sockets[index], err = d.openSocket(ctx, endpoints[index]); err != nil {
			return rpc.Identity{}, err
		}
		return sockets[index].Reached, nil
	})
	err, isConnected := discoveryErr, false
	for index, socket := range sockets {
		if socket != nil && discoveryErr != nil {
			socket.Close()
		} else if socket != nil {
			addErr := adoptSocket(endpoints[index], socket)
			err, isConnected = errors.Join(err, addErr), isConnected || addErr == nil
		}
	}
	if isConnected {
		return nil
	}
	return err
}

// openSocket connects to address; ctx bounds only that.
func (d *dialer) openSocket(ctx context.Context, address string) (*greetedSocket, error) {
	d.dialCount.Add(1)
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := rpc.DialFrames(ctx, address, d.config.TLS, rpc.ProtocolKV,
		&peerpb.Hello{ClusterId: d.pin.GetClusterID(), ClientSeed: d.seed, ClientZone: d.config.Zone})
	if err != nil {
		return nil, err
	}
	socket := &greetedSocket{Conn: conn}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	if socket.greeting, err = conn.ReceiveGreeting(address); !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("handshake with %s: %w", address, err)
	}
	return socket, nil
}

// newConnectionContext ends with lifetime, or when the node's certificate is no longer trusted.
func (d *dialer) newConnectionContext(lifetime context.Context, conn *rpc.Conn) (context.Context, context.CancelFunc) {
	if secured, isTLS := conn.Conn.(*tls.Conn); isTLS {
		return security.WatchServer(lifetime, d.config.TLS, secured.ConnectionState())
	}
	return context.WithCancel(lifetime)
}
