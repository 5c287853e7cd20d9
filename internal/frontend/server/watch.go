package server

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/node/watch"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// watchService implements the Watch service on top of Options.OpenWatch.
type watchService struct {
	pb.UnimplementedWatchServer
	server *Server
}

func (w *watchService) Watch(request *pb.WatchRequest, stream pb.Watch_WatchServer) error {
	if err := w.server.CheckReady(); err != nil {
		return err
	}
	watcher, err := w.server.openWatch(getCaller(stream.Context()), request)
	if err != nil {
		return err
	}
	defer watcher.Close()
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(w.server.draining, cancel)()

	caller, results := getCaller(ctx), make(chan watch.Result, 1)
	receiver := &watch.Receiver{Deliver: func(delivered []watch.Result) { results <- delivered[0] }}
	for waitForResponseRoom(ctx, caller.connection) {
		receiver.RequestResults(watcher)
		select {
		case next := <-results:
			if next.Err != nil {
				return next.Err
			}
			caller.lastUse.Store(int64(time.Since(caller.set.start)))
			if err := (grpcBatchConn{stream, caller}).Send(encodedWatchResponse{encoded: next.Response}); err != nil {
				return err
			}
		case <-ctx.Done():
		}
	}
	return cmp.Or(w.server.CheckReady(), status.FromContextError(ctx.Err()).Err())
}

// waitForResponseRoom returns false if ctx ends first.
func waitForResponseRoom(ctx context.Context, caller *connection) bool {
	for ctx.Err() == nil && !caller.unsent.HasRoom(0) {
		time.Sleep(roomPollInterval)
	}
	return ctx.Err() == nil
}

// encodedWatchResponse is an rpc.Message that can only be sent.
type encodedWatchResponse struct {
	rpc.Message
	encoded []byte
}

func (r encodedWatchResponse) SizeVT() int { return len(r.encoded) }

func (r encodedWatchResponse) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(r.encoded):], r.encoded), nil
}
