package monitor

import (
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"sync"
)

// connectionLimiter closes an old connection for each new one past its limit. Callers need no
// certificate, so one that could make new connections wait could fail the node's health checks.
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
}

// recordState implements http.Server.ConnState.
func (l *connectionLimiter) recordState(connection net.Conn, state http.ConnState) {
	tracked := trackedConnection{Conn: connection}
	if secured, ok := connection.(*tls.Conn); ok {
		// Closing the TLS layer would write to it, which can block.
		tracked = trackedConnection{secured.NetConn(), state == http.StateActive && len(secured.ConnectionState().VerifiedChains) > 0}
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
		// The newer half is never closed, so that a new caller has time for its request.
		index := max(0, slices.IndexFunc(l.open[:limit/2], func(c trackedConnection) bool { return !c.isProtected }))
		l.open[index].Close()
		l.open = slices.Delete(l.open, index, index+1)
	}
	l.open = append(l.open, tracked)
}
