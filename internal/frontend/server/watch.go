package server

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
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

	type result struct {
		response []byte
		err      error
	}
	caller, results := getCaller(ctx), make(chan result, 1)
	for waitForResponseRoom(ctx, caller.connection) {
		watcher.Next(func(response []byte, err error) { results <- result{response, err} })
		select {
		case next := <-results:
			if next.err != nil {
				return next.err
			}
			caller.lastUse.Store(int64(time.Since(caller.set.start)))
			if err := (grpcBatchConn{stream, caller}).Send(encodedWatchResponse{encoded: next.response}); err != nil {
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
