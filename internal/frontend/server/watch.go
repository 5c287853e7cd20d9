package server

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/node/watch"
)

// The charge of a call covers firstWatchBytes of one watch.
const firstWatchBytes = 8 << 10

var errNoWatchMemory = status.Error(codes.ResourceExhausted,
	"the node has no memory for another watch on this connection, or for the positions of its cursor; close unused watches, or use another node")

// chargedWatch holds memoryBytes of account until it is closed.
type chargedWatch struct {
	*watch.Watcher
	account     *budget.Account
	memoryBytes int
}

// openChargedWatch charges the cursor's positions before they are decoded.
func (s *Server) openChargedWatch(caller *authenticatedConn, request *pb.WatchRequest, isFirstOfCall bool) (_ chargedWatch, err error) {
	w := chargedWatch{account: caller.streams, memoryBytes: watch.EstimateBytes(request)}
	if isFirstOfCall {
		w.memoryBytes = max(w.memoryBytes-firstWatchBytes, 0)
	}
	if w.memoryBytes > 0 && !w.account.TryAdd(w.memoryBytes) {
		return chargedWatch{}, errNoWatchMemory
	}
	if w.Watcher, err = s.openWatch(caller, request); err != nil {
		w.account.Add(-w.memoryBytes)
	}
	return w, err
}

func (w chargedWatch) close() {
	w.Close()
	w.account.Add(-w.memoryBytes)
}

// receiveWatchRequest is receiveSingle for a call that can stay idle indefinitely, and so must hold nothing of the pool for requests.
func (r *messageReceiver) receiveWatchRequest(message any) error {
	defer r.close()
	request := message.(*pb.WatchRequest)
	err := r.receiveSingle(request)
	request.Start, request.End, request.Cursor = bytes.Clone(request.Start), bytes.Clone(request.End), bytes.Clone(request.Cursor) // They alias the message.
	return err
}

// watchService implements the Watch service on top of Options.OpenWatch.
type watchService struct {
	pb.UnimplementedWatchServer
	server *Server
}

func (w *watchService) Watch(request *pb.WatchRequest, stream pb.Watch_WatchServer) error {
	if err := w.server.CheckReady(); err != nil {
		return err
	}
	watcher, err := w.server.openChargedWatch(getCaller(stream.Context()), request, true)
	if err != nil {
		return err
	}
	defer watcher.close()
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
