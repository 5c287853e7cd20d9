package transport

import (
	"syscall"
	"unsafe"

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
		var info unix.TCPInfo
		size := uint32(unix.SizeofTCPInfo)
		// The call never blocks, and an ordinary one would wake the runtime's monitor thread.
		if _, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0); errno == 0 {
			reading, ok = segmentReading{info.Data_segs_out, info.Total_retrans - info.Dsack_dups, info.Unacked > 0}, true
		}
	})
	return reading, ok
}
