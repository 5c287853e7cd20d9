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
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/bootid"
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
	// TLS is nil for plaintext.
	TLS *tls.Config
	// Timeout bounds a call whose context has no deadline. The default is 10 s.
	Timeout time.Duration
	// AttemptTimeout is how long a node may leave a request unanswered before
	// the client tries another node. After a quarter of it, the client asks
	// another replica whether the leader has changed. The default is 1 s.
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
	// were sent, plus probes for a new leader and queries for routes.
	RequestCount, AttemptCount uint64
	// WriteCount and WriteAttemptCount are the part of those that are writes.
	WriteCount, WriteAttemptCount uint64
	// RouteUpdateCount counts the routes adopted. They arrive with responses,
	// or in pages once many requests lack one.
	RouteUpdateCount uint64
	// DialCount counts connection attempts.
	DialCount uint64
	// RelayedAttemptCount is the part of AttemptCount sent while a leader advised relays.
	RelayedAttemptCount uint64
}

// Client is one identity with its own route cache and connections.
type Client struct {
	config     Config
	pin        *rpc.ClusterPin
	goroutines sync.WaitGroup
	lifetime   context.Context // canceled by Close, under mutex
	cancel     context.CancelFunc

	// senderMutex lets one sender at a time wait for mutex.
	senderMutex sync.Mutex
	// mutex guards the rest, and every call and connection. It is released
	// with unlock, which runs the callbacks of the calls that finished.
	mutex         sync.Mutex
	closed        bool
	selector      *nodeselect.Selector
	connections   []*connection // by Node.Index
	dialTimer     *time.Timer
	dialTime      time.Duration // when dialTimer fires
	schedule      schedule      // every unfinished call
	inFlight      attemptTable
	waiting       waitQueues
	recheck       recheckPacer
	finished      callList
	inlineSender  *sender // whose batch unlock sends
	pendingBytes  int
	writeID       pb.WriteID // the identity; the rest is overwritten for each attempt
	window        retry.Window
	budget        retry.Budget
	throttle      retry.Throttle
	limits        retry.InFlightLimits
	clusterEpoch  ids.Timestamp // the cluster's time when readClock returned zero
	wallEpoch     ids.Timestamp // the same by the local wall clock, which no node can mislead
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
		writeID:   pb.WriteID{ClientHigh: binary.BigEndian.Uint64(id[:8]), ClientLow: binary.BigEndian.Uint64(id[8:])},
		wallEpoch: readWallEpoch(),
		dialTime:  nodeselect.Never,
		pin:       rpc.NewClusterPin(config.ClusterID),
	}
	c.writeID.ClockId = uint32(bootid.GetClockID())
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.selector = nodeselect.New(nodeselect.Options{
		Endpoints: config.Endpoints, AttemptTimeout: config.AttemptTimeout, Budget: &c.budget, Seed: c.writeID.ClientLow,
	})
	c.dialTimer = time.AfterFunc(nodeselect.Never, c.startDials)
	c.waiting = waitQueues{schedule: &c.schedule, queues: map[waitKey]*list.List{}}
	c.schedule.onTimer = c.wakeDueCalls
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

// ClusterID returns the ID of the cluster that the client uses. It is empty only
// while every node reached runs a release that does not report it.
func (c *Client) ClusterID() string { return c.pin.GetClusterID() }

// Stats returns the client's counters.
func (c *Client) Stats() Stats {
	c.mutex.Lock()
	defer c.unlock()
	c.stats.RouteUpdateCount = c.selector.RouteUpdateCount
	return c.stats
}

// Close ends every unfinished request as rejected or unknown, and closes the
// connections. It must not be called from a Submit callback.
func (c *Client) Close() {
	c.mutex.Lock()
	c.closed = true
	c.cancel()
	for _, call := range c.schedule.listCalls() {
		c.finishCall(call, call.retry.Abort(closedMessage))
	}
	c.schedule.stopTimer()
	c.dialTimer.Stop()
	c.unlock()
	c.goroutines.Wait()
}

const closedMessage = "the client is closed"

// unlock releases the mutex, then does the sending and reports the results that
// were decided under it, so that a callback may submit again.
func (c *Client) unlock() {
	call, sender := c.finished.first, c.inlineSender
	c.finished, c.inlineSender = callList{}, nil
	if dialTime := c.selector.GetNextDialTime(); dialTime < c.dialTime && !c.closed {
		c.dialTime = dialTime
		c.dialTimer.Reset(dialTime - readClock())
	}
	if sender != nil {
		sender.sendInline()
	}
	c.mutex.Unlock()
	for ; call != nil; call = call.next {
		call.done(call.result)
	}
}

var clockEpoch = time.Now()

// readClock reads the monotonic clock. Every instant in this package is one of
// its readings.
var readClock = func() time.Duration { return time.Since(clockEpoch) }

// readWallEpoch returns the wall clock's time when readClock returned zero.
func readWallEpoch() ids.Timestamp {
	now := time.Now()
	return ids.NewTimestamp(now).Add(-now.Sub(clockEpoch))
}
