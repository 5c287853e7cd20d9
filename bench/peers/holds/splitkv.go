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
	"github.com/finchline/splitkv/internal/platform/prefetch"
)

// startSplitKV founds a cluster of one shard, with the default settings. Automation is frozen, so that shard never splits.
func startSplitKV(ctx context.Context, o *options, group *servers.Group, _ int) (connectFunc, error) {
	endpoints := strings.Join(group.ClientAddresses, ",")
	for index, address := range group.ClientAddresses {
		if err := group.Start(index, o.splitkvBinary, "node", "start", "--data-dir", group.GetDataDirectory(index),
			"--listen", address, "--http-listen", group.PeerAddresses[index], "--join", endpoints, "--machine", address); err != nil {
			return nil, err
		}
	}
	connect := func(ctx context.Context, t *trial) (connection, error) {
		store, err := client.New(ctx, client.Config{Endpoints: group.ClientAddresses})
		if err != nil {
			return nil, err
		}
		if _, err = store.BatchGet(ctx, "seat/"); err != nil { // Its response carries the route.
			store.Close()
		}
		return &splitkvConnection{Client: store, trial: t}, err
	}
	runClusterCommand := func(name string) error {
		return servers.WaitUntil(ctx, func() error {
			if output, err := exec.CommandContext(ctx, o.splitkvBinary, "cluster", name, "--endpoints", endpoints).CombinedOutput(); err != nil {
				return fmt.Errorf("cluster %s: %w: %s", name, err, output)
			}
			return nil
		})
	}
	if err := runClusterCommand("init"); err != nil {
		return nil, err
	}
	return connect, runClusterCommand("freeze")
}

// splitkvConnection is the product's Go client, with its retries and write IDs.
type splitkvConnection struct {
	*client.Client
	trial *trial

	mutex sync.Mutex
	// answered goes to unused whenever that, which only submitHold touches, is empty.
	answered, unused []*holdRequest
}

// holdRequest is one request with all its parts. The client returns it at the callback, for the next hold.
type holdRequest struct {
	pb.Request
	txn        pb.TxnRequest
	condition  pb.Condition
	mutation   pb.Mutation
	conditions [1]*pb.Condition
	mutations  [1]*pb.Mutation
	record     [recordBytes]byte
	id         holdID
	done       func(*pb.Response)
}

func (c *splitkvConnection) newRequest() *holdRequest {
	r := &holdRequest{}
	key, value := r.record[:keyBytes], r.record[keyBytes:]
	r.condition = pb.Condition{Kind: pb.Condition_KIND_ABSENT, Key: key}
	r.mutation = pb.Mutation{Kind: pb.Mutation_KIND_PUT, Key: key, Value: value, TtlMs: uint64(holdTTL.Milliseconds())}
	r.conditions[0], r.mutations[0] = &r.condition, &r.mutation
	r.txn.Conditions, r.txn.Mutations, r.Txn = r.conditions[:], r.mutations[:], &r.txn
	r.done = func(response *pb.Response) {
		switch response.Outcome {
		case pb.Outcome_OUTCOME_APPLIED:
			c.trial.recordAnswer(r.id, nil)
		case pb.Outcome_OUTCOME_CONFLICT:
			c.trial.recordAnswer(r.id, append(value[:0], response.Current.GetValue()...))
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.answered = append(c.answered, r)
	}
	return r
}

func (c *splitkvConnection) submitHold(id holdID) {
	if len(c.unused) == 0 {
		c.mutex.Lock()
		c.unused, c.answered = c.answered, c.unused
		c.mutex.Unlock()
	}
	if len(c.unused) == 0 {
		c.unused = append(c.unused, c.newRequest())
	}
	r := c.unused[len(c.unused)-1]
	r.id, c.unused = id, c.unused[:len(c.unused)-1]
	if len(c.unused) > 0 {
		prefetch.Object(c.unused[len(c.unused)-1])
	}
	id.appendRecord(r.record[:0])
	c.Submit(&r.Request, requestTimeout, r.done)
}
