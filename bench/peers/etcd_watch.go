package main

import (
	"cmp"
	"context"
	"iter"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/internal/tools/bench/watchcheck"
)

// etcdWatchSource is a watchcheck.Source on etcd's own client, which carries all its watches in one stream.
type etcdWatchSource struct {
	stub         etcdserverpb.KVClient
	watcher      clientv3.Watcher
	progressOnce sync.Once
	mark         atomic.Pointer[revisionMark]
}

// revisionMark says that revision includes every change before time.
type revisionMark struct {
	time     time.Time
	revision int64
}

// serveEtcdWatchers is the watchers' process. Its clients are spread over all members, as splitkv's are.
func serveEtcdWatchers(ctx context.Context, addresses []string) error {
	clientCount := 0
	return watchcheck.Serve(ctx, os.Stdin, os.Stdout, bench.PinProcess, func() (watchcheck.Source, error) {
		clientCount++
		channel, err := rpc.Dial(addresses[clientCount%len(addresses)], nil)
		return newEtcdWatchSource(channel), err
	})
}

func newEtcdWatchSource(channel *grpc.ClientConn) *etcdWatchSource {
	return &etcdWatchSource{
		stub:    etcdserverpb.NewKVClient(channel),
		watcher: clientv3.NewWatchFromWatchClient(etcdserverpb.NewWatchClient(channel), clientv3.NewCtxClient(context.Background())),
	}
}

// requestProgress gives every watch a response each second, as splitkv does.
func (s *etcdWatchSource) requestProgress(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		start := time.Now()
		if response, err := s.stub.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte{0}}); err == nil {
			s.mark.Store(&revisionMark{start, response.Header.Revision})
			_ = s.watcher.RequestProgress(ctx) // The next round repeats it.
		}
	}
}

func convertEvent(kind client.EventKind, record *mvccpb.KeyValue) client.Event {
	return client.Event{Kind: kind, Record: client.Record{Key: string(record.Key), Value: record.Value, Version: uint64(record.ModRevision)}}
}

// Watch always includes the existing records. The portable mixes have no deletions.
func (s *etcdWatchSource) Watch(ctx context.Context, start, end string, _ client.WatchOptions) iter.Seq2[client.Changes, error] {
	s.progressOnce.Do(func() { go s.requestProgress(ctx) })
	return func(yield func(client.Changes, error) bool) {
		existing, err := s.stub.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(start), RangeEnd: []byte(end)})
		changes := client.Changes{Established: true}
		for _, record := range existing.GetKvs() {
			changes.Events = append(changes.Events, convertEvent(client.EventExisting, record))
		}
		if !yield(changes, err) || err != nil {
			return
		}
		for response := range s.watcher.Watch(ctx, start, clientv3.WithRange(end), clientv3.WithRev(existing.Header.Revision+1)) {
			if err = response.Err(); err != nil {
				break
			}
			changes.Events = changes.Events[:0]
			for _, event := range response.Events {
				changes.Events = append(changes.Events, convertEvent(client.EventPut, event.Kv))
			}
			if mark := s.mark.Load(); response.IsProgressNotify() && mark != nil && response.Header.Revision >= mark.revision {
				changes.CompleteBefore = mark.time
			}
			if !yield(changes, nil) {
				return
			}
		}
		yield(client.Changes{}, cmp.Or(err, context.Canceled))
	}
}
