package backup

import (
	"math/rand/v2"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// Offsets add up when a copy is copied again. These minimums keep versions below
// 2^53, which any JSON parser reads exactly, for 256 restores or 65,536 imports in
// a row. An import's is smaller because a job may export, edit and import every hour.
const (
	minRestoreOffset = 1 << 44
	minImportOffset  = 1 << 36
)

// epochOffset separates the versions of a copy from those that its source assigned later.
type epochOffset uint64

// drawEpochOffset returns a random offset in [minOffset, 2*minOffset).
func drawEpochOffset(minOffset epochOffset) epochOffset { return minOffset + rand.N(minOffset) }

// raiseVersion adds the offset to version, up to the limit of a load. That limit
// grows faster than any counter, so it too is above every version assigned so far.
func (o epochOffset) raiseVersion(version uint64, now time.Time) uint64 {
	return max(version, min(version+uint64(o), pb.GetMaxLoadedVersion(now)))
}
