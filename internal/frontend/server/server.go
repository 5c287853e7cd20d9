// Package server is a node's listening port.
//
// It authenticates each connection, tells gRPC from frames (see package rpc),
// and hands peer connections to the transport. Unary KV calls, KV streams and
// KV frame connections all reach Node.Execute. Every method needs a role, and a
// method without an entry in the access table is refused.
//
// Frame connections run on event loops (see package eventloop), which merge the
// requests of many connections into one batch. A gRPC stream has two goroutines.
//
// Clients cannot exhaust the node's memory: each connection has accounts in the
// node's budget, which are charged before a message is read or decoded. Without room,
// a stream is not read, which is back-pressure, and a unary call is refused.
// Nor can their retries exhaust the CPU: batchDecoder refuses the writes of an
// overloaded shard without decoding them.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/reflection"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/flow/admission"
	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/flow/rounds"
	"github.com/finchline/splitkv/internal/node/fanin"
	"github.com/finchline/splitkv/internal/node/watch"
	"github.com/finchline/splitkv/internal/platform/eventloop"
	"github.com/finchline/splitkv/internal/protocol/peerpb"
	"github.com/finchline/splitkv/internal/protocol/routing"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/shard/kv"
)

// Responder receives responses, on any goroutine, without blocking.
type Responder = interface{ Respond(*pb.Response) }

// Node serves requests.
type Node interface {
	// Execute validates each request and answers it exactly once, within seconds.
	Execute(requests []*pb.Request, responder Responder)
	// ExecuteBatch is Execute. It does not retain the slices of requests.
	ExecuteBatch(requests kv.RequestBatch, responder Responder)
	// ShedWrite returns why write is refused, and then counts it, or nil.
	ShedWrite(write admission.EncodedWrite) *pb.Failure
	// CountStores returns the number of stores that have files open.
	CountStores() int
	FanIn() *fanin.Meter
	Routes() *routing.Table
	WithAddresses(*pb.Route) *pb.Route
	ReadClusterTime() (now ids.Timestamp, isConfirmed bool)
	GetHybridTime() ids.Timestamp
	ObserveClientTime(ids.Timestamp)
	GetRecoveryEpoch() uint64
}

// Peers serves connections from other nodes.
type Peers interface {
	CheckHello(*peerpb.Hello) error
	ServeConn(*rpc.Conn, *peerpb.Hello)
}

// Options configures a Server.
type Options struct {
	Logger *slog.Logger
	// AuditLogger records the calls that accessTable marks as audited.
	AuditLogger *slog.Logger
	// Credentials is nil for plaintext, where every caller has every right.
	Credentials *security.NodeCredentials
	Peers       Peers
	Budget      *budget.Budget
	// Cork, if set, lets the responses of all shards that are at work share a frame.
	Cork *rounds.Cork
	// Pacer, if set, is the one that the node shares.
	Pacer *rounds.Pacer
	// GetIdentity returns the zero Identity until the node is a member.
	GetIdentity func() rpc.Identity
	// OpenWatch and NewWatchStream are called only after Start.
	OpenWatch      func(*pb.WatchRequest) (*watch.Watcher, error)
	NewWatchStream func() *watch.Stream
	// SampleMemberAddresses, if set, supplies rpc.Welcome.MemberAddresses.
	SampleMemberAddresses func() []string
	// RecordCall, if set, follows each audited call.
	RecordCall func(caller string, request any, err error)
}

var (
	errNotStarted = status.Error(codes.Unavailable, "node is starting, or waits for 'splitkv cluster init'")
	errDraining   = status.Error(codes.Unavailable, "node is stopping")
)

// Server serves one listener.
type Server struct {
	options   Options
	tlsConfig *tls.Config
	grpc      *grpc.Server
	node      atomic.Pointer[Node]
	counters  counters
	refusals  refusalLog
	loops     frameLoops
	// serveFrames takes ownership of a ProtocolKV connection.
	serveFrames func(*rpc.Conn, *authenticatedConn)
	connections *connectionSet
	grpcReads   readPacer

	// draining ends when Shutdown begins, and stopped when it waits no longer.
	draining, stopped context.Context
	beginDrain, stop  context.CancelFunc
	// taskMutex orders additions to tasks before Shutdown waits for them.
	taskMutex sync.Mutex
	// tasks counts client connections that gRPC does not own.
	tasks sync.WaitGroup
}

// New returns a server whose KV service is unavailable until Start.
func New(options Options) *Server {
	s := &Server{
		options: options, tlsConfig: options.Credentials.ServerTLS(tls.RequireAndVerifyClientCert),
		refusals: newRefusalLog(options.Logger),
	}
	s.grpcReads.busyCallCount = int64(busyCallsPerCore * runtime.GOMAXPROCS(0))
	s.connections = newConnectionSet(options.Budget, s.refusals)
	s.options.Pacer = cmp.Or(options.Pacer, rounds.NewPacer(runtime.GOMAXPROCS(0)))
	s.loops = newFrameLoops(func() Node { return *s.node.Load() }, s.options.Pacer, options.Cork)
	s.serveFrames = s.serveFramesBlocking
	if eventloop.IsSupported {
		s.serveFrames = s.serveFramesOnLoop
	}
	s.stopped, s.stop = context.WithCancel(context.Background())
	s.draining, s.beginDrain = context.WithCancel(s.stopped)
	s.grpc = grpc.NewServer(append(rpc.ServerOptions(),
		grpc.Creds(acceptedCredentials{}),
		grpc.InTapHandle(s.refuseLateCall),
		grpc.StreamInterceptor(s.admitStream),
	)...)
	pb.RegisterKVServer(s, &kvService{server: s})
	pb.RegisterWatchServer(s, &watchService{server: s})
	reflection.Register(s.grpc)
	return s
}

// Start makes the KV service available.
func (s *Server) Start(node Node) { s.node.Store(&node) }

// CheckReady returns why the KV service refuses new work, or nil.
func (s *Server) CheckReady() error {
	_, err := s.getNode()
	return err
}

func (s *Server) getNode() (Node, error) {
	node := s.node.Load()
	switch {
	case s.draining.Err() != nil:
		return nil, errDraining
	case node == nil:
		return nil, errNotStarted
	}
	return *node, nil
}

// Shutdown closes the listener, rejects new requests, and ends each client
// connection once its requests are answered, or when ctx ends. Established peer
// connections stay, since those answers depend on them.
func (s *Server) Shutdown(ctx context.Context) {
	s.taskMutex.Lock()
	s.beginDrain()
	s.taskMutex.Unlock()
	defer s.stop()
	defer context.AfterFunc(ctx, func() {
		s.stop()
		s.grpc.Stop()
	})()
	// GracefulStop waits for every handler, even after Stop, and a call of a hung file system never returns.
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		s.grpc.GracefulStop()
	}()
	select {
	case <-stopped:
	case <-ctx.Done():
	}
	s.tasks.Wait()
}

// addTask makes Shutdown wait for a call of tasks.Done. It fails after Shutdown.
func (s *Server) addTask() bool {
	s.taskMutex.Lock()
	defer s.taskMutex.Unlock()
	if s.draining.Err() != nil {
		return false
	}
	s.tasks.Add(1)
	return true
}
