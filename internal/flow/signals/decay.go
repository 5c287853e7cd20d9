package signals

import (
	"math"
	"time"
)

// GetDecayFactor returns the weight of a reading at age, which halves with each halfLife.
func GetDecayFactor(age, halfLife time.Duration) float64 {
	return math.Exp2(-float64(age) / float64(halfLife))
}
