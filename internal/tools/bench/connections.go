package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/bench/driver"
)

const (
	// bulkTimeout bounds a dial, and one request of the preload or the final scan.
	bulkTimeout         = time.Minute
	bulkConnectionCount = 4
	dialConcurrency     = 128
)

// Connection is one independent client of the store under test.
type Connection interface {
	driver.Client
	Stats() client.Stats
	Close()
}

// Connect opens the index-th connection of a pool.
type Connect func(ctx context.Context, index int) (Connection, error)

// pool is a fixed number of connections, each of which can be replaced under load.
type pool struct {
	connect   Connect
	slots     []poolSlot
	nextIndex atomic.Uint64

	mutex sync.Mutex
	// opened includes replaced connections, which finish their requests.
	opened []Connection
}

type poolSlot struct{ current atomic.Pointer[Connection] }

func (s *poolSlot) Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response)) {
	(*s.current.Load()).Submit(request, timeout, done)
}

func openPool(ctx context.Context, connect Connect, size int) (*pool, error) {
	p := &pool{connect: connect, slots: make([]poolSlot, size)}
	if err := p.reconnectAll(ctx, dialConcurrency); err != nil {
		p.closeAll()
		return nil, err
	}
	return p, nil
}

// reconnectAll gives every slot a new client, which knows no route.
func (p *pool) reconnectAll(ctx context.Context, concurrency int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for index := range p.slots {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
			defer cancel()
			connection, err := p.connect(ctx, index)
			if err != nil {
				return fmt.Errorf("open connection %d: %w", index, err)
			}
			p.slots[index].current.Store(&connection)
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.opened = append(p.opened, connection)
			return nil
		})
	}
	return group.Wait()
}

// learnRoutes reads key through every connection.
func (p *pool) learnRoutes(ctx context.Context, key []byte) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(dialConcurrency)
	for index := range p.slots {
		group.Go(func() error {
			_, err := executeRequest(ctx, &p.slots[index], &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{key}}})
			return err
		})
	}
	return group.Wait()
}

func (p *pool) listClients() []driver.Client {
	clients := make([]driver.Client, len(p.slots))
	for index := range clients {
		clients[index] = &p.slots[index]
	}
	return clients
}

func (p *pool) listOpened() []Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.opened)
}

func (p *pool) sumStats() (sum client.Stats) {
	for _, connection := range p.listOpened() {
		stats := connection.Stats()
		sum.WriteCount += stats.WriteCount
		sum.WriteAttemptCount += stats.WriteAttemptCount
		sum.RouteUpdateCount += stats.RouteUpdateCount
		sum.AttemptCount += stats.AttemptCount
		sum.RelayedAttemptCount += stats.RelayedAttemptCount
		sum.DialCount += stats.DialCount
	}
	return sum
}

func (p *pool) closeAll() {
	for _, connection := range p.listOpened() {
		connection.Close()
	}
}

// executeRequest is a workload.Execute on the connections in turn.
func (p *pool) executeRequest(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	return executeRequest(ctx, &p.slots[p.nextIndex.Add(1)%uint64(len(p.slots))], request)
}

func executeRequest(ctx context.Context, connection driver.Client, request *pb.Request) (*pb.Response, error) {
	key := request.FirstKey()
	responses := make(chan *pb.Response, 1)
	connection.Submit(request, bulkTimeout, func(response *pb.Response) { responses <- response })
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case response := <-responses:
		if response.Outcome != pb.Outcome_OUTCOME_APPLIED {
			return nil, fmt.Errorf("request at key %q ended with %v: %v", key, response.Outcome, response.Failure)
		}
		return response, nil
	}
}
