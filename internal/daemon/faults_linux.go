package daemon

import (
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// dropInboundPackets makes the kernel discard a random share of the packets for
// the process's present sockets, and for those that they accept. It needs no privilege.
func dropInboundPackets(rate float64) error {
	const randomNumberOffset = 0xfffff038 // SKF_AD_OFF + SKF_AD_RANDOM
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomNumberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(rate * math.MaxUint32), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		_ = unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, program) // fails on a file
	}
	return err
}
