package client

import (
	"crypto/tls"
	"math/rand/v2"
	"slices"
	"sync"

	"google.golang.org/grpc"

	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// maxChannelWatches is below the number of calls that a node allows on one connection.
const maxChannelWatches = 2048

// watchChannels shares gRPC channels among a client's watches. A channel is open while a watch uses it.
type watchChannels struct {
	mutex    sync.Mutex
	channels []*watchChannel
}

type watchChannel struct {
	*grpc.ClientConn
	address    string
	watchCount int
}

func (p *watchChannels) acquire(address string, tlsConfig *tls.Config) (*watchChannel, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.channels, func(open *watchChannel) bool { return open.address == address && open.watchCount < maxChannelWatches })
	if index < 0 {
		conn, err := rpc.Dial(address, tlsConfig)
		if err != nil {
			return nil, err
		}
		index, p.channels = len(p.channels), append(p.channels, &watchChannel{ClientConn: conn, address: address})
	}
	p.channels[index].watchCount++
	return p.channels[index], nil
}

func (p *watchChannels) release(channel *watchChannel) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if channel.watchCount--; channel.watchCount == 0 {
		p.channels = slices.DeleteFunc(p.channels, func(open *watchChannel) bool { return open == channel })
		_ = channel.Close() // It has no call left to fail.
	}
}

// selectWatchAddress returns a random node that the client knows, other than failed if it can.
func (c *Client) selectWatchAddress(failed string) string {
	addresses := c.dispatcher.listAddresses()
	if others := slices.DeleteFunc(addresses, func(address string) bool { return address == failed }); len(others) > 0 {
		return others[rand.N(len(others))]
	}
	return failed
}
