package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
)

// dialTimeout allows for a node that thousands of clients dial together.
const dialTimeout = 10 * time.Second

// greetedSocket has delivered the node's first batch, which holds the cluster's time.
type greetedSocket struct {
	*rpc.Conn
	greeting pb.ResponseBatch
}

// connectEndpoints pins the cluster, and opens the first connections.
func (c *Client) connectEndpoints(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, c.getTimeout(ctx))
	defer cancel()
	var cause error
	for backoff := minRedialBackoff; ; backoff = min(2*backoff, maxRedialBackoff) {
		err := c.discoverCluster(ctx)
		if err == nil {
			return nil
		}
		// An earlier refusal explains more than the timeout does.
		if cause == nil || !errors.Is(err, ctx.Err()) {
			cause = err
		}
		select {
		case <-time.After(backoff/2 + rand.N(backoff)):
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
	c.mutex.Lock()
	defer c.unlock()
	err := discoveryErr
	for index, socket := range sockets {
		if socket != nil && discoveryErr != nil {
			socket.Close()
		} else if socket != nil {
			err = errors.Join(err, c.addConnection(c.pool.addNode(endpoints[index]), socket))
		}
	}
	if len(c.pool.ready) > 0 {
		return nil
	}
	return err
}

// startDial implements pool.startDial.
func (c *Client) startDial(n *node, delay time.Duration) func() {
	delayContext, expedite := context.WithTimeout(c.lifetime, delay)
	c.goroutines.Go(func() {
		<-delayContext.Done()
		c.connectNode(n)
	})
	return expedite
}

// connectNode ends with markReady or markFailed.
func (c *Client) connectNode(n *node) {
	c.mutex.Lock()
	n.expediteDial = nil
	c.unlock()

	socket, err := c.openSocket(c.lifetime, n.address)
	c.mutex.Lock()
	defer c.unlock()
	if err == nil {
		err = c.addConnection(n, socket)
	}
	if c.lastDialError = err; err != nil {
		c.pool.markFailed(n, readClock())
	}
}

// openSocket connects to address; ctx bounds only that.
func (c *Client) openSocket(ctx context.Context, address string) (*greetedSocket, error) {
	c.mutex.Lock()
	c.stats.DialCount++
	c.unlock()
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := rpc.DialKV(ctx, address, c.config.TLS, c.pin.GetClusterID())
	if err != nil {
		return nil, err
	}
	socket := &greetedSocket{Conn: conn}
	stop := context.AfterFunc(ctx, func() { conn.Close() })
	if err = conn.Receive(&socket.greeting); !stop() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("read first batch from %s: %w", address, err)
	}
	return socket, nil
}

// addConnection takes ownership of socket, and uses it if it has reached the client's cluster.
func (c *Client) addConnection(n *node, socket *greetedSocket) error {
	ctx, cancel := c.newConnectionContext(socket.Conn)
	context.AfterFunc(ctx, func() { socket.Close() })
	connection := &connection{node: n, sender: sender{client: c, socket: socket.Conn, close: cancel}}
	err := c.pin.Admit(socket.Reached)
	if err == nil {
		err = c.startReceiving(connection)
	}
	if err != nil {
		cancel()
		return fmt.Errorf("%s: %w", n.address, err)
	}
	now := readClock()
	c.recordContact(connection, &socket.greeting, now)
	c.pool.markReady(n, connection)
	c.waiting.pollNow(now)
	return nil
}

// newConnectionContext ends with the client, or when the node's certificate expires.
func (c *Client) newConnectionContext(conn *rpc.Conn) (context.Context, context.CancelFunc) {
	if secured, isTLS := conn.Conn.(*tls.Conn); isTLS {
		if chains := secured.ConnectionState().VerifiedChains; len(chains) > 0 {
			return context.WithDeadline(c.lifetime, security.GetExpiry(chains))
		}
	}
	return context.WithCancel(c.lifetime)
}
