package client

import (
	"context"

	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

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

// refreshClusterVersion repeats the handshake with one connected member, because only that tells the version.
func (c *Client) refreshClusterVersion(ctx context.Context) {
	var address string
	c.mutex.Lock()
	for _, connection := range c.connections {
		if connection != nil && connection.sender.socket.Reached.ClusterVersion != 0 {
			address = connection.node.Address
		}
	}
	c.unlock()
	if address == "" {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	// A member that does not answer leaves the version as it was known.
	if conn, err := rpc.DialKV(ctx, address, c.config.TLS, c.pin.GetClusterID()); err == nil {
		conn.Close()
		_ = c.pin.Admit(conn.Reached)
	}
}
