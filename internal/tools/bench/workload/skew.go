package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	zipfExponent = 0.99
	// scatterPrime exceeds every table size, so multiplying by it permutes ranks.
	scatterPrime = 2654435761
	// A moving hot spot jumps by hotSpotStep of the key range each hotSpotPeriod.
	hotSpotPeriod = 2 * time.Second
	hotSpotStep   = 0.382
)

// skew draws indexes below size with Zipf frequencies. It inverts the
// continuous distribution, because rand.Zipf needs an exponent above 1.
type skew struct {
	size     int
	scale    float64
	shift    int
	isMoving bool
}

func newSkew(size int, isMoving bool, random *rand.Rand) skew {
	s := skew{size: size, scale: math.Pow(float64(size+1), 1-zipfExponent) - 1, isMoving: isMoving}
	if !isMoving {
		s.shift = random.IntN(size)
	}
	return s
}

// drawIndex scatters the hot indexes, unless they form a moving hot spot.
func (s *skew) drawIndex(random *rand.Rand, now time.Duration) int {
	rank := uint64(math.Exp(math.Log1p(s.scale*random.Float64())/(1-zipfExponent))) - 1
	if s.isMoving {
		return (int(rank) + int(float64(now/hotSpotPeriod)*hotSpotStep*float64(s.size))) % s.size
	}
	return int((rank*scatterPrime + uint64(s.shift)) % uint64(s.size))
}
