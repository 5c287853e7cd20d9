package transport

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// queryTCPInfo does not call use if conn is closed.
func queryTCPInfo(conn *rpc.Conn, use func(descriptor int, info *unix.TCPInfo)) {
	socket, err := conn.Socket.Conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return
	}
	_ = socket.Control(func(descriptor uintptr) {
		var info unix.TCPInfo
		size := uint32(unix.SizeofTCPInfo)
		// The call never blocks, and an ordinary one would wake the runtime's monitor thread.
		if _, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_INFO,
			uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0); errno == 0 {
			use(int(descriptor), &info)
		}
	})
}

// readSegmentCounts does not count a retransmission that the receiver reported as a duplicate.
func readSegmentCounts(conn *rpc.Conn) (reading segmentReading, ok bool) {
	queryTCPInfo(conn, func(_ int, info *unix.TCPInfo) {
		reading, ok = segmentReading{info.Data_segs_out, info.Total_retrans - info.Dsack_dups, info.Unacked > 0}, true
	})
	return reading, ok
}

// restartIfStale starts BBR again if it paces conn at a stale rate.
func (p *pacingCheck) restartIfStale(conn *rpc.Conn) {
	queryTCPInfo(conn, func(descriptor int, info *unix.TCPInfo) {
		if !p.isRateStale(info.Pacing_rate, info.Delivery_rate, info.Total_retrans) {
			return
		}
		// Only a change of the algorithm resets its state. Any process may select Reno and the system's default.
		if name, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" {
			_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
			_ = unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
		}
	})
}
