package monitor

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
)

// connectionLimiter closes an old connection for each new one past its limit. Callers need no
// certificate, so one that could delay or close the connections of another host could fail the node's health checks.
type connectionLimiter struct {
	getLimit func() int

	mutex sync.Mutex
	// open is ordered by the last change of state, oldest first.
	open []trackedConnection
}

type trackedConnection struct {
	net.Conn
	// isProtected is set during a request that has a certificate, such as a long profile.
	isProtected bool
	host        netip.Addr
}

// recordState implements http.Server.ConnState.
func (l *connectionLimiter) recordState(connection net.Conn, state http.ConnState) {
	tracked := trackedConnection{Conn: connection, host: connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()}
	if secured, ok := connection.(*tls.Conn); ok {
		// Closing the TLS layer would write to it, which can block.
		tracked.Conn, tracked.isProtected = secured.NetConn(), state == http.StateActive && len(secured.ConnectionState().VerifiedChains) > 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.open, func(c trackedConnection) bool { return c.Conn == tracked.Conn }); index >= 0 {
		l.open = slices.Delete(l.open, index, index+1)
	} else if state != http.StateNew {
		return // evicted
	}
	if state == http.StateClosed || state == http.StateHijacked {
		return
	}
	for limit := l.getLimit(); len(l.open) >= limit; {
		index := l.selectEvicted()
		l.open[index].Close()
		l.open = slices.Delete(l.open, index, index+1)
	}
	l.open = append(l.open, tracked)
}

// selectEvicted returns the index of an old connection of the host that has the most.
func (l *connectionLimiter) selectEvicted() int {
	indexesByHost, largest := map[netip.Addr][]int{}, []int(nil)
	for index, tracked := range l.open {
		indexes := append(indexesByHost[tracked.host], index)
		if indexesByHost[tracked.host] = indexes; len(indexes) > len(largest) {
			largest = indexes
		}
	}
	// The newer half is never closed, so that a new caller has time for its request.
	return largest[max(0, slices.IndexFunc(largest[:len(largest)/2], func(index int) bool { return !l.open[index].isProtected }))]
}
