package client

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

const maxVersionDialCount = 6

// identifyOldNode takes a node whose handshake named no cluster, as in a release of cluster version 1.
// It returns the zero Identity only if the node will not say, and the client's cluster may still have such nodes.
func (c *Client) identifyOldNode(ctx context.Context, address string) (rpc.Identity, error) {
	c.refreshClusterVersion(ctx)
	if err := c.pin.Admit(rpc.Identity{}); err != nil {
		return rpc.Identity{}, err
	}
	channel, err := rpc.Dial(address, c.config.TLS)
	if err != nil {
		return rpc.Identity{}, err
	}
	defer channel.Close()
	return adminclient.IdentifyNode(ctx, channel)
}

// refreshClusterVersion repeats the handshake, which alone tells the version, until one member has answered.
func (c *Client) refreshClusterVersion(ctx context.Context) {
	clusterID := c.pin.GetClusterID()
	if clusterID == "" {
		return
	}
	c.mutex.Lock()
	addresses := c.selector.ListAddresses()
	c.unlock()
	// Once the version has risen, every member that runs tells it, so a sample is enough.
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	var dials sync.WaitGroup
	for _, address := range addresses[:min(len(addresses), maxVersionDialCount)] {
		dials.Go(func() {
			// A member that does not answer leaves the version as it was known.
			if conn, err := rpc.DialKV(ctx, address, c.config.TLS, clusterID); err == nil {
				if conn.Close(); conn.Reached.ClusterID != "" && c.pin.Admit(conn.Reached) == nil {
					cancel()
				}
			}
		})
	}
	dials.Wait()
}
