package directory

import (
	"slices"
	"time"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory/directorypb"
	"github.com/finchline/splitkv/internal/cluster/placement"
)

// maxStoredPins keeps the head far below the limit on a value's size.
const maxStoredPins = 20_000

// recordPins puts the controller's pins in the head, for its next write. Their
// ends are wall-clock times, as the next leader has another monotonic clock.
func (l *leader) recordPins() {
	pins, now := l.controller.ListPins(l.service.getElapsed()), l.getUnixTime()
	l.store.head.Pins = nil
	for _, pin := range pins[:min(len(pins), maxStoredPins)] {
		l.store.head.Pins = append(l.store.head.Pins, &directorypb.Pin{
			ShardId: uint64(pin.Shard), EndUnixSeconds: int64((now + pin.Duration) / time.Second),
		})
	}
}

func (l *leader) loadPins() {
	for _, pin := range l.store.head.Pins {
		l.controller.Pin(l.service.getElapsed(), placement.Pin{
			Shard: ids.ShardID(pin.ShardId), Duration: min(l.getRemainingDuration(pin), placement.PinDuration),
		})
	}
}

// dropExpiredPins takes effect with the next write of the head.
func (l *leader) dropExpiredPins() {
	l.store.head.Pins = slices.DeleteFunc(l.store.head.Pins, func(pin *directorypb.Pin) bool { return l.getRemainingDuration(pin) <= 0 })
}

func (l *leader) getRemainingDuration(pin *directorypb.Pin) time.Duration {
	return time.Duration(pin.EndUnixSeconds)*time.Second - l.getUnixTime()
}

func (l *leader) getUnixTime() time.Duration { return l.service.options.Runtime.Now().Sub(0) }
