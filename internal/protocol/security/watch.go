package security

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"slices"
	"time"
	"weak"
)

// A connection is drained between minDrainDuration and maxDrainDuration before its expiry.
const minDrainDuration, maxDrainDuration = 500 * time.Millisecond, time.Minute

// chains are the paths from one certificate to an authority that a handshake has verified.
type chains [][]*x509.Certificate

// GetExpiry returns when the last of verifiedChains stops being valid.
func GetExpiry(verifiedChains [][]*x509.Certificate) (expiry time.Time) {
	for _, chain := range verifiedChains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(expiry) {
			expiry = first.NotAfter
		}
	}
	return expiry
}

// checkAny returns nil if check passes for a chain, or if there is none.
func (c chains) checkAny(check func([]*x509.Certificate) error) (err error) {
	for _, chain := range c {
		if err = check(chain); err == nil {
			break
		}
	}
	return err
}

// watchedConnection holds the certificates of a connection's two ends.
type watchedConnection struct{ local, remote chains }

// WatchConnection closes connection within reloadInterval of the moment at which
// the certificate of either end expires, is revoked or loses its authority. The
// handshake must be complete. The reference is weak, so a watch needs no cancellation.
func (c *NodeCredentials) WatchConnection(connection net.Conn) {
	secured, isTLS := connection.(*tls.Conn)
	if c == nil || !isTLS {
		return
	}
	remote, key := secured.ConnectionState().VerifiedChains, weak.Make(secured)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.watched) == 0 {
		time.AfterFunc(reloadInterval, c.closeUntrusted)
	}
	if _, isWatched := c.watched[key]; !isWatched {
		c.watched[key] = watchedConnection{local: c.current.chains, remote: remote}
	}
}

// DrainBeforeExpiry calls drain shortly before a certificate of either end of a watched connection
// expires, so that a connection with the renewed one can take over without a failure.
func (c *NodeCredentials) DrainBeforeExpiry(connection net.Conn, drain func()) (cancel func()) {
	secured, isTLS := connection.(*tls.Conn)
	if c == nil || !isTLS {
		return func() {}
	}
	c.mutex.Lock()
	ends := c.watched[weak.Make(secured)]
	c.mutex.Unlock()
	// Halving lets the next connections, if they still have the same certificate, meet a late renewal.
	remaining := min(time.Until(GetExpiry(ends.local)), time.Until(GetExpiry(ends.remote)))
	if remaining < minDrainDuration*2 {
		return func() {}
	}
	timer := time.AfterFunc(remaining-min(remaining/2, maxDrainDuration), drain)
	return func() { timer.Stop() }
}

// closeUntrusted runs at each reloadInterval while a connection is watched.
func (c *NodeCredentials) closeUntrusted() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reload()
	now, closedCounts := time.Now(), map[string]int{}
	check := func(chain []*x509.Certificate) error { return c.current.checkChain(chain, now) }
	for key, ends := range c.watched {
		if connection := key.Value(); connection == nil {
			delete(c.watched, key)
		} else if err := cmp.Or(ends.remote.checkAny(check), ends.local.checkAny(check)); err != nil {
			delete(c.watched, key)
			// Closing the TLS layer would write to it, which can block.
			if connection.NetConn().Close() == nil {
				closedCounts[err.Error()]++
			}
		}
	}
	for reason, count := range closedCounts {
		c.logger.Warn("closed connections", "count", count, "reason", reason)
	}
	if len(c.watched) > 0 {
		time.AfterFunc(reloadInterval, c.closeUntrusted)
	}
}

// checkChain repeats those tests of a verified chain whose results can change.
func (m *nodeMaterial) checkChain(chain []*x509.Certificate, now time.Time) error {
	for _, certificate := range chain {
		if now.After(certificate.NotAfter) {
			return fmt.Errorf("certificate %q expired at %s", certificate.Subject.CommonName, certificate.NotAfter.Format(time.RFC3339))
		}
	}
	if !slices.ContainsFunc(m.authorities, chain[len(chain)-1].Equal) {
		return fmt.Errorf("the authority of certificate %q is no longer in %s", chain[0].Subject.CommonName, CACertFile)
	}
	return m.revoked.checkChain(chain)
}
