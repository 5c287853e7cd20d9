package faults

import (
	"bufio"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/harness"
)

// typeScriptClient calls the TypeScript client through clients/typescript/test/recorder-bridge.ts.
type typeScriptClient struct {
	t      *testing.T
	lastID atomic.Uint64
	// calls maps a request's ID to the channel of its response.
	calls  sync.Map
	exited chan struct{}

	mutex sync.Mutex
	input io.WriteCloser
}

func startTypeScriptClient(t *testing.T, endpoints []string) *typeScriptClient {
	command := exec.Command("node", append([]string{harness.GetTypeScriptDirectory(t) + "/dist/test/recorder-bridge.js"}, endpoints...)...)
	command.Stderr = os.Stderr
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	require.NoError(t, errors.Join(inputErr, outputErr, command.Start()))
	c := &typeScriptClient{t: t, input: input, exited: make(chan struct{})}
	go c.readResponses(output)
	t.Cleanup(func() {
		input.Close()
		<-c.exited
		assert.NoError(t, command.Wait())
	})
	_, err := c.read(harness.NewContext(t), &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte("started")}}})
	require.NoError(t, err)
	return c
}

func (c *typeScriptClient) readResponses(output io.Reader) {
	defer close(c.exited)
	lines := bufio.NewScanner(output)
	lines.Buffer(nil, 64<<20)
	for lines.Scan() {
		response := &pb.Response{}
		encoded, err := base64.StdEncoding.DecodeString(lines.Text())
		assert.NoError(c.t, errors.Join(err, response.UnmarshalVT(encoded)))
		if call, isKnown := c.calls.LoadAndDelete(response.Id); assert.True(c.t, isKnown) {
			call.(chan *pb.Response) <- response
		}
	}
}

func (c *typeScriptClient) execute(ctx context.Context, request *pb.Request) *pb.Response {
	const maxTimeout = 100 * time.Second
	deadline, _ := ctx.Deadline()
	request.Id, request.RemainingMs = c.lastID.Add(1), uint32(max(1, min(time.Until(deadline), maxTimeout).Milliseconds()))
	responses := make(chan *pb.Response, 1)
	c.calls.Store(request.Id, responses)
	encoded, err := request.MarshalVT()
	assert.NoError(c.t, err)
	c.mutex.Lock()
	_, _ = fmt.Fprintln(c.input, base64.StdEncoding.EncodeToString(encoded)) // It fails only once the process has exited.
	c.mutex.Unlock()
	select {
	case response := <-responses:
		return response
	case <-c.exited:
		return &pb.Response{Outcome: pb.Outcome_OUTCOME_UNKNOWN, Failure: &pb.Failure{Message: "the Node.js process has exited"}}
	}
}

func (c *typeScriptClient) read(ctx context.Context, request *pb.Request) (*pb.Response, error) {
	response := c.execute(ctx, request)
	if response.Outcome != pb.Outcome_OUTCOME_APPLIED {
		return nil, errors.New(response.Failure.GetMessage())
	}
	return response, nil
}

func (*typeScriptClient) getName() string { return "typescript" }

func (c *typeScriptClient) write(ctx context.Context, txn *pb.TxnRequest) *pb.WriteResponse {
	response := c.execute(ctx, &pb.Request{Txn: txn})
	return &pb.WriteResponse{
		Outcome: response.Outcome, Version: response.Version, Counters: response.Counters,
		Current: response.Current, Failure: response.Failure, Records: response.Records,
	}
}

func (c *typeScriptClient) getRecords(ctx context.Context, keys [][]byte) ([]*pb.Record, error) {
	response, err := c.read(ctx, &pb.Request{Get: &pb.BatchGetRequest{Keys: keys}})
	return response.GetRecords(), err
}

func (c *typeScriptClient) scanPage(ctx context.Context, request *pb.ScanRequest) (*pb.ScanResponse, error) {
	response, err := c.read(ctx, &pb.Request{Scan: request})
	return &pb.ScanResponse{Records: response.GetRecords(), NextStart: response.GetNextStart()}, err
}

// TestTypeScriptClientHistory records the TypeScript client beside the others.
func TestTypeScriptClientHistory(t *testing.T) {
	t.Parallel()
	harness.GetTypeScriptDirectory(t)
	a := startAudit(t)
	kv := startTypeScriptClient(t, a.cluster.Endpoints())
	t.Cleanup(a.workload.stop) // before the client's process ends
	for range workerCount {
		a.workload.workers.Go(func() { a.workload.runWorker(kv) })
	}
	for range max(1, *hitCount/int(triggerCount)) {
		for _, f := range singleFaults {
			a.runUntilHit(newRandomPlan(&f))
		}
	}
	a.finish()
	assert.Positive(t, a.history.getCount("typescript OUTCOME_APPLIED"))
	assert.Positive(t, a.history.getCount("typescript OUTCOME_CONFLICT"))
}

func TestTypeScriptTransactionHistory(t *testing.T) {
	t.Parallel()
	harness.GetTypeScriptDirectory(t)
	base := startAudit(t)
	base.workload.stop()
	kv := startTypeScriptClient(t, base.cluster.Endpoints())
	base.workload.clients = append(base.workload.clients, kv, kv, kv, kv, kv)
	a := startTxnAudit(base)
	for range max(2, *hitCount/2) {
		a.splitWithFault(chooseOne(singleFaults...))
	}
	a.checkHistory()
	assert.Positive(t, a.history.getCount("txn typescript OUTCOME_APPLIED"))
}
