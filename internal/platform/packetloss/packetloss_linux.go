package packetloss

import (
	"fmt"
	"math"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// CheckSupport fails if SetRate would drop nothing.
func CheckSupport() error {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := SetSocketRate(descriptor, 1); err != nil {
		return fmt.Errorf("packet loss needs a filter on TCP sockets, for which recent kernels require CAP_NET_ADMIN: %w", err)
	}
	return nil
}

// SetSocketRate makes the kernel discard a random share of the packets for a socket, and for those that it accepts.
func SetSocketRate(descriptor int, rate float64) error {
	const randomNumberOffset = 0xfffff038 // SKF_AD_OFF + SKF_AD_RANDOM
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: randomNumberOffset},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(rate * math.MaxUint32), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
}

// SetRate is SetSocketRate for all present sockets of the process.
func SetRate(rate float64) error {
	if rate > 0 {
		if err := CheckSupport(); err != nil {
			return err
		}
	}
	entries, err := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		_ = SetSocketRate(descriptor, rate) // fails on a file
	}
	return err
}
