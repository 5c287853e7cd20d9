package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/shard/kv"
	"github.com/finchline/splitkv/internal/shard/replica"
)

func TestFlatWriteIsForwardedLikeItsMessage(t *testing.T) {
	request := newPut(7, "a")
	request.RemainingMs, request.RelayAdviceId, request.ViaGateway = 900, 5, true
	decoded, err := decodeForwardedRequests(&peerpb.Forward{Requests: [][]byte{encodeRequest(request)}})
	require.NoError(t, err)
	message := &call{origin: &origin{}, RequestHeader: kv.NewRequestHeader(request), message: request}
	flat := &call{origin: &origin{}, RequestHeader: decoded.FlatWrites[0].RequestHeader, write: decoded.FlatWrites[0].Write}
	route := newRoute(2, 1, 1, 1, "", "")
	expected, _ := encodeForwardedRequests(1, route, []replica.Call{message, message}, 100*time.Millisecond)
	actual, _ := encodeForwardedRequests(1, route, []replica.Call{message, flat}, 100*time.Millisecond)
	require.Equal(t, expected, actual)
	require.Equal(t, 800*time.Millisecond, readTimeout(actual[1]))
}
