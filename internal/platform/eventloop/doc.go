// Package eventloop serves thousands of sockets on a few goroutines, with epoll.
//
// With a goroutine for each socket, the runtime's poller and run queues are
// first in, first out, so under overload a Raft message waits behind a request
// of every client. Each garbage collection also stops the process in effect,
// because every goroutine that allocates must first help to mark. Loops bound
// the clients' share of the cores, and keep their sockets out of the runtime's
// poller. journal/transport.md has the measurements.
package eventloop

import "syscall"

// ErrWouldBlock ends a turn's reading. It is a temporary net.Error, after which
// crypto/tls can read again.
const ErrWouldBlock = syscall.EAGAIN

// ReadinessHandler does what a socket has to do now, and must not block. It runs on the
// loop with loopIndex. Once it returns true, the loop closes the socket.
type ReadinessHandler func(loopIndex int) (isDone bool)
