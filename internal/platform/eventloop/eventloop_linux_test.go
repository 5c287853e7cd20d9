package eventloop

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

// Every test relies on this to show that a loop ends with its last socket.
func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func connectSockets(t *testing.T) (*Socket, *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	remote, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { remote.Close() })
	require.NoError(t, remote.SetDeadline(time.Now().Add(time.Minute)))
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	return NewSocket(accepted), remote
}

// newEchoTurn reads in pieces of random size, and stops reading at a backlog,
// which leaves unread bytes between turns.
func newEchoTurn(socket *Socket, random *rand.Rand) ReadinessHandler {
	buffer := make([]byte, 2*readBufferBytes)
	return func(int) bool {
		for !socket.HasBacklog() {
			count, err := socket.Read(buffer[:1+random.IntN(1<<random.IntN(18))])
			if err == nil {
				_, err = socket.Write(buffer[:count])
			}
			if err != nil {
				return !errors.Is(err, ErrWouldBlock)
			}
		}
		return false
	}
}

// fakePacer has a probe in the middle of each interval.
type fakePacer struct {
	getInterval func() time.Duration
	recordProbe func(earlyBytes, lateBytes int)
}

func (p fakePacer) ScheduleRound(now time.Time) (start, probeTime time.Time) {
	interval := p.getInterval()
	return now.Add(interval), now.Add(interval / 2)
}

func (p fakePacer) RecordProbe(earlyBytes, lateBytes int) { p.recordProbe(earlyBytes, lateBytes) }

type delayingCork struct{ noCork }

func (delayingCork) DeferFlush(flush func()) { time.AfterFunc(time.Microsecond, flush) }

// newPacedGroup returns a Group whose loops sleep after some rounds, and wait for events after the others.
func newPacedGroup(loopCount int) *Group {
	var roundCount atomic.Int64
	group := NewGroup(loopCount, func(int) {})
	group.Cork = delayingCork{}
	group.Pacer = fakePacer{recordProbe: func(int, int) {}, getInterval: func() time.Duration {
		if roundCount.Add(1)%64 < 2 {
			return time.Millisecond
		}
		return 0
	}}
	return group
}

func TestPacerDelaysReadsButNotWakes(t *testing.T) {
	socket, remote := connectSockets(t)
	group, readCounts := NewGroup(1, func(int) {}), make(chan int, 16)
	group.Pacer = fakePacer{getInterval: func() time.Duration { return time.Hour }}
	require.NoError(t, group.Adopt(socket, func(int) bool {
		count, _ := socket.Read(make([]byte, 1))
		readCounts <- count
		return count > 0
	}))
	_, err := remote.Write([]byte{1})
	require.NoError(t, err)
	require.Eventually(t, socket.HasUnreadBytes, time.Minute, time.Millisecond)
	for range 3 {
		socket.Wake()
		require.Zero(t, <-readCounts)
	}
	socket.Yield()
	for <-readCounts == 0 {
		socket.Yield()
	}
}

func TestUnpacedSocketIsReadBetweenRounds(t *testing.T) {
	socket, remote := connectSockets(t)
	group, readCounts := NewGroup(1, func(int) {}), make(chan int, 16)
	group.Pacer = fakePacer{getInterval: func() time.Duration { return time.Hour }}
	require.NoError(t, group.Adopt(socket, func(int) bool {
		socket.SetUnpaced(true)
		count, err := socket.Read(make([]byte, 2))
		if readCounts <- count; !errors.Is(err, io.EOF) {
			return false
		}
		socket.Yield() // The loop would otherwise end only at its next round.
		return true
	}))
	socket.Wake()
	require.Zero(t, <-readCounts)
	for range 3 {
		_, err := remote.Write([]byte{1})
		require.NoError(t, err)
		require.Equal(t, 1, <-readCounts)
	}
	require.NoError(t, remote.Close())
	require.Zero(t, <-readCounts)
	require.Eventually(t, func() bool { return socket.GetSendState() == SendState{} }, time.Minute, time.Millisecond)
}

func TestProbeSeparatesEarlyAndLateBytes(t *testing.T) {
	socket, remote := connectSockets(t)
	group := NewGroup(1, func(int) {})
	var hasBoth atomic.Bool
	group.Pacer = fakePacer{
		getInterval: func() time.Duration { return 100 * time.Millisecond },
		recordProbe: func(earlyBytes, lateBytes int) { hasBoth.CompareAndSwap(false, earlyBytes > 0 && lateBytes > 0) },
	}
	require.NoError(t, group.Adopt(socket, newEchoTurn(socket, rand.New(rand.NewPCG(1, 0)))))
	sentCount := 0
	for ; !hasBoth.Load(); sentCount++ {
		_, err := remote.Write([]byte{1})
		require.NoError(t, err)
		time.Sleep(5 * time.Millisecond)
	}
	require.NoError(t, remote.CloseWrite())
	received, err := io.ReadAll(remote)
	require.NoError(t, err)
	require.Len(t, received, sentCount, "a probe must lose no event")
}

func TestSocketsThatShareLoopsKeepTheirBytes(t *testing.T) {
	group := newPacedGroup(2)
	var clients sync.WaitGroup
	for seed := range uint64(16) {
		socket, remote := connectSockets(t)
		require.NoError(t, socket.Conn.(*net.TCPConn).SetWriteBuffer(32<<10))
		require.NoError(t, group.Adopt(socket, newEchoTurn(socket, rand.New(rand.NewPCG(seed, 0)))))
		sent := make([]byte, 1<<(seed+7))
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(sent)
		clients.Go(func() {
			_, err := remote.Write(sent)
			assert.NoError(t, errors.Join(err, remote.CloseWrite()))
		})
		clients.Go(func() {
			received, err := io.ReadAll(remote)
			assert.NoError(t, err)
			assert.True(t, bytes.Equal(sent, received), "seed %d", seed)
		})
	}
	clients.Wait()
}

func TestEndOfStreamThatArrivedWithTheDataIsSeen(t *testing.T) {
	socket, remote := connectSockets(t)
	_, err := remote.Write([]byte("last"))
	require.NoError(t, errors.Join(err, remote.CloseWrite()))
	require.NoError(t, NewGroup(1, func(int) {}).Adopt(socket, newEchoTurn(socket, rand.New(rand.NewPCG(1, 0)))))
	received, err := io.ReadAll(remote)
	require.NoError(t, err)
	require.Equal(t, "last", string(received))
}

func TestNoWakeIsLost(t *testing.T) {
	socket, _ := connectSockets(t)
	commands, results := make(chan bool, 1), make(chan struct{}, 1)
	require.NoError(t, newPacedGroup(1).Adopt(socket, func(int) bool {
		select {
		case isDone := <-commands:
			results <- struct{}{}
			return isDone
		default:
			return false
		}
	}))
	for remainingCount := 20_000; remainingCount >= 0; remainingCount-- {
		commands <- remainingCount == 0
		socket.Wake()
		select {
		case <-results:
		case <-time.After(time.Minute):
			require.FailNow(t, "no turn followed Wake")
		}
	}
}

func TestCloseReleasesAWriterWhoseReaderIsStuck(t *testing.T) {
	socket, _ := connectSockets(t)
	require.NoError(t, NewGroup(1, func(int) {}).Adopt(socket, func(int) bool {
		_, err := socket.Read(make([]byte, 1))
		return !errors.Is(err, ErrWouldBlock)
	}))
	_, err := socket.Write(make([]byte, 64<<20))
	require.NoError(t, err)
	require.True(t, socket.HasBacklog())
	time.AfterFunc(time.Millisecond, func() { socket.Close() })
	socket.WaitForBacklog()
	_, err = socket.Write([]byte{0})
	require.Error(t, err)
}

// recordingCork counts the tasks that have begun and not ended.
type recordingCork struct {
	noCork
	taskCount atomic.Int64
}

func (c *recordingCork) BeginTasks(count int) { c.taskCount.Add(int64(count)) }
func (c *recordingCork) EndTasks(count int)   { c.taskCount.Add(-int64(count)) }

// alignedPacer starts rounds at multiples of its duration on the wall clock.
type alignedPacer time.Duration

func (p alignedPacer) ScheduleRound(now time.Time) (start, probeTime time.Time) {
	return now.Add(time.Duration(int64(p) - now.UnixNano()%int64(p))), time.Time{}
}

func (alignedPacer) RecordProbe(int, int) {}

func TestLoopsShareOneCorkedRound(t *testing.T) {
	const loopCount = 3
	cork := &recordingCork{}
	var group *Group
	var sharingLoops atomic.Int64 // a set of loop indexes
	var haveAllLoopsShared atomic.Bool
	group = NewGroup(loopCount, func(loopIndex int) {
		if group.IsRoundShared(loopIndex) {
			sharingLoops.Or(1 << loopIndex)
		}
	})
	group.AfterSharedRound = func() {
		if sharingLoops.Swap(0) == 1<<loopCount-1 && cork.taskCount.Load() > 0 {
			haveAllLoopsShared.Store(true)
		}
	}
	group.Cork, group.Pacer = cork, alignedPacer(5*time.Millisecond)
	var isDone atomic.Bool
	var sockets []*Socket
	for range loopCount {
		socket, _ := connectSockets(t)
		require.NoError(t, group.Adopt(socket, func(int) bool { return isDone.Load() }))
		sockets = append(sockets, socket)
	}
	require.Eventually(t, haveAllLoopsShared.Load, 30*time.Second, time.Millisecond)
	isDone.Store(true)
	for _, socket := range sockets {
		socket.Wake()
	}
	require.Eventually(t, func() bool {
		group.mutex.Lock()
		defer group.mutex.Unlock()
		return !slices.ContainsFunc(group.loops, func(l *loop) bool { return l != nil })
	}, 30*time.Second, time.Millisecond)
	require.Zero(t, cork.taskCount.Load())
}
