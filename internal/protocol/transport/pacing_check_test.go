package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The rates, in bytes a second, are those of a connection 30 s after its link was capped.
func TestPacingRateIsStaleOnlyFarBelowDeliveryWithoutLoss(t *testing.T) {
	const pacingRate, deliveryRate, retransmissionCount = 15_807, 62_057_142, 542
	var check pacingCheck
	require.False(t, check.isRateStale(pacingRate, deliveryRate, retransmissionCount), "a policer may still be dropping packets")
	require.True(t, check.isRateStale(pacingRate, deliveryRate, retransmissionCount))
	require.False(t, check.isRateStale(pacingRate, 3*pacingRate, retransmissionCount), "BBR drains its queue at a third of the rate")
}
