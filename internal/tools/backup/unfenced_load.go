package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/finchline/splitkv/client"
)

// No probe fences a load without a session. An import therefore writes a marker key before each
// such load, and the next import waits for that load to settle if it finds the marker.
const (
	unfencedMarkerPrefix = "\x00unfenced-import/"
	// unfencedMarkerTTL exceeds the time in which a load settles, with slack for the log times of two shards.
	unfencedMarkerTTL = 2 * maxLoadTimeout
)

// unfencedSender is the loadSender of an import whose session a node has refused.
type unfencedSender struct {
	counterSender
	markerKey string
}

// sendRecords requires that ctx has a deadline, so that the load cannot outlast the marker.
func (s unfencedSender) sendRecords(ctx context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error) {
	if err := s.store.Load(ctx, []client.Record{{Key: s.markerKey, ExpiresAt: s.store.GetClusterTime().Add(unfencedMarkerTTL)}}); err != nil {
		return nil, err
	}
	return s.counterSender.sendRecords(ctx, records, expectedVersions)
}

func (l *lineLoader) getMarkerKey() string { return unfencedMarkerPrefix + l.session.ID }

// waitForUnfencedLoads returns once no such load that another import sent before the call can apply.
func (l *lineLoader) waitForUnfencedLoads(ctx context.Context) error {
	isOwnMarker := func(key string) bool { return key == l.getMarkerKey() }
	if err := checkRangeEmptyExcept(ctx, l.store, unfencedMarkerPrefix, unfencedMarkerPrefix+"\xff", isOwnMarker); !errors.Is(err, ErrNotEmpty) {
		return err
	}
	if l.notify != nil {
		l.notify(fmt.Sprintf("another import has written through a node of an earlier release; waiting %v for its last write to settle",
			(maxLoadTimeout + client.SettleDelay).Round(time.Second)))
	}
	return waitForEarlierLoads(ctx, maxLoadTimeout)
}

// deleteMarker requires that every load of the import has settled. After a failure, the marker expires.
func (l *lineLoader) deleteMarker(ctx context.Context) {
	if l.state.IsSessionRefused {
		_ = l.store.Load(ctx, []client.Record{{Key: l.getMarkerKey(), ExpiresAt: pastExpiry}})
	}
}
