package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeFormat(f *testing.F) {
	f.Add(string(encodeFormat(formatVersion, 1)))
	f.Fuzz(func(t *testing.T, content string) {
		if version, logID, err := decodeFormat(content); err == nil {
			require.Equal(t, content, string(encodeFormat(version, logID)))
		}
	})
}
