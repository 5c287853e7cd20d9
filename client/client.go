// Package client is the Go client of splitkv.
//
// A [Client] is safe for concurrent use, and requests from all goroutines share
// its connections and batches, so a process normally needs one. It finds shard
// leaders, follows splits and retries by itself, and a retried write applies at
// most once.
//
// A write ends in one of four ways:
//
//   - a nil error: it was applied, and is durable on a majority;
//   - [*ConflictError]: a condition failed, and nothing was written;
//   - [*RejectedError]: it was not applied and never will be;
//   - [*UnknownError]: time ran out, and it may or may not have applied.
//
// Keys are strings of arbitrary bytes, in bytewise order.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/protocol/routing"
)

// Config configures a Client. Only Endpoints is required.
type Config struct {
	// Endpoints are host:port addresses of any nodes. The client learns the others.
	Endpoints []string
	// ClusterID, if set, is the only cluster that the client uses. The default is
	// the cluster that two Endpoints name, or one if no other answers.
	ClusterID string
	// TLS is nil for plaintext. Its VerifyConnection also runs once a second for
	// each open connection, which an error closes.
	TLS *tls.Config
	// Timeout bounds a call whose context has no deadline. The default is 10 s.
	Timeout time.Duration
	// Zone, if set, is the --zone of the nodes that the client prefers as its gateway.
	Zone string
	// AttemptTimeout bounds how long requests stay on a node that answers nothing
	// while another node does. Most leave after three eighths of it. The default is 1 s.
	AttemptTimeout time.Duration
	// MaxPendingRequests and MaxPendingBytes bound the unfinished requests. Past either, the client rejects at once the
	// new request, or else the newest unsent ones of a larger backlog. The defaults are 131,072 and 256 MiB.
	MaxPendingRequests int
	MaxPendingBytes    int
	// ShareEventLoops receives on a few goroutines that all Clients of the process
	// share, instead of one for each connection. Without it, that begins at the
	// process's 129th connection, because a goroutine's wake-up is faster while there are
	// few (journal/transport.md). It has an effect only on Linux.
	ShareEventLoops bool
	// NaiveRetries retries at once, without delay, jitter or budget. It gains
	// nothing and multiplies an overload; set it only to test a cluster against
	// a retry storm (journal/client-retries.md).
	NaiveRetries bool
}

// Stats counts a Client's work since New.
type Stats struct {
	// RequestCount counts accepted requests, and AttemptCount the times they
	// were sent, plus queries for routes.
	RequestCount, AttemptCount uint64
	// WriteCount and WriteAttemptCount are the part of those that are writes.
	WriteCount, WriteAttemptCount uint64
	// RouteUpdateCount counts the routes adopted. They arrive with responses,
	// or in pages once many requests lack one.
	RouteUpdateCount uint64
	// DialCount counts connection attempts.
	DialCount uint64
	// RelayedAttemptCount is the part of AttemptCount sent through a gateway by choice.
	RelayedAttemptCount uint64
}

// Client is one identity with its own route cache and connections.
type Client struct {
	defaultTimeout time.Duration
	dialer         *dialer
	dispatcher     *dispatcher
	routes         *routing.Table
	watchChannels  watchChannels
}

// New returns a Client once it has reached one of config.Endpoints. ctx bounds
// only that wait.
func New(ctx context.Context, config Config) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.Timeout = cmp.Or(config.Timeout, 10*time.Second)
	config.AttemptTimeout = cmp.Or(config.AttemptTimeout, time.Second)
	config.MaxPendingRequests = cmp.Or(config.MaxPendingRequests, 1<<17)
	config.MaxPendingBytes = cmp.Or(config.MaxPendingBytes, 256<<20)

	c := &Client{defaultTimeout: config.Timeout, dialer: newDialer(config)}
	c.dispatcher = newDispatcher(config, c.dialer)
	c.routes = c.dispatcher.selector.Routes
	if err := c.dialer.connectEndpoints(ctx, c.getTimeout(ctx), c.dispatcher.addInitialConnection); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (config Config) validate() error {
	if len(config.Endpoints) == 0 {
		return errors.New("Config.Endpoints is empty")
	}
	for _, endpoint := range config.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return fmt.Errorf("endpoint %q is not host:port: %w", endpoint, err)
		}
	}
	if config.Timeout < 0 || config.AttemptTimeout < 0 || config.MaxPendingRequests < 0 || config.MaxPendingBytes < 0 {
		return errors.New("Config has a negative timeout or limit")
	}
	if config.AttemptTimeout != 0 && config.AttemptTimeout < time.Millisecond {
		return fmt.Errorf("Config.AttemptTimeout is %v; the minimum is 1ms", config.AttemptTimeout)
	}
	return nil
}

func (c *Client) getTimeout(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline)
	}
	return c.defaultTimeout
}

// ClusterID returns the ID of the cluster that the client uses.
func (c *Client) ClusterID() string { return c.dialer.pin.GetClusterID() }

// Stats returns the client's counters.
func (c *Client) Stats() Stats { return c.dispatcher.getStats() }

// GetClusterTime estimates the present by the cluster's clocks. It is one node's
// own clock only until the client has heard a time that a majority confirms.
func (c *Client) GetClusterTime() time.Time {
	return c.dispatcher.copyClock().clusterTime.epoch.Add(readClock()).Time()
}

// Submit is the asynchronous form of every other method, for callers that keep
// many requests in flight. It never blocks, and calls done exactly once, within
// timeout, with the outcome of the whole request rather than of one attempt.
//
// The client owns request until then, and overwrites its ID, generation, remaining
// time and WriteID. done must not block; it may run before Submit returns. A read or load
// that spans shards is answered for a prefix only, as [pb.Request] describes.
func (c *Client) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	c.dispatcher.startCall(request, timeout, done)
}

// ListCachedRoutes returns the routes that the client has learned, which the caller must not modify.
func (c *Client) ListCachedRoutes() []*pb.Route { return c.routes.List(keys.Range{}) }

// Close ends every unfinished request as rejected or unknown, and closes the
// connections. It must not be called from a Submit callback.
func (c *Client) Close() { c.dispatcher.close() }

const closedMessage = "the client is closed"

var clockEpoch = time.Now()

// readClock reads the monotonic clock. Every instant in this package is one of
// its readings.
var readClock = func() time.Duration { return time.Since(clockEpoch) }

// readWallEpoch returns the wall clock's time when readClock returned zero.
func readWallEpoch() ids.Timestamp {
	now := time.Now()
	return ids.NewTimestamp(now).Add(-now.Sub(clockEpoch))
}
