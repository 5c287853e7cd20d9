package cli

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

func TestSelectRoundKeys(t *testing.T) {
	makeKeys := func(count, width int) (splitKeys [][]byte) {
		for index := range count {
			splitKeys = append(splitKeys, fmt.Appendf(nil, "%0*d", width, index+1))
		}
		return splitKeys
	}
	require.Equal(t, makeKeys(63, 3), selectRoundKeys(makeKeys(63, 3), 64))
	require.Equal(t, [][]byte{[]byte("064")}, selectRoundKeys(makeKeys(127, 3), 64))
	require.Equal(t, [][]byte{[]byte("004")}, selectRoundKeys(makeKeys(7, 3), 2))
	require.Len(t, selectRoundKeys(makeKeys(999, 3), 64), 15)
	require.Len(t, selectRoundKeys(makeKeys(63, pb.MaxKeyBytes), 64), pb.MaxSplitKeyBytes/pb.MaxKeyBytes)
}
