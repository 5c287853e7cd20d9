//go:build !linux

package eventloop

import (
	"errors"
	"net"
)

// IsSupported says whether a Group can adopt sockets.
const IsSupported = false

// Socket is a plain TCP connection on this system.
type Socket struct {
	*net.TCPConn
	// CheckRead has no effect on this system.
	CheckRead func(byteCount int) error
}

// Group has no loops on this system.
type Group struct {
	Pacer            Pacer
	Cork             Cork
	AfterSharedRound func()
	HasLowPriority   bool
}

func NewSocket(connection *net.TCPConn) *Socket      { return &Socket{TCPConn: connection} }
func (*Socket) Wake()                                {}
func (*Socket) SetUnpaced(bool)                      {}
func (*Socket) Yield()                               {}
func (*Socket) EnableBacklog()                       {}
func (*Socket) HoldPartialSegments(bool)             {}
func (*Socket) TryTurn()                             {}
func (*Socket) HasBacklog() bool                     { return false }
func (*Socket) HasUnreadBytes() bool                 { return false }
func (*Socket) CountUnreadBytes() int                { return 0 }
func (*Socket) GetSendState() SendState              { return SendState{} }
func (s *Socket) Abort() error                       { return s.Close() }
func (*Socket) IsDrained() bool                      { return true }
func (*Socket) WaitForBacklog()                      {}
func NewGroup(int, func(loopIndex int)) *Group       { return &Group{} }
func (*Group) IsRoundShared(int) bool                { return false }
func (*Group) Adopt(*Socket, ReadinessHandler) error { return errors.ErrUnsupported }
