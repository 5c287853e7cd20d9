package main

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"sync"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/bench/peers/internal/servers"
	"github.com/finchline/splitkv/client"
)

// minSharedLoopConnections is the number of clients from which the manual advises ShareEventLoops.
const minSharedLoopConnections = 1000

// startSplitKV founds a cluster of one shard, with the default settings.
func startSplitKV(ctx context.Context, o *options, group *servers.Group) (connectFunc, error) {
	endpoints := strings.Join(group.ClientAddresses, ",")
	for index, address := range group.ClientAddresses {
		if err := group.Start(index, o.splitkvBinary, "node", "start", "--data-dir", group.GetDataDirectory(index),
			"--listen", address, "--http-listen", group.PeerAddresses[index], "--join", endpoints, "--machine", address); err != nil {
			return nil, err
		}
	}
	connect := func(ctx context.Context, t *trial) (connection, error) {
		store, err := client.New(ctx, client.Config{
			Endpoints: group.ClientAddresses, ShareEventLoops: o.connectionCount >= minSharedLoopConnections,
		})
		if err != nil {
			return nil, err
		}
		if _, err = store.BatchGet(ctx, "seat/"); err != nil { // Its response carries the route.
			store.Close()
		}
		return splitkvConnection{store, t}, err
	}
	return connect, servers.WaitUntil(ctx, func() error {
		if output, err := exec.CommandContext(ctx, o.splitkvBinary, "cluster", "init", "--endpoints", endpoints).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}

// splitkvConnection is the product's Go client, with its retries and write IDs.
type splitkvConnection struct {
	*client.Client
	trial *trial
}

// holdRequest is one request with all its parts. The client returns it at the callback, for the next hold.
type holdRequest struct {
	pb.Request
	record [recordBytes]byte
	id     holdID
	trial  *trial
	done   func(*pb.Response)
}

var holdRequests sync.Pool

func newHoldRequest() *holdRequest {
	r := &holdRequest{}
	key, value := r.record[:keyBytes], r.record[keyBytes:]
	r.Txn = &pb.TxnRequest{
		Conditions: []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: key}},
		Mutations:  []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: key, Value: value, TtlMs: uint64(holdTTL.Milliseconds())}},
	}
	r.done = func(response *pb.Response) {
		switch response.Outcome {
		case pb.Outcome_OUTCOME_APPLIED:
			r.trial.recordAnswer(r.id, nil)
		case pb.Outcome_OUTCOME_CONFLICT:
			r.trial.recordAnswer(r.id, append(value[:0], response.Current.GetValue()...))
		}
		holdRequests.Put(r)
	}
	return r
}

func (c splitkvConnection) submitHold(id holdID) {
	r, _ := holdRequests.Get().(*holdRequest)
	if r == nil {
		r = newHoldRequest()
	}
	r.id, r.trial = id, c.trial
	id.appendRecord(r.record[:0])
	c.Submit(&r.Request, requestTimeout, r.done)
}
