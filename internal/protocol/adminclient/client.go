// Package adminclient calls the Admin service through whichever of several
// nodes answers, and follows the operations that outlast one call.
package adminclient

import (
	"context"
	"crypto/tls"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// Options configures a Client.
type Options struct {
	Endpoints []string
	// TLS is nil for plaintext.
	TLS *tls.Config
	// DialTimeout bounds the wait for each endpoint; the default is 2 s.
	DialTimeout time.Duration
	// CallTimeout bounds a unary call whose context has no deadline; the default is 10 s.
	CallTimeout time.Duration
}

// Client is an AdminClient that keeps to one endpoint until a call finds it
// unavailable. It never repeats a call that it has sent, because a repeated
// command may mean something else. It is safe for concurrent use.
type Client struct {
	pb.AdminClient
	options  Options
	channels []*grpc.ClientConn
	current  atomic.Int64
}

// New returns a Client that connects on first use.
func New(options Options) (*Client, error) {
	if options.DialTimeout == 0 {
		options.DialTimeout = 2 * time.Second
	}
	if options.CallTimeout == 0 {
		options.CallTimeout = 10 * time.Second
	}
	client := &Client{options: options}
	client.AdminClient = pb.NewAdminClient(client)
	for _, endpoint := range options.Endpoints {
		channel, err := rpc.Dial(endpoint, options.TLS)
		if err != nil {
			return nil, errors.Join(err, client.Close())
		}
		client.channels = append(client.channels, channel)
	}
	return client, nil
}

// Close closes the connections.
func (c *Client) Close() error {
	var err error
	for _, channel := range c.channels {
		err = errors.Join(err, channel.Close())
	}
	return err
}

// Invoke implements grpc.ClientConnInterface.
func (c *Client) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	index, err := c.selectEndpoint(ctx)
	if err != nil {
		return err
	}
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.options.CallTimeout)
		defer cancel()
	}
	err = c.channels[index].Invoke(ctx, method, request, response, options...)
	if IsTransient(err) {
		c.current.Store(int64(index + 1))
	}
	return err
}

// NewStream implements grpc.ClientConnInterface.
func (c *Client) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	index, err := c.selectEndpoint(ctx)
	if err != nil {
		return nil, err
	}
	return c.channels[index].NewStream(ctx, description, method, options...)
}

// selectEndpoint returns the index of the first endpoint that connects.
func (c *Client) selectEndpoint(ctx context.Context) (int, error) {
	var failures []string
	first := int(c.current.Load())
	for offset := range c.channels {
		index := (first + offset) % len(c.channels)
		err := c.connect(ctx, c.channels[index])
		if err == nil {
			c.current.Store(int64(index))
			return index, nil
		}
		failures = append(failures, c.options.Endpoints[index]+": "+status.Convert(err).Message())
	}
	return 0, status.Errorf(codes.Unavailable, "no endpoint is reachable: %s", strings.Join(failures, "; "))
}

func (c *Client) connect(ctx context.Context, channel *grpc.ClientConn) error {
	if channel.GetState() == connectivity.Ready {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.options.DialTimeout)
	defer cancel()
	// gRPC reveals why it cannot connect only in the error of a call.
	if _, err := pb.NewAdminClient(channel).GetNode(ctx, &pb.GetNodeRequest{}); IsTransient(err) {
		return err
	}
	return nil
}

// IsTransient reports whether the same call may succeed later or on another node.
func IsTransient(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded
}
