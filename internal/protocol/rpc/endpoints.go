package rpc

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync"
)

// ipSeparator joins host:port and one of the host's IP addresses. Every dial of this
// package then connects to that IP address, and verifies the certificate for the host.
const ipSeparator = "@"

// ExpandEndpoints replaces each host:port whose host has several IP addresses, such as a
// name of all nodes, with one endpoint for each. It keeps a host that it cannot resolve before ctx ends.
func ExpandEndpoints(ctx context.Context, endpoints ...string) []string {
	return systemResolver.expandEndpoints(ctx, endpoints)
}

func (r *hostResolver) expandEndpoints(ctx context.Context, endpoints []string) []string {
	expansions := make([][]string, len(endpoints))
	var lookups sync.WaitGroup
	for index, endpoint := range endpoints {
		expansions[index] = []string{endpoint}
		host, _, err := net.SplitHostPort(endpoint)
		if err != nil || host == "" || net.ParseIP(host) != nil || strings.Contains(endpoint, ipSeparator) {
			continue
		}
		lookups.Go(func() {
			ipAddresses, _ := r.resolveHost(ctx, host) // A dial of the endpoint reports the error.
			if ipAddresses = selectLargerFamily(ipAddresses); len(ipAddresses) > 1 {
				expansions[index] = nil
				for _, ipAddress := range ipAddresses {
					expansions[index] = append(expansions[index], endpoint+ipSeparator+ipAddress)
				}
			}
		})
	}
	lookups.Wait()
	return slices.Concat(expansions...)
}

// selectLargerFamily returns the IPv4 or the IPv6 addresses, because one node may have an address of each.
func selectLargerFamily(ipAddresses []string) []string {
	var version4, version6 []string
	for _, ipAddress := range ipAddresses {
		if strings.Contains(ipAddress, ":") {
			version6 = append(version6, ipAddress)
		} else {
			version4 = append(version4, ipAddress)
		}
	}
	if len(version6) > len(version4) {
		return version6
	}
	return version4
}

// splitEndpoint returns the host:port of endpoint, and the IP address that ExpandEndpoints has added, if any.
func splitEndpoint(endpoint string) (address, ipAddress string) {
	address, ipAddress, _ = strings.Cut(endpoint, ipSeparator)
	return address, ipAddress
}
