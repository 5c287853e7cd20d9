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
	"container/list"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/protocol/nodeselect"
	"github.com/finchline/splitkv/internal/protocol/retry"
	"github.com/finchline/splitkv/internal/protocol/rpc"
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
	// MaxPendingRequests and MaxPendingBytes bound the unfinished requests. A
	// request past either is rejected at once. The defaults are 131,072 and 256 MiB.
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
	config     Config
	pin        *rpc.ClusterPin
	goroutines sync.WaitGroup
	lifetime   context.Context // canceled by Close
	cancel     context.CancelFunc

	// idHigh, and idLow plus a shard's ID, identify the client in each WriteID.
	idHigh, idLow uint64
	dialCount     atomic.Uint64
	timer         wakeTimer
	inbox         inbox
	watchChannels watchChannels

	// mutex guards the rest, and every call and connection. It covers decisions
	// only, and is released with unlock, which then runs their effects.
	mutex         sync.Mutex
	effects       effects
	closed        bool
	selector      *nodeselect.Selector
	connections   []*connection // by Node.Index
	schedule      schedule      // every unfinished call
	waiting       waitQueues
	pendingBytes  int
	windows       map[ids.ShardID]*retry.Window
	budget        retry.Budget
	limits        retry.InFlightLimits
	clusterTime   timeReading
	wallEpoch     ids.Timestamp // the local wall clock when readClock returned zero, which no node can mislead
	lastDialError error
	stats         Stats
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

	var id [16]byte
	rand.Read(id[:])
	c := &Client{
		config:    config,
		windows:   map[ids.ShardID]*retry.Window{},
		idHigh:    binary.BigEndian.Uint64(id[:8]),
		idLow:     binary.BigEndian.Uint64(id[8:]),
		wallEpoch: readWallEpoch(),
		pin:       rpc.NewClusterPin(config.ClusterID),
	}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.selector = nodeselect.New(nodeselect.Options{
		Endpoints: config.Endpoints, AttemptTimeout: config.AttemptTimeout, Budget: &c.budget, Seed: c.idLow,
	})
	c.timer.timer = time.AfterFunc(nodeselect.Never, c.handleTimer)
	c.timer.wakeTime.Store(int64(nodeselect.Never))
	c.waiting = waitQueues{schedule: &c.schedule, queues: map[waitKey]*list.List{}}
	if err := c.connectEndpoints(ctx); err != nil {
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
	return c.config.Timeout
}

// ClusterID returns the ID of the cluster that the client uses.
func (c *Client) ClusterID() string { return c.pin.GetClusterID() }

// Stats returns the client's counters.
func (c *Client) Stats() Stats {
	c.mutex.Lock()
	defer c.unlock()
	c.stats.RouteUpdateCount, c.stats.DialCount = c.selector.RouteUpdateCount.Load(), c.dialCount.Load()
	return c.stats
}

// Close ends every unfinished request as rejected or unknown, and closes the
// connections. It must not be called from a Submit callback.
func (c *Client) Close() {
	c.mutex.Lock()
	c.closed = true
	for _, call := range c.schedule.listCalls() {
		c.finishCall(call, call.retry.Abort(closedMessage))
	}
	c.timer.wakeTime.Store(0)
	c.unlock()
	c.timer.reset()
	c.cancel()
	c.goroutines.Wait()
}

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
