package server

import (
	"bufio"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/protocol/security/securitytest"
)

// childVariable makes the test binary a benchmark's server. Its value is a
// certs directory, or empty for plaintext.
const childVariable = "BENCHMARK_SERVER_CERTS"

func TestMain(m *testing.M) {
	if certsDirectory, ok := os.LookupEnv(childVariable); ok {
		if err := runChildServer(certsDirectory); err != nil {
			panic(err)
		}
		return
	}
	goleak.VerifyTestMain(m)
}

// committingNode answers all pending requests each millisecond, like a group commit.
type committingNode struct {
	fakeNode
	pending []pendingRequest
}

type pendingRequest struct {
	id        uint64
	responder Responder
}

func (n *committingNode) Execute(requests []*pb.Request, responder Responder) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, request := range requests {
		n.pending = append(n.pending, pendingRequest{request.Id, responder})
	}
}

func (n *committingNode) commitForever() {
	var committed []pendingRequest
	for range time.Tick(time.Millisecond) {
		n.mutex.Lock()
		committed, n.pending = n.pending, committed[:0]
		n.mutex.Unlock()
		for _, request := range committed {
			request.responder.Respond(&pb.Response{Id: request.id, Outcome: pb.Outcome_OUTCOME_APPLIED, Version: 1 << 30})
		}
	}
}

// runChildServer prints its address, and then its CPU time for each line of input.
func runChildServer(certsDirectory string) (err error) {
	// A node's heap is large, so its collections are rare.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(1 << 30)
	options := Options{Logger: slog.Default(), Budget: newTestBudget(), GetIdentity: func() rpc.Identity { return rpc.Identity{} }}
	if certsDirectory != "" {
		if options.Credentials, err = security.LoadNodeCredentials(certsDirectory, options.Logger); err != nil {
			return err
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	server, node := New(options), &committingNode{}
	server.Start(node)
	go node.commitForever()
	go func() { panic(server.Serve(listener)) }()
	fmt.Println(listener.Addr())
	for input := bufio.NewScanner(os.Stdin); input.Scan(); {
		var usage syscall.Rusage
		if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
			return err
		}
		fmt.Println(usage.Utime.Nano(), usage.Stime.Nano())
	}
	return nil
}

// BenchmarkStreams measures the CPU time that a server process spends on each
// 300-byte write at a fixed rate. Run it with -benchtime 3000x: an iteration is
// one millisecond of load.
func BenchmarkStreams(b *testing.B) {
	for _, load := range []struct{ connectionCount, perMillisecond int }{{5000, 60}, {5000, 120}, {64, 300}} {
		for _, secure := range []bool{false, true} {
			for _, kind := range []string{"gRPC", "frames"} {
				b.Run(fmt.Sprintf("connections=%d/rate=%dk/tls=%t/%s", load.connectionCount, load.perMillisecond, secure, kind), func(b *testing.B) {
					benchmarkStreams(b, kind, secure, load.connectionCount, load.perMillisecond)
				})
			}
		}
	}
}

func benchmarkStreams(b *testing.B, kind string, secure bool, connectionCount, perMillisecond int) {
	authority := &securitytest.Authority{}
	if secure {
		authority = securitytest.NewAuthority(b)
	}
	child := exec.CommandContext(b.Context(), os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), childVariable+"="+authority.Directory), os.Stderr
	input, err := child.StdinPipe()
	require.NoError(b, err)
	output, err := child.StdoutPipe()
	require.NoError(b, err)
	require.NoError(b, child.Start())
	b.Cleanup(func() { _ = child.Wait() })
	var address string
	_, err = fmt.Fscanln(output, &address)
	require.NoError(b, err)
	getCPUTime := func() (user, system float64) {
		fmt.Fprintln(input)
		_, err := fmt.Fscanln(output, &user, &system)
		require.NoError(b, err)
		return user, system
	}

	var pending sync.WaitGroup
	var latencyNanos atomic.Int64
	batchLength := max(1, perMillisecond/connectionCount+min(1, perMillisecond%connectionCount))
	origin, value := time.Now(), make([]byte, 280)
	triggers := make([]chan struct{}, connectionCount)
	for index := range triggers {
		stream := streamKinds[kind](b, address, authority.Node.ClientTLS())
		trigger := make(chan struct{}, 1024)
		triggers[index] = trigger
		defer close(trigger)
		go func() {
			for range trigger {
				var batch pb.RequestBatch
				for range batchLength {
					batch.Requests = append(batch.Requests, newPut(uint64(time.Since(origin)), value))
				}
				_ = stream.Send(&batch)
			}
		}()
		go func() {
			for batch := new(pb.ResponseBatch); stream.Receive(batch) == nil; batch.Reset() {
				for _, response := range batch.Responses {
					latencyNanos.Add(int64(time.Since(origin)) - int64(response.Id))
					pending.Done()
				}
			}
		}()
	}

	userBefore, systemBefore := getCPUTime()
	start, batchCount := time.Now(), 0
	for b.Loop() {
		for range perMillisecond / batchLength {
			pending.Add(batchLength)
			triggers[batchCount%connectionCount] <- struct{}{}
			batchCount++
		}
		start = start.Add(time.Millisecond)
		time.Sleep(time.Until(start))
	}
	pending.Wait()
	user, system := getCPUTime()
	requestCount := float64(batchCount * batchLength)
	b.ReportMetric((user-userBefore+system-systemBefore)/requestCount/1000, "server-us/request")
	b.ReportMetric((system-systemBefore)/requestCount/1000, "kernel-us/request")
	b.ReportMetric(float64(latencyNanos.Load())/requestCount/1e6, "mean-latency-ms")
}
