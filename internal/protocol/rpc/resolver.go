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

// nextAddressDelay is that of RFC 8305.
const nextAddressDelay = 250 * time.Millisecond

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

// dialTCP connects to any IP address of endpoint.
func (r *hostResolver) dialTCP(ctx context.Context, dialer net.Dialer, endpoint string) (net.Conn, error) {
	address, ipAddress := splitEndpoint(endpoint)
	host, port, err := net.SplitHostPort(address)
	if err == nil && ipAddress != "" {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, port))
	}
	if err != nil || host == "" || net.ParseIP(host) != nil {
		return dialer.DialContext(ctx, "tcp", address)
	}
	ipAddresses, err := r.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	return dialAny(ctx, ipAddresses, func(ctx context.Context, ipAddress string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", net.JoinHostPort(ipAddress, port))
	})
}

// dialAny returns the first connection to one of ipAddresses, which is not empty. It begins
// each dial after a failure or nextAddressDelay. net.Dialer does so only for its own look-ups.
func dialAny(ctx context.Context, ipAddresses []string, dial func(context.Context, string) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	connections, failures, returned := make(chan net.Conn), make(chan error, len(ipAddresses)), make(chan struct{})
	defer close(returned)
	for startedCount, failedCount := 0, 0; ; {
		var nextStart <-chan time.Time
		if startedCount < len(ipAddresses) {
			go func(ipAddress string) {
				connection, err := dial(ctx, ipAddress)
				if err != nil {
					failures <- err
					return
				}
				select {
				case connections <- connection:
				case <-returned:
					connection.Close()
				}
			}(ipAddresses[startedCount])
			startedCount, nextStart = startedCount+1, time.After(nextAddressDelay)
		}
		select {
		case connection := <-connections:
			return connection, nil
		case err := <-failures:
			if failedCount++; failedCount == len(ipAddresses) {
				return nil, err
			}
		case <-nextStart:
		}
	}
}
