package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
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

// connectEndpoints pins the cluster, and opens the first connections.
func (c *Client) connectEndpoints(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout(ctx))
	defer cancel()
	var cause error
	for failureCount := 0; ; failureCount++ {
		err := c.discoverCluster(ctx)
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
			message := fmt.Sprintf("cannot connect to any of %v: %v", c.config.Endpoints, cause)
			return &RejectedError{Reason: ReasonUnavailable, Message: strings.ReplaceAll(message, "\n", "; "), cause: cause}
		}
	}
}

// discoverCluster returns nil once it has added a connection.
func (c *Client) discoverCluster(ctx context.Context) error {
	endpoints := slices.Compact(slices.Sorted(slices.Values(c.config.Endpoints)))
	rand.Shuffle(len(endpoints), func(i, j int) { endpoints[i], endpoints[j] = endpoints[j], endpoints[i] })
	sockets := make([]*greetedSocket, len(endpoints))
	discoveryErr := c.pin.Discover(ctx, endpoints, func(ctx context.Context, index int) (_ rpc.Identity, err error) {
		if sockets[index], err = c.openSocket(ctx, endpoints[index]); err != nil {
			return rpc.Identity{}, err
		}
		return sockets[index].Reached, nil
	})
	err, isConnected := discoveryErr, false
	for index, socket := range sockets {
		if socket != nil && discoveryErr != nil {
			socket.Close()
		} else if socket != nil {
			addErr := c.addConnection(c.getNode(endpoints[index]), socket)
			err, isConnected = errors.Join(err, addErr), isConnected || addErr == nil
		}
	}
	if isConnected {
		return nil
	}
	return err
}

func (c *Client) getNode(address string) *nodeselect.Node {
	c.mutex.Lock()
	defer c.unlock()
	return c.selector.AddNode(address)
}

func (c *Client) startDials(now time.Duration) {
	for _, node := range c.selector.TakeDials(now) {
		c.goroutines.Add(1)
		c.effects.addTask(func() { go c.connectNode(node) })
	}
}

func (c *Client) connectNode(node *nodeselect.Node) {
	defer c.goroutines.Done()
	socket, err := c.openSocket(c.lifetime, node.Address)
	if err == nil {
		err = c.addConnection(node, socket)
	}
	if err != nil {
		c.mutex.Lock()
		defer c.unlock()
		now := readClock()
		c.lastDialError = err
		c.selector.MarkFailed(node, now)
		c.waiting.pollAfterChange(node, now)
	}
}

func (c *Client) closeSurplusConnection(now time.Duration) {
	if node := c.selector.FindSurplus(now); node != nil && c.connections[node.Index].attempts.getCount() == 0 {
		c.closeConnection(c.connections[node.Index], net.ErrClosed)
		c.selector.MarkClosed(node, now)
	}
}

// openSocket connects to address; ctx bounds only that.
func (c *Client) openSocket(ctx context.Context, address string) (*greetedSocket, error) {
	c.dialCount.Add(1)
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := rpc.DialFrames(ctx, address, c.config.TLS, rpc.ProtocolKV,
		&peerpb.Hello{ClusterId: c.pin.GetClusterID(), ClientSeed: c.idHigh | 1, ClientZone: c.config.Zone})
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

// addConnection takes ownership of socket, and uses it if it has reached the client's cluster.
func (c *Client) addConnection(node *nodeselect.Node, socket *greetedSocket) error {
	ctx, cancel := c.newConnectionContext(socket.Conn)
	context.AfterFunc(ctx, func() {
		// No call awaits these bytes, which would take a slow link's bandwidth from the next connection.
		if state := socket.Socket.GetSendState(); state.WrittenBytes > state.AcknowledgedBytes+minTransferBytes {
			_ = socket.Socket.Abort() // Fails only on a closed socket.
		}
		socket.Close()
	})
	added := &connection{sender: sender{socket: socket.Conn, close: cancel}}
	err := c.pin.Admit(socket.Reached)
	if err == nil {
		err = c.startReceiving(added)
	}
	if err == nil {
		err = c.markReady(added, node, socket)
	}
	if err != nil {
		cancel()
		return fmt.Errorf("%s: %w", node.Address, err)
	}
	return nil
}

// markReady lets calls use added, unless its receiver has already reported an error.
func (c *Client) markReady(added *connection, node *nodeselect.Node, socket *greetedSocket) error {
	c.mutex.Lock()
	defer c.unlock()
	if added.failure != nil {
		return added.failure
	}
	now := readClock()
	added.node, c.lastDialError = node, nil
	c.recordTime(readBatchTime(socket.greeting, now), true)
	c.connections = append(c.connections, make([]*connection, max(0, node.Index+1-len(c.connections)))...)
	c.connections[node.Index] = added
	for _, address := range socket.MemberAddresses {
		c.selector.AddNode(address)
	}
	c.selector.MarkReady(node, nodeselect.Greeting{NodeID: socket.Reached.NodeID, Release: socket.ReachedRelease, Gateways: socket.Gateways}, now)
	c.selector.RecordAdvice(node, socket.greeting.MinDirectRate, socket.greeting.LeaderRate, now)
	c.waiting.pollAfterChange(node, now)
	c.closeSurplusConnection(now)
	return nil
}

// newConnectionContext ends with the client, or when the node's certificate is no longer trusted.
func (c *Client) newConnectionContext(conn *rpc.Conn) (context.Context, context.CancelFunc) {
	if secured, isTLS := conn.Conn.(*tls.Conn); isTLS {
		return security.WatchServer(c.lifetime, c.config.TLS, secured.ConnectionState())
	}
	return context.WithCancel(c.lifetime)
}
