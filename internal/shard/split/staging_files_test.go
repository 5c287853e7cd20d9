package split

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecodeManifestRefusesNewerFormat(t *testing.T) {
	_, err := decodeManifest(manifest{Version: manifestVersion + 1}.encode())
	require.ErrorContains(t, err, "staging manifest has version 2")
}
