package transport

import (
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// readSegmentCounts does not count a retransmission that the receiver reported as a duplicate.
func readSegmentCounts(conn *rpc.Conn) (reading segmentReading, ok bool) {
	socket, err := conn.Socket.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return reading, false
	}
	_ = socket.Control(func(descriptor uintptr) { // ok stays false on a closed socket
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			reading, ok = segmentReading{info.Data_segs_out, info.Total_retrans - info.Dsack_dups, info.Unacked > 0}, true
		}
	})
	return reading, ok
}
