package eventloop

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/test/busycore"
)

func TestOnlyLowPriorityLoopYields(t *testing.T) {
	for _, hasLowPriority := range []bool{false, true} {
		t.Run(fmt.Sprint("HasLowPriority=", hasLowPriority), func(t *testing.T) {
			socket, remote := connectSockets(t)
			core, group, turnCount, share := busycore.Occupy(t), NewGroup(1, func(int) {}), 0, make(chan float64, 1)
			group.HasLowPriority = hasLowPriority
			require.NoError(t, group.Adopt(socket, func(int) bool {
				core.RunStep()
				if turnCount++; turnCount < 20 {
					socket.Yield()
					return false
				}
				share <- core.GetYieldShare()
				return true
			}))
			_, err := io.ReadAll(remote)
			require.NoError(t, err)
			require.Equal(t, hasLowPriority, <-share > 0.5)
		})
	}
}

func TestTurnsOfOtherGoroutinesKeepOrderOfBytes(t *testing.T) {
	for seed := range uint64(20) {
		socket, remote := connectSockets(t)
		socket.TryTurn()
		require.NoError(t, newPacedGroup(1).Adopt(socket, newEchoTurn(socket, rand.New(rand.NewPCG(seed, 0)))))
		sent := make([]byte, 1<<20)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(sent)
		var isStopped atomic.Bool
		var tasks sync.WaitGroup
		for range 2 {
			tasks.Go(func() {
				for ; !isStopped.Load(); runtime.Gosched() {
					socket.TryTurn()
				}
			})
		}
		tasks.Go(func() {
			_, err := remote.Write(sent)
			assert.NoError(t, errors.Join(err, remote.CloseWrite()))
		})
		received, err := io.ReadAll(remote)
		isStopped.Store(true)
		tasks.Wait()
		require.NoError(t, err)
		require.True(t, bytes.Equal(sent, received), "seed %d", seed)
	}
}
