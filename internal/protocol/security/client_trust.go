package security

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"sync"
	"time"
)

// clientTrust follows a client's caFile, and the RevocationFile beside it.
// While a file is unusable, its previous content stays in force.
type clientTrust struct {
	caFile string

	mutex     sync.Mutex
	material  nodeMaterial // only authorities and revoked are set
	checkedAt time.Time
}

// checkConnection implements tls.Config.VerifyConnection.
func (c *clientTrust) checkConnection(state tls.ConnectionState) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if now.Sub(c.checkedAt) >= reloadInterval {
		c.checkedAt = now
		if authorities, err := loadAuthorities(c.caFile); err == nil {
			c.material.authorities = authorities
		}
		if revoked, err := loadRevocations(filepath.Dir(c.caFile)); err == nil {
			c.material.revoked = revoked
		}
	}
	return chains(state.VerifiedChains).checkAny(func(chain []*x509.Certificate) error { return c.material.checkChain(chain, now) })
}

// WatchServer returns a context that also ends when the server's certificate in state expires,
// or when config.VerifyConnection, which it calls at each reloadInterval, rejects state.
func WatchServer(parent context.Context, config *tls.Config, state tls.ConnectionState) (ctx context.Context, cancel context.CancelFunc) {
	if len(state.VerifiedChains) > 0 {
		ctx, cancel = context.WithDeadline(parent, GetExpiry(state.VerifiedChains))
	} else {
		ctx, cancel = context.WithCancel(parent)
	}
	if config.VerifyConnection != nil {
		go func() {
			defer cancel()
			for err := error(nil); err == nil; {
				select {
				case <-time.After(reloadInterval):
					err = config.VerifyConnection(state)
				case <-ctx.Done():
					return
				}
			}
		}()
	}
	return ctx, cancel
}
