package raftlog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeFormat(f *testing.F) {
	f.Add(string(encodeFormat(1)))
	f.Fuzz(func(t *testing.T, content string) {
		if logID, err := decodeFormat(content); err == nil {
			require.Equal(t, content, string(encodeFormat(logID)))
		}
	})
}
