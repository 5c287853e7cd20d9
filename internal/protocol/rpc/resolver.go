package rpc

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// staleAddressDelay is how long a dial waits for a look-up if an earlier one has succeeded.
const staleAddressDelay = 100 * time.Millisecond

// hostResolver keeps slow name servers out of the timeouts of dials. A silent first
// server delays every look-up by 5 s, so a look-up outlives the dial that began it,
// and later dials use its result. It is safe for concurrent use.
type hostResolver struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group
	// results maps a host to the addresses of its last successful look-up.
	results sync.Map
}

var systemResolver = &hostResolver{lookUpHost: net.DefaultResolver.LookupHost}

func (r *hostResolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	lookup := r.lookups.DoChan(host, func() (any, error) {
		addresses, err := r.lookUpHost(context.WithoutCancel(ctx), host)
		if err == nil {
			r.results.Store(host, addresses)
		}
		return nil, err
	})
	var staleTimeout <-chan time.Time
	if _, isKnown := r.results.Load(host); isKnown {
		staleTimeout = time.After(staleAddressDelay)
	}
	var result singleflight.Result
	select {
	case result = <-lookup:
	case <-staleTimeout:
	case <-ctx.Done():
		return nil, &net.DNSError{Name: host, Err: ctx.Err().Error(), UnwrapErr: ctx.Err(), IsTimeout: true}
	}
	if addresses, isKnown := r.results.Load(host); isKnown {
		return addresses.([]string), nil
	}
	return nil, result.Err
}

// dialTCP tries each IP address of endpoint, with an equal share of the remaining time.
func (r *hostResolver) dialTCP(ctx context.Context, dialer net.Dialer, endpoint string) (connection net.Conn, err error) {
	address, ipAddress := splitEndpoint(endpoint)
	host, port, err := net.SplitHostPort(address)
	if err == nil && ipAddress != "" {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, port))
	}
	if err != nil || host == "" || net.ParseIP(host) != nil {
		return dialer.DialContext(ctx, "tcp", address)
	}
	ipAddresses, err := r.resolveHost(ctx, host)
	for index, ipAddress := range ipAddresses {
		if deadline, ok := ctx.Deadline(); ok {
			dialer.Timeout = time.Until(deadline) / time.Duration(len(ipAddresses)-index)
		}
		if connection, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, port)); err == nil {
			break
		}
	}
	return connection, err
}
