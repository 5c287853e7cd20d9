// Package bootstrap turns empty nodes into members of a cluster.
//
// A node becomes a member in one of two ways. A founder receives its ID and its
// replicas from a plan that `cluster init` hands to all founders. Any later node
// joins: the system shard gives it a new ID, and it starts with no replica.
//
// Init touches many nodes and can be interrupted, so it must be repeatable. But
// a repeat must not hand the plan to a founder whose disk has since been
// emptied: that node would return under its old ID without its votes and
// acknowledgements, and a shard could elect two leaders. Two rules prevent this.
// The plan is bound to a random ID in each founder's data directory, which an
// emptied directory has lost. And once all founders have the plan, they forget
// it, so that nobody can hand it out again. See journal/cluster-formation.md.
package bootstrap

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// Member is the node that a Service brings into a cluster.
type Member interface {
	// GetID returns the node's durable ID, or zero before Initialize.
	GetID() ids.NodeID
	// Initialize makes the node a durable, running member. Only a founder has a plan.
	Initialize(clusterID string, id ids.NodeID, plan *directory.Plan, directoryState []byte) error
	// Register adds another node to this member's cluster. Its errors are gRPC statuses.
	Register(ctx context.Context, node *pb.Node, token uint64, unusedTokens []uint64) (id ids.NodeID, directoryState []byte, err error)
}

// Dialer returns a gRPC channel to the node at address.
type Dialer func(address string) (*grpc.ClientConn, error)

// Options configures a Service.
type Options struct {
	Member Member
	Dial   Dialer
	Logger *slog.Logger
	// DataDirectory must exist and be locked.
	DataDirectory string
	// Self holds the node's address and labels.
	Self *pb.Node
	// JoinAddresses may include the node's own address.
	JoinAddresses []string
	// ClusterID, if set, is the only cluster of which the node may become a member.
	ClusterID string
	// MaxOpenFiles, if set, bounds the replicas with which the node is founded.
	MaxOpenFiles uint64
}

// Service implements the Formation gRPC service and its clients, Init and Join.
type Service struct {
	formationpb.UnimplementedFormationServer
	options Options
	record  atomic.Pointer[formationpb.Record]
	retries retrySchedule
	// reservation is that of the last Init that asked for this node. runningInits has the IDs of this node's own.
	reservation  atomic.Pointer[formationpb.Reservation]
	runningInits sync.Map

	// mu serializes every step toward membership, so that a node cannot both found and join.
	mu       sync.Mutex
	isClosed bool
}

// Open reads or creates the data directory's record. If a crash interrupted the
// node's founding, Open finishes it, and so calls Member.Initialize.
func Open(options Options) (*Service, error) {
	record, err := readRecord(options.DataDirectory)
	if err != nil {
		return nil, err
	}
	service := &Service{options: options}
	service.record.Store(record)
	switch {
	case service.isMember() && record == nil:
		err = fmt.Errorf("data directory %s holds a node but lacks its %s file", options.DataDirectory, recordFile)
	case service.isMember():
		err = service.setUnusedTokens(nil)
	case record.GetFounding() != nil:
		err = service.initializeFounder()
	case record == nil || record.ClusterId != "":
		// The directory is new, its join was interrupted, or its log was deleted.
		created := newRecord()
		created.JoinAddresses, created.UnusedTokens = options.JoinAddresses, record.GetUnusedTokens()
		err = service.saveRecord(created)
	}
	if err != nil {
		return nil, err
	}
	if err := service.editRecord(func(record *formationpb.Record) { record.JoinAddresses = options.JoinAddresses }); err != nil {
		options.Logger.Warn("cannot store the join addresses", "error", err) // A full disk must not prevent a start.
	}
	return service, nil
}

// editRecord writes nothing if edit changes nothing.
func (s *Service) editRecord(edit func(*formationpb.Record)) error {
	record := s.record.Load().CloneVT()
	if edit(record); record.EqualVT(s.record.Load()) {
		return nil
	}
	return s.saveRecord(record)
}

func (s *Service) setUnusedTokens(tokens []uint64) error {
	return s.editRecord(func(record *formationpb.Record) { record.UnusedTokens = tokens })
}

// Close waits for a step toward membership to end, and refuses later ones.
func (s *Service) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isClosed = true
}

func (s *Service) isMember() bool { return s.options.Member.GetID() != 0 }

func (s *Service) saveRecord(record *formationpb.Record) error {
	if s.isClosed {
		return status.Error(codes.Unavailable, "the node is stopping")
	}
	if err := writeRecord(s.options.DataDirectory, record); err != nil {
		return err
	}
	s.record.Store(record)
	return nil
}

func checkRequiredCluster(address, requiredID, clusterID string) error {
	if requiredID != "" && requiredID != clusterID {
		return status.Errorf(codes.FailedPrecondition,
			"node %s was started with --cluster-id %s and cannot be part of cluster %s", address, requiredID, clusterID)
	}
	return nil
}

// saveCluster binds the data directory to a cluster.
func (s *Service) saveCluster(clusterID string, founding *formationpb.Founding) error {
	if err := checkRequiredCluster(s.options.Self.Address, s.options.ClusterID, clusterID); err != nil {
		return err
	}
	record := s.record.Load().CloneVT()
	record.ClusterId, record.Founding = clusterID, founding
	return s.saveRecord(record)
}

// Describe implements formationpb.FormationServer.
func (s *Service) Describe(ctx context.Context, request *formationpb.DescribeRequest) (*formationpb.Description, error) {
	if err := s.reserve(ctx, request.GetReservation()); err != nil {
		return nil, err
	}
	node := s.options.Self.CloneVT()
	node.Id = uint64(s.options.Member.GetID())
	record := s.record.Load()
	description := &formationpb.Description{
		Node: node, MaxOpenFiles: s.options.MaxOpenFiles, RunningInitIds: s.listRunningInits(), RequiredClusterId: s.options.ClusterID,
		Record: &formationpb.Record{FormatVersion: record.FormatVersion, DiskId: record.DiskId, ClusterId: record.ClusterId},
	}
	if !request.GetOmitsFounding() {
		description.Record.Founding = record.Founding
	} else if record.ClusterId == "" {
		description.RetryDelayMs = uint32(s.retries.reserveRetry(time.Now()).Milliseconds())
	}
	return description, nil
}

// Found implements formationpb.FormationServer. It only stores the plan; Complete creates the replicas.
func (s *Service) Found(ctx context.Context, founding *formationpb.Founding) (*formationpb.FoundResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	record := s.record.Load()
	switch {
	case !slices.Contains(founding.DiskIds, record.DiskId):
		return &formationpb.FoundResponse{IsOtherDisk: true}, nil
	case record.ClusterId != "" && record.ClusterId != founding.ClusterId:
		return nil, newAlreadyInitializedError(s.options.Self.Address, record.ClusterId)
	case record.ClusterId != "":
		return &formationpb.FoundResponse{}, nil
	}
	plan, err := decodePlan(founding)
	if err != nil {
		return nil, err
	}
	// A caller with a release number has checked the founders, which may have been upgraded since the plan was made.
	if caller, _ := metadata.FromIncomingContext(ctx); rpc.DecodeRelease(caller) == 0 {
		for _, founder := range plan.GetNodes() {
			// The plan of an unsupported release lacks what CheckNodeRelease reads, for every founder.
			if err := rpc.CheckNodeRelease(founder); err != nil && founder.Address != s.options.Self.Address {
				return nil, err
			}
		}
	}
	return &formationpb.FoundResponse{}, s.saveCluster(founding.ClusterId, founding)
}

// initializeFounder makes the node a member by its stored plan.
func (s *Service) initializeFounder() error {
	record := s.record.Load()
	plan, err := decodePlan(record.Founding)
	if err != nil {
		return err
	}
	index := slices.Index(record.Founding.DiskIds, record.DiskId)
	if index < 0 {
		return status.Error(codes.InvalidArgument, "the founding plan does not include this node's disk")
	}
	return s.options.Member.Initialize(record.ClusterId, ids.NodeID(plan.GetNodes()[index].Id),
		plan, directory.EncodeInitialState(plan))
}

func decodePlan(founding *formationpb.Founding) (*directory.Plan, error) {
	plan := &directory.Plan{}
	if err := plan.UnmarshalVT(founding.Plan); err != nil || len(plan.GetNodes()) != len(founding.DiskIds) ||
		founding.ClusterId == "" {
		return nil, status.Error(codes.InvalidArgument, "the founding plan is malformed")
	}
	return plan, nil
}

// Complete implements formationpb.FormationServer.
func (s *Service) Complete(_ context.Context, request *formationpb.CompleteRequest) (*formationpb.CompleteResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if founding := s.record.Load().Founding; founding == nil || founding.ClusterId != request.ClusterId {
		return &formationpb.CompleteResponse{}, nil
	}
	if !s.isMember() && !s.isClosed {
		if err := s.initializeFounder(); err != nil {
			return nil, err
		}
	}
	return &formationpb.CompleteResponse{}, s.saveCluster(request.ClusterId, nil)
}

// Join implements formationpb.FormationServer.
func (s *Service) Join(ctx context.Context, request *formationpb.JoinRequest) (*formationpb.JoinResponse, error) {
	if err := rpc.CheckNodeRelease(request.Node); err != nil {
		return nil, err
	}
	record := s.record.Load()
	switch {
	case record.ClusterId == "":
		return nil, status.Error(codes.Unavailable, "the node belongs to no cluster yet")
	case request.ClusterId != "" && request.ClusterId != record.ClusterId:
		return nil, status.Errorf(codes.FailedPrecondition, "it belongs to cluster %s, not to --cluster-id %s",
			record.ClusterId, request.ClusterId)
	case slices.Contains(record.Founding.GetDiskIds(), request.DiskId):
		return &formationpb.JoinResponse{Founding: record.Founding}, nil
	case request.Node.GetAddress() == "":
		return nil, status.Error(codes.InvalidArgument, "the joining node has no address")
	}
	id, state, err := s.options.Member.Register(ctx, request.Node, request.Token, request.UnusedTokens)
	return &formationpb.JoinResponse{ClusterId: record.ClusterId, NodeId: uint64(id), DirectoryState: state}, err
}

func newAlreadyInitializedError(address, clusterID string) error {
	return status.Errorf(codes.AlreadyExists, "node %s is already initialized, in cluster %s; add empty nodes with --join",
		address, clusterID)
}

// identifyNode returns the description of the node at address, without its Founding.
func identifyNode(ctx context.Context, dial Dialer, address string) (*formationpb.Description, error) {
	return callNode(ctx, dial, address, formationpb.FormationClient.Describe, &formationpb.DescribeRequest{OmitsFounding: true})
}

// callNode makes one call on a channel of its own, because each is rare.
func callNode[Request, Response any](ctx context.Context, dial Dialer, address string,
	method func(formationpb.FormationClient, context.Context, Request, ...grpc.CallOption) (Response, error),
	request Request, options ...grpc.CallOption,
) (response Response, err error) {
	channel, err := dial(address)
	if err != nil {
		return response, err
	}
	defer channel.Close()
	if response, err = method(formationpb.NewFormationClient(channel), ctx, request, options...); err != nil {
		return response, status.Errorf(status.Code(err), "%s: %s", address, status.Convert(err).Message())
	}
	return response, nil
}
