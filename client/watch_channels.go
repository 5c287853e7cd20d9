package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// watchesPerSelection consecutive watches use one node, and so share its messages.
const watchesPerSelection = 1024

// watchChannels shares one call of WatchMany for each node among a client's watches. A channel is open while a watch uses it.
type watchChannels struct {
	mutex     sync.Mutex
	byAddress map[string]*watchChannel
	// The next remainingCount watches go to address.
	address        string
	remainingCount int
}

type watchChannel struct {
	address     string
	cancel      context.CancelFunc
	hasCommands chan struct{}

	// mutex may be taken while that of watchChannels is held.
	mutex    sync.Mutex
	lastID   uint64
	watches  map[uint64]chan *pb.WatchUpdate
	commands []*pb.WatchCommand
}

// acquire returns the ID and the updates of a new watch. The caller must call release.
func (p *watchChannels) acquire(address string, tlsConfig *tls.Config, clusterID string) (*watchChannel, uint64, chan *pb.WatchUpdate) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byAddress == nil {
		p.byAddress = map[string]*watchChannel{}
	}
	channel := p.byAddress[address]
	if channel == nil {
		ctx, cancel := context.WithCancel(rpc.WithExpectedIdentity(context.Background(), rpc.Identity{ClusterID: clusterID}))
		channel = &watchChannel{address: address, cancel: cancel, hasCommands: make(chan struct{}, 1), watches: map[uint64]chan *pb.WatchUpdate{}}
		p.byAddress[address] = channel
		go func() { p.failWatches(channel, channel.runCall(ctx, tlsConfig)) }()
	}
	channel.mutex.Lock()
	defer channel.mutex.Unlock()
	// Beside the responses, it has room for the watch's error, the call's, and an interruption.
	updates := make(chan *pb.WatchUpdate, pb.MaxUnacknowledgedWatchResponses+3)
	channel.lastID++
	channel.watches[channel.lastID] = updates
	return channel, channel.lastID, updates
}

func (p *watchChannels) release(channel *watchChannel, id uint64) {
	channel.sendCommand(&pb.WatchCommand{WatchId: id})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	channel.mutex.Lock()
	defer channel.mutex.Unlock()
	if delete(channel.watches, id); len(channel.watches) == 0 {
		p.closeLocked(channel)
	}
}

func (p *watchChannels) closeLocked(channel *watchChannel) {
	if channel.cancel(); p.byAddress[channel.address] == channel {
		delete(p.byAddress, channel.address)
	}
}

func (p *watchChannels) failWatches(channel *watchChannel, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closeLocked(channel)
	channel.mutex.Lock()
	defer channel.mutex.Unlock()
	failure := status.Convert(err)
	for _, updates := range channel.watches {
		offerUpdate(updates, &pb.WatchUpdate{ErrorCode: uint32(failure.Code()), ErrorMessage: failure.Message()})
	}
}

// offerUpdate reports whether updates had room.
func offerUpdate(updates chan<- *pb.WatchUpdate, update *pb.WatchUpdate) bool {
	select {
	case updates <- update:
		return true
	default:
		return false
	}
}

// runCall returns why the call has ended.
func (c *watchChannel) runCall(ctx context.Context, tlsConfig *tls.Config) error {
	conn, err := rpc.Dial(c.address, tlsConfig)
	if err != nil {
		return err
	}
	defer conn.Close()
	stream, err := pb.NewWatchClient(conn).WatchMany(ctx)
	if err != nil {
		return err
	}
	go c.runSender(ctx, stream)
	for {
		batch, err := stream.Recv()
		if err == nil {
			err = c.deliverUpdates(batch.Updates)
		}
		if err != nil {
			return err
		}
	}
}

func (c *watchChannel) deliverUpdates(updates []*pb.WatchUpdate) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var lastResponse []byte
	for _, update := range updates {
		if len(update.Response) == 0 {
			update.Response = lastResponse
		}
		lastResponse = update.Response
		if receiver := c.watches[update.WatchId]; receiver != nil && !offerUpdate(receiver, update) {
			return fmt.Errorf("watch %d has over %d unacknowledged responses", update.WatchId, pb.MaxUnacknowledgedWatchResponses)
		}
	}
	return nil
}

// sendCommand does not block.
func (c *watchChannel) sendCommand(command *pb.WatchCommand) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.commands = append(c.commands, command); len(c.commands) == 1 {
		c.hasCommands <- struct{}{} // It has room: commands are taken only after the previous signal.
	}
}

func (c *watchChannel) runSender(ctx context.Context, stream pb.Watch_WatchManyClient) {
	for {
		select {
		case <-c.hasCommands:
		case <-ctx.Done():
			return
		}
		c.mutex.Lock()
		commands := c.commands
		c.commands = nil
		c.mutex.Unlock()
		for _, command := range commands {
			if stream.Send(command) != nil {
				return // Recv returns the cause.
			}
		}
	}
}

// selectAddress returns a random one of candidates.
func (p *watchChannels) selectAddress(candidates []string) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.remainingCount == 0 || !slices.Contains(candidates, p.address) {
		p.address, p.remainingCount = candidates[rand.N(len(candidates))], watchesPerSelection
	}
	p.remainingCount--
	return p.address
}
