package stress_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/metadata"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// extremeClient runs one behaviour until ctx ends. It ignores every error: a node may refuse it, or disconnect it.
type extremeClient struct {
	ctx       context.Context
	endpoints []string
	random    *rand.Rand
}

var behaviours = map[string]func(*extremeClient){
	"changes of TTL on large values": func(c *extremeClient) {
		c.sendBatches(4, 3, func(c *extremeClient) *pb.Request {
			txn := &pb.TxnRequest{}
			for index := range 1 << c.random.IntN(8) {
				txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL, Key: formatLargeKey(index)})
			}
			return &pb.Request{Txn: txn}
		})
	},
	"changes of TTL on large values of many shards": func(c *extremeClient) {
		c.sendBatches(1, 12*otherShardCount, func(c *extremeClient) *pb.Request {
			mutation := &pb.Mutation{Kind: pb.Mutation_KIND_SET_TTL, Key: formatShardKey(c.random.Int())}
			return &pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{mutation}}, RemainingMs: 1000}
		})
	},
	"large reads of many shards": func(c *extremeClient) {
		c.runCopies(16, func(c *extremeClient) {
			c.sendBatches(10, 4*otherShardCount, func(c *extremeClient) *pb.Request {
				return &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{formatShardKey(c.random.Int())}}}
			})
		})
	},
	"conflicts that store large results": func(c *extremeClient) {
		c.sendBatches(2, 30, func(c *extremeClient) *pb.Request {
			request := newPut(formatLargeKey(c.random.Int()), nil)
			request.Txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: request.FirstKey()}}
			if request.Txn.WriteId = c.newWriteID(); c.random.IntN(8) == 0 {
				request.Txn.IdempotencyKey = fmt.Append(nil, c.random.Int())
			}
			return request
		})
	},
	"conflicts of first attempts on large values of many shards": func(c *extremeClient) {
		c.runCopies(4, func(c *extremeClient) {
			c.sendBatches(2, 4*otherShardCount, func(c *extremeClient) *pb.Request {
				request := newPut(formatShardKey(c.random.Int()), largestValue[:10_000])
				request.Txn.Conditions = []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: request.FirstKey()}}
				request.Txn.WriteId, request.RemainingMs = c.newWriteID(), 1000
				request.Txn.WriteId.InDoubt = false
				return request
			})
		})
	},
	"a watermark that rises only once": func(c *extremeClient) {
		id := c.newWriteID()
		id.ClientHigh, id.Watermark = id.ClientLow, 2
		c.sendBatches(200, 500, func(*extremeClient) *pb.Request {
			request := newPut([]byte("visit"), nil)
			id.Sequence++
			request.Txn.WriteId = id.CloneVT()
			return request
		})
	},
	"a new client ID for each write": func(c *extremeClient) {
		c.sendBatches(1000, 500, func(c *extremeClient) *pb.Request {
			request := newPut([]byte("visit"), nil)
			request.Txn.WriteId = c.newWriteID()
			return request
		})
	},
	"a huge batch of tiny reads": func(c *extremeClient) {
		request := &pb.Request{Get: &pb.BatchGetRequest{Keys: [][]byte{[]byte("k")}}}
		c.sendBatches(1, 2_000_000, func(*extremeClient) *pb.Request { return request })
	},
	"largest batches of reads": func(c *extremeClient) {
		request := &pb.Request{Get: &pb.BatchGetRequest{Keys: slices.Repeat([][]byte{[]byte("k")}, pb.MaxBatchGetKeys)}}
		c.runCopies(8, func(c *extremeClient) { c.sendBatches(100, 500, func(*extremeClient) *pb.Request { return request }) })
	},
	"largest batches of transactions": func(c *extremeClient) {
		request := newPut([]byte("t"), nil)
		condition := &pb.Condition{Kind: pb.Condition_KIND_PRESENT, Key: request.FirstKey()}
		request.Txn.Conditions = slices.Repeat([]*pb.Condition{condition}, pb.MaxTxnOperations-1)
		c.runCopies(8, func(c *extremeClient) {
			c.sendBatches(100, 20_000, func(*extremeClient) *pb.Request { return request })
		})
	},
	"scans of deleted keys": func(c *extremeClient) {
		c.sendBatches(10, 100, func(c *extremeClient) *pb.Request {
			txn := &pb.TxnRequest{}
			for range pb.MaxTxnOperations {
				key := fmt.Append(nil, "deleted#", c.random.IntN(4_000_000))
				txn.Mutations = append(txn.Mutations, &pb.Mutation{Kind: pb.Mutation_KIND_DELETE, Key: key})
			}
			return &pb.Request{Txn: txn}
		})
		c.runScanners(64, ordinaryTimeout, "deleted#")
	},
	"scans with short timeouts": func(c *extremeClient) {
		c.runScanners(500, time.Duration(1+c.random.IntN(200))*time.Millisecond, "seat#")
	},
	"scans that are never read": func(c *extremeClient) {
		c.runCopies(160, func(c *extremeClient) {
			if conn := c.dialFrames(); conn != nil {
				scan := &pb.ScanRequest{Start: [][]byte{[]byte("large#"), []byte("seat#")}[c.random.IntN(2)], Limit: pb.MaxScanLimit}
				_ = conn.Send(&pb.RequestBatch{Requests: slices.Repeat([]*pb.Request{{Scan: scan}}, 100)})
				<-c.ctx.Done()
			}
		})
	},
	"gRPC streams that are never read": func(c *extremeClient) {
		c.callGRPC(300, func(kv pb.KVClient, index int) {
			if stream, err := kv.Stream(c.ctx); err == nil {
				get := &pb.BatchGetRequest{Keys: [][]byte{formatLargeKey(index)}}
				_ = stream.Send(&pb.RequestBatch{Requests: slices.Repeat([]*pb.Request{{Get: get}}, 20)})
				<-c.ctx.Done()
			}
		})
	},
	"concurrent large gRPC reads": func(c *extremeClient) {
		c.callGRPC(1000, func(kv pb.KVClient, index int) {
			_, _ = kv.BatchGet(c.ctx, &pb.BatchGetRequest{Keys: slices.Repeat([][]byte{formatLargeKey(index)}, 1+index%12)})
		})
	},
	"concurrent large gRPC scans": func(c *extremeClient) {
		c.callGRPC(4000, func(kv pb.KVClient, index int) {
			_, _ = kv.Scan(c.ctx, &pb.ScanRequest{Start: formatLargeKey(index), Limit: pb.MaxScanLimit})
		})
	},
	"concurrent large gRPC writes": func(c *extremeClient) {
		c.callGRPC(1000, func(kv pb.KVClient, index int) {
			// Most of them conflict, which spares the test's disk.
			condition := &pb.Condition{Kind: pb.Condition_KIND_PRESENT}
			if index%50 == 0 {
				condition = nil
			}
			_, _ = kv.Put(c.ctx, &pb.PutRequest{Key: fmt.Append(nil, "upload", index), Value: largestValue, Condition: condition})
		})
	},
	"idle gRPC streams": func(c *extremeClient) {
		c.runCopies(4, func(c *extremeClient) {
			c.callGRPC(2000, func(kv pb.KVClient, _ int) {
				_, _ = kv.Stream(c.ctx)
				<-c.ctx.Done()
			})
		})
	},
	"gRPC transactions of empty mutations": func(c *extremeClient) {
		c.callGRPC(8, func(kv pb.KVClient, index int) {
			txn := &pb.TxnRequest{}
			txn.ProtoReflect().SetUnknown(slices.Repeat([]byte{rpc.TxnMutationsField<<3 | 2, 0}, 16_000_000>>index))
			_, _ = kv.Txn(c.ctx, txn)
		})
	},
	"gRPC calls with large headers": func(c *extremeClient) {
		c.callGRPC(1000, func(kv pb.KVClient, index int) {
			ctx := metadata.AppendToOutgoingContext(c.ctx, "baggage-bin", string(largestValue[index:index+32<<10]))
			_, _ = kv.Get(ctx, &pb.GetRequest{Key: []byte("k")})
		})
	},
	"loads of tiny records": func(c *extremeClient) {
		// They all conflict, which spares the test's disk.
		load := &pb.LoadRequest{ExpectedVersions: slices.Repeat([]uint64{1}, pb.MaxLoadRecords)}
		for index := range pb.MaxLoadRecords {
			load.ConditionalRecords = append(load.ConditionalRecords, &pb.Record{Key: fmt.Appendf(nil, "tiny#%06d", index)})
		}
		c.runCopies(8, func(c *extremeClient) {
			c.sendBatches(1, 1, func(*extremeClient) *pb.Request { return &pb.Request{Load: load} })
		})
	},
	"half-sent frames": func(c *extremeClient) {
		c.runCopies(100, func(c *extremeClient) {
			if conn := c.dialFrames(); conn != nil {
				partCount := c.random.IntN(rpc.MaxMessageBytes / len(largestValue))
				_, _ = conn.Write(binary.LittleEndian.AppendUint64(nil, uint64((partCount+1)*len(largestValue))))
				for range partCount {
					_, _ = conn.Write(largestValue)
				}
				<-c.ctx.Done()
			}
		})
	},
	"idle connections": func(c *extremeClient) {
		c.endpoints = []string{c.drawEndpoint()}
		c.runCopies(2*openFileLimit, func(c *extremeClient) {
			if c.random.IntN(2) == 0 {
				c.dialFrames()
			} else if conn, err := new(net.Dialer).DialContext(c.ctx, "tcp", c.drawEndpoint()); err == nil {
				defer conn.Close()
			}
			<-c.ctx.Done()
		})
	},
}

func newPut(key, value []byte) *pb.Request {
	return &pb.Request{Txn: &pb.TxnRequest{Mutations: []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: key, Value: value}}}}
}

func (c *extremeClient) newWriteID() *pb.WriteID {
	return &pb.WriteID{
		ClientLow: c.random.Uint64() | 1, Sequence: 1, InDoubt: true, DeadlineMicros: time.Now().Add(100 * time.Second).UnixMicro(),
	}
}

func (c *extremeClient) drawEndpoint() string { return c.endpoints[c.random.IntN(len(c.endpoints))] }

func (c *extremeClient) runCopies(count int, run func(*extremeClient)) {
	var group sync.WaitGroup
	for range count {
		copied := &extremeClient{c.ctx, c.endpoints, rand.New(rand.NewPCG(c.random.Uint64(), 0))}
		group.Go(func() { run(copied) })
	}
	group.Wait()
}

// dialFrames returns nil on failure. The connection closes when the client ends.
func (c *extremeClient) dialFrames() *rpc.Conn {
	conn, err := rpc.DialKV(c.ctx, c.drawEndpoint(), nil, "")
	if err != nil {
		return nil
	}
	context.AfterFunc(c.ctx, func() { conn.Close() })
	return conn
}

// sendBatches waits for each batch's responses before it sends the next.
func (c *extremeClient) sendBatches(batchCount, batchLength int, newRequest func(*extremeClient) *pb.Request) {
	conn := c.dialFrames()
	for ; conn != nil && batchCount > 0; batchCount-- {
		batch := &pb.RequestBatch{}
		for range batchLength {
			batch.Requests = append(batch.Requests, newRequest(c))
		}
		_ = conn.Send(batch) // Receive then fails too.
		for pendingCount := batchLength; pendingCount > 0; {
			var responses pb.ResponseBatch
			if conn.Receive(&responses) != nil {
				return
			}
			pendingCount -= len(responses.Responses)
		}
	}
}

// callGRPC makes callCount concurrent calls on one channel.
func (c *extremeClient) callGRPC(callCount int, call func(kv pb.KVClient, index int)) {
	channel, err := rpc.Dial(c.drawEndpoint(), nil)
	if err != nil {
		return
	}
	defer channel.Close()
	var group sync.WaitGroup
	for index := range callCount {
		group.Go(func() { call(pb.NewKVClient(channel), index) })
	}
	group.Wait()
}

// runScanners repeats a scan of prefix at once, however it ended.
func (c *extremeClient) runScanners(callerCount int, timeout time.Duration, prefix string) {
	store, err := client.New(c.ctx, client.Config{Endpoints: c.endpoints})
	if err != nil {
		return
	}
	defer store.Close()
	c.runCopies(callerCount, func(c *extremeClient) {
		for c.ctx.Err() == nil {
			ctx, cancel := context.WithTimeout(c.ctx, timeout)
			_, _ = store.ScanPage(ctx, prefix, client.PrefixEnd(prefix), 1500)
			cancel()
		}
	})
}
