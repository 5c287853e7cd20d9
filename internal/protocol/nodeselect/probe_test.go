package nodeselect

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestProbeIsValidAndOmitsTheStalledKey(t *testing.T) {
	for _, start := range [][]byte{nil, []byte("seat-map#"), make([]byte, pb.MaxKeyBytes)} {
		probe, _ := new(Selector).NewProbe(&Call{Request: &pb.Request{Scan: &pb.ScanRequest{Start: start}}})
		require.NoError(t, probe.Request.Validate())
		require.Equal(t, len(start) == pb.MaxKeyBytes, bytes.Equal(start, probe.Request.FirstKey()))
	}
}
