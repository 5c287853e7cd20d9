package localcluster

import (
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFreeAddressStaysReservedWhileNothingListens(t *testing.T) {
	address, err := FindFreeAddress()
	require.NoError(t, err)
	runtime.GC() // closes a socket that has no reference
	require.ErrorIs(t, lockAddress(address), syscall.EADDRINUSE)
	require.NoError(t, checkBindable(address))
}
