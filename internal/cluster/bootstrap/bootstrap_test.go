package bootstrap

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

const joinedID = 100

// fakeNode is a Member whose ID stands for the rest of its disk.
type fakeNode struct {
	*Service
	t         *testing.T
	address   string
	directory string
	server    *grpc.Server
	id        atomic.Uint64
	// failedMethod names the gRPC method that fails before it runs.
	failedMethod atomic.Value
	isCrashing   atomic.Bool
	// unusedTokenCount is from the last call of Register.
	unusedTokenCount atomic.Int64
}

func (n *fakeNode) GetID() ids.NodeID { return ids.NodeID(n.id.Load()) }

func (n *fakeNode) Initialize(_ string, id ids.NodeID, _ *directory.Plan, _ []byte) error {
	if n.isCrashing.Load() {
		return errors.New("crashed")
	}
	if !n.id.CompareAndSwap(0, uint64(id)) {
		n.t.Errorf("node %s was initialized twice", n.address)
	}
	return nil
}

func (n *fakeNode) Register(_ context.Context, _ *pb.Node, _ uint64, unusedTokens []uint64) (ids.NodeID, []byte, error) {
	n.unusedTokenCount.Store(int64(len(unusedTokens)))
	return joinedID, nil, nil
}

func dialPlaintext(address string) (*grpc.ClientConn, error) { return rpc.Dial(address, nil) }

func (n *fakeNode) restart(joinAddresses ...string) {
	if n.server != nil {
		n.server.GracefulStop()
	}
	listener, err := net.Listen("tcp", n.address)
	require.NoError(n.t, err)
	n.address = listener.Addr().String()
	n.failedMethod.Store("")
	n.isCrashing.Store(false)
	n.Service, err = Open(Options{
		Member: n, Dial: dialPlaintext, Logger: slog.New(slog.DiscardHandler),
		DataDirectory: n.directory, Self: &pb.Node{Address: n.address, RestoresConflictValues: true}, JoinAddresses: joinAddresses,
	})
	require.NoError(n.t, err)
	server := grpc.NewServer(grpc.UnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		if info.FullMethod == n.failedMethod.Load() {
			return nil, status.Error(codes.Unavailable, "injected failure")
		}
		return handle(ctx, request)
	}))
	formationpb.RegisterFormationServer(server, n.Service)
	go func() { _ = server.Serve(listener) }()
	n.server = server
	n.t.Cleanup(server.GracefulStop)
}

func (n *fakeNode) wipe(joinAddresses ...string) {
	n.server.GracefulStop()
	n.directory = n.t.TempDir()
	n.id.Store(0)
	n.restart(joinAddresses...)
}

// startNodes returns count empty nodes, the index of the one that Init founds first, and a request to found all.
func startNodes(t *testing.T, count int) (nodes []*fakeNode, arbiter int, request *pb.InitClusterRequest) {
	request = &pb.InitClusterRequest{SplitKeys: [][]byte{[]byte("m")}}
	for index := range count {
		address, err := localcluster.FindFreeAddress()
		require.NoError(t, err)
		node := &fakeNode{t: t, address: address, directory: t.TempDir()}
		node.restart()
		nodes, request.Addresses = append(nodes, node), append(request.Addresses, node.address)
		if node.record.Load().DiskId < nodes[arbiter].record.Load().DiskId {
			arbiter = index
		}
	}
	return nodes, arbiter, request
}

func requireFounded(t *testing.T, nodes []*fakeNode, clusterID string) {
	t.Helper()
	for index, node := range nodes {
		require.EqualValues(t, index+1, node.GetID())
		require.Equal(t, clusterID, node.record.Load().ClusterId)
		require.Nil(t, node.record.Load().Founding)
	}
}

func TestInterruptedInitRefusesOtherSplitKeys(t *testing.T) {
	nodes, _, request := startNodes(t, 3)
	nodes[1].failedMethod.Store(formationpb.Formation_Complete_FullMethodName)
	_, err := nodes[0].Init(t.Context(), request)
	require.ErrorContains(t, err, "injected failure")
	request.SplitKeys = [][]byte{[]byte("n")}
	_, err = nodes[0].Init(t.Context(), request)
	require.ErrorContains(t, err, "other split keys")
}

func TestInterruptedInitCanBeRepeatedThroughAnyNode(t *testing.T) {
	for _, method := range []string{formationpb.Formation_Found_FullMethodName, formationpb.Formation_Complete_FullMethodName} {
		for failed := range 3 {
			nodes, _, request := startNodes(t, 3)
			nodes[failed].failedMethod.Store(method)
			_, err := nodes[0].Init(t.Context(), request)
			require.ErrorContains(t, err, "injected failure")
			for _, node := range nodes {
				node.restart()
			}
			response, err := nodes[2].Init(t.Context(), request)
			require.NoError(t, err)
			require.EqualValues(t, 2, response.ShardCount)
			requireFounded(t, nodes, response.ClusterId)

			_, err = nodes[1].Init(t.Context(), request)
			require.Equal(t, codes.AlreadyExists, status.Code(err))
		}
	}
}

func TestInterruptedInitThroughTreeCanBeRepeated(t *testing.T) {
	for _, method := range []string{formationpb.Formation_Broadcast_FullMethodName, formationpb.Formation_Complete_FullMethodName} {
		nodes, _, request := startNodes(t, 2*fanOut+1)
		const firstOfSecondPart = 3
		nodes[firstOfSecondPart].failedMethod.Store(method)
		_, err := nodes[0].Init(t.Context(), request)
		require.ErrorContains(t, err, "injected failure")
		nodes[firstOfSecondPart].restart()
		response, err := nodes[1].Init(t.Context(), request)
		require.NoError(t, err)
		requireFounded(t, nodes, response.ClusterId)
	}
}

func TestRestartFinishesOwnFounding(t *testing.T) {
	nodes, arbiter, request := startNodes(t, 3)
	nodes[arbiter].isCrashing.Store(true)
	_, err := nodes[0].Init(t.Context(), request)
	require.ErrorContains(t, err, "crashed")
	nodes[arbiter].restart()
	require.EqualValues(t, arbiter+1, nodes[arbiter].GetID())
}

func TestWipedFounderNeverRegainsItsID(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		nodes, _, request := startNodes(t, 3)
		if isInterrupted {
			nodes[0].failedMethod.Store(formationpb.Formation_Complete_FullMethodName)
		}
		_, err := nodes[0].Init(t.Context(), request)
		require.Equal(t, isInterrupted, err != nil)
		require.EqualValues(t, 3, nodes[2].GetID())
		nodes[0].restart()
		nodes[2].wipe(nodes[0].address)

		_, err = nodes[2].Init(t.Context(), request)
		require.Equal(t, isInterrupted, err == nil, "only an unfinished init can be repeated: %v", err)
		require.Zero(t, nodes[2].GetID())
		require.NoError(t, nodes[2].JoinCluster(t.Context()))
		require.EqualValues(t, joinedID, nodes[2].GetID())
	}
}

func TestJoiningFounderTakesItsPlannedID(t *testing.T) {
	nodes, arbiter, request := startNodes(t, 3)
	missed := (arbiter + 1) % len(nodes)
	nodes[missed].failedMethod.Store(formationpb.Formation_Found_FullMethodName)
	_, err := nodes[0].Init(t.Context(), request)
	require.Error(t, err)
	nodes[missed].restart(nodes[arbiter].address)
	require.NoError(t, nodes[missed].JoinCluster(t.Context()))
	require.EqualValues(t, missed+1, nodes[missed].GetID())
}

func TestConcurrentInitsFoundOneCluster(t *testing.T) {
	nodes, _, request := startNodes(t, 3)
	responses := make([]*pb.InitClusterResponse, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { responses[index], _ = node.Init(t.Context(), request) })
	}
	group.Wait()
	successCount := 0
	for _, response := range responses {
		if response != nil {
			requireFounded(t, nodes, response.ClusterId)
			successCount++
		}
	}
	require.Positive(t, successCount)
}

func TestInitRefusesMoreReplicasThanOpenFilesAllow(t *testing.T) {
	descriptions := []*formationpb.Description{
		{Node: &pb.Node{Address: "kv1:7400"}, MaxOpenFiles: 2 * diskio.OpenFilesPerReplica},
	}
	_, err := selectFounding(descriptions, nil, 0)
	require.NoError(t, err)
	_, err = selectFounding(descriptions, nil, 5)
	require.ErrorContains(t, err, "5 replicas need")
	_, err = selectFounding(descriptions, [][]byte{[]byte("m")}, 0)
	require.ErrorContains(t, err, "would hold 3 replicas")
}

func TestDecodeRecordRefusesNewerFormat(t *testing.T) {
	content, err := encodeRecord(&formationpb.Record{FormatVersion: formatVersion + 1})
	require.NoError(t, err)
	_, err = decodeRecord(content)
	require.ErrorContains(t, err, "format version is 2")
}

func FuzzDecodeRecord(f *testing.F) {
	valid, err := encodeRecord(&formationpb.Record{FormatVersion: formatVersion, DiskId: "disk", ClusterId: "cluster"})
	require.NoError(f, err)
	f.Add(valid, uint(3))
	f.Add([]byte{}, uint(0))
	f.Fuzz(func(t *testing.T, content []byte, bit uint) {
		if _, err := decodeRecord(content); err == nil {
			damaged := bytes.Clone(content)
			damaged[bit/8%uint(len(content))] ^= 1 << (bit % 8)
			_, err = decodeRecord(damaged)
			require.Error(t, err)
		}
	})
}

func TestConcurrentInitsThatShareOneFounderFoundOneCluster(t *testing.T) {
	for range 3 {
		nodes, _, _ := startNodes(t, 7)
		var group sync.WaitGroup
		var successCount atomic.Int64
		for index, node := range nodes[1:4] {
			// Each init has a join address of its own, so only the reservation can exclude the others.
			node.options.JoinAddresses = []string{nodes[index+4].address}
		}
		for _, node := range nodes[1:4] {
			group.Go(func() {
				if _, err := node.Init(t.Context(), &pb.InitClusterRequest{Addresses: []string{nodes[0].address}}); err == nil {
					successCount.Add(1)
				}
			})
		}
		group.Wait()
		require.Positive(t, successCount.Load())
		for _, node := range nodes {
			require.Contains(t, []string{"", nodes[0].record.Load().ClusterId}, node.record.Load().ClusterId)
		}
	}
}

func TestInterruptedInitLeavesNoPlanThatAnotherNodeWouldMiss(t *testing.T) {
	nodes, lowest, _ := startNodes(t, 3)
	first, common, second := nodes[lowest], nodes[(lowest+1)%3], nodes[(lowest+2)%3]
	first.options.JoinAddresses, second.options.JoinAddresses = []string{common.address}, []string{common.address}
	common.failedMethod.Store(formationpb.Formation_Found_FullMethodName)
	_, err := first.Init(t.Context(), &pb.InitClusterRequest{})
	require.ErrorContains(t, err, "injected failure")
	common.failedMethod.Store("")
	_, err = second.Init(t.Context(), &pb.InitClusterRequest{})
	require.NoError(t, err)
	require.Empty(t, first.record.Load().ClusterId)
}

func TestInitThatOneFounderRefusesChangesNoOther(t *testing.T) {
	nodes, arbiter, request := startNodes(t, 3)
	nodes[(arbiter+1)%3].options.ClusterID = "earlier"
	_, err := nodes[0].Init(t.Context(), request)
	require.Equal(t, codes.FailedPrecondition, status.Code(err))
	for _, node := range nodes {
		require.Empty(t, node.record.Load().ClusterId)
	}
}

func TestJoinListsOnlyTokensWhoseIDsWereNeverStored(t *testing.T) {
	nodes, _, _ := startNodes(t, 2)
	member, joiner := nodes[0], nodes[1]
	_, err := member.Init(t.Context(), &pb.InitClusterRequest{})
	require.NoError(t, err)
	for index, expectedCount := range []int64{1, 2, 3, 1} {
		joiner.id.Store(0)
		joiner.restart(member.address)
		joiner.isCrashing.Store(index < 2)
		require.Equal(t, index < 2, joiner.JoinCluster(t.Context()) != nil)
		require.Equal(t, expectedCount, member.unusedTokenCount.Load())
	}
}

func TestForeignJoinAddressDoesNotPreventColdStart(t *testing.T) {
	nodes, _, request := startNodes(t, 3)
	_, err := nodes[0].Init(t.Context(), request)
	require.NoError(t, err)
	nodes[0].restart(request.Addresses...)
	nodes[2].wipe()
	_, err = nodes[2].Init(t.Context(), &pb.InitClusterRequest{})
	require.NoError(t, err)
	for _, node := range nodes[:2] {
		node.failedMethod.Store(formationpb.Formation_Describe_FullMethodName)
	}
	checkAddresses := func(node *fakeNode, addresses ...string) error {
		options := node.options
		options.JoinAddresses = addresses
		return CheckJoinAddresses(t.Context(), options, node.address)
	}
	require.NoError(t, checkAddresses(nodes[0], request.Addresses...))
	require.ErrorContains(t, checkAddresses(nodes[0], nodes[0].address, nodes[2].address), "belongs to cluster")
	require.ErrorContains(t, checkAddresses(nodes[1], request.Addresses...), "belongs to cluster", "it never ran with these addresses")

	_, port, err := net.SplitHostPort(nodes[0].address)
	require.NoError(t, err)
	nodes[0].restart("localhost:"+port, nodes[2].address)
	nodes[0].failedMethod.Store(formationpb.Formation_Describe_FullMethodName)
	options := nodes[0].options
	require.ErrorContains(t, CheckJoinAddresses(t.Context(), options, nodes[0].address), "belongs to cluster", "an alias of its own address")
	options.Self = &pb.Node{Address: "127.0.0.1:1"}
	require.ErrorContains(t, CheckJoinAddresses(t.Context(), options, ":"+port), "belongs to cluster", "an address of its wildcard listener")
}
