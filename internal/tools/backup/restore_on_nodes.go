package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/shard/piece"
)

const (
	// verificationsPerNode pieces are verified by one node at once. Each takes a core.
	verificationsPerNode = 4
	// sectionTimeout without the end of a section abandons a node's call.
	sectionTimeout = 2 * time.Minute
	// After a failed call, a node gets none for nodeRetryDelay.
	nodeRetryDelay = 30 * time.Second
)

// NodeReaders lets the nodes of a restore's target read the backup themselves. Only speed depends on
// them: the command does whatever a node has not. The zero value has no node. It is safe for concurrent use.
type NodeReaders struct {
	cluster *ClusterSource
	nodeIDs []ids.NodeID
	notify  func(message string)
	// reportsUndoneWrites means that every node sets pb.PieceSection.HasUndoneWrites.
	reportsUndoneWrites bool

	notice sync.Once
	// failureTimes maps an ids.NodeID to the time of its last failure, and sources a *Piece to its *pb.PieceSource.
	failureTimes, sources sync.Map
}

// NewNodeReaders returns the nodes that admin lists, which are none without the admin role.
// notify receives a message the first time that the command reads in place of a node.
func NewNodeReaders(ctx context.Context, admin *adminclient.Client, notify func(message string)) *NodeReaders {
	r := &NodeReaders{cluster: &ClusterSource{Admin: admin}, notify: notify}
	cluster, err := r.cluster.refreshAddresses(ctx)
	if err != nil {
		notify("this command reads the whole backup, because it cannot list the nodes: " + status.Convert(err).Message())
	}
	r.reportsUndoneWrites = ids.DecodeClusterVersion(cluster.GetClusterVersion()).Allows(ids.FeatureRestoreHistory)
	for id := range r.cluster.addresses.Range {
		r.nodeIDs = append(r.nodeIDs, id.(ids.NodeID))
	}
	return r
}

func (r *NodeReaders) describeSource(ctx context.Context, store objectstore.Store, descriptor *Piece) (*pb.PieceSource, error) {
	if source, isKnown := r.sources.Load(descriptor); isKnown {
		return source.(*pb.PieceSource), nil
	}
	digest, err := piece.ComputePrefixDigest(ctx, store, descriptor.File)
	if err != nil {
		return nil, err
	}
	entry, _ := json.Marshal(descriptor) // cannot fail
	source := &pb.PieceSource{Location: store.String(), ManifestEntry: entry, PrefixDigest: digest}
	r.sources.Store(descriptor, source)
	return source, nil
}

// callNode reports whether call has run and succeeded.
func (r *NodeReaders) callNode(
	ctx context.Context, nodeID ids.NodeID, store objectstore.Store, descriptor *Piece, call func(*adminclient.Client, *pb.PieceSource) error,
) bool {
	if failedAt, hasFailed := r.failureTimes.Load(nodeID); hasFailed && time.Since(failedAt.(time.Time)) < nodeRetryDelay {
		return false
	}
	source, err := r.describeSource(ctx, store, descriptor)
	if err != nil {
		return false
	}
	err = r.cluster.callNode(ctx, nodeID, func(node *adminclient.Client) error { return call(node, source) })
	// codes.Aborted is the failure of one load, as during an election.
	if err != nil && ctx.Err() == nil && status.Code(err) != codes.Aborted {
		r.failureTimes.Store(nodeID, time.Now())
		r.notice.Do(func() {
			r.notify(fmt.Sprintf("this command reads %s for the nodes that cannot, such as node %d: %s", store, nodeID, status.Convert(err).Message()))
		})
	}
	return err == nil
}

// verifyPiece reports whether a node has verified the piece, which has pieceIndex in its manifest.
func (r *NodeReaders) verifyPiece(
	ctx context.Context, store objectstore.Store, descriptor *Piece, pieceIndex int, sectionBytes uint64, visit func(*pb.PieceSection) error,
) bool {
	if len(r.nodeIDs) == 0 {
		return false
	}
	return r.callNode(ctx, r.nodeIDs[pieceIndex%len(r.nodeIDs)], store, descriptor, func(node *adminclient.Client, source *pb.PieceSource) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		timer := time.AfterFunc(sectionTimeout, cancel)
		defer timer.Stop()
		request := &pb.VerifyPieceRequest{Source: source, SectionBytes: sectionBytes}
		return visitStream(ctx, node.VerifyPiece, request, func(response *pb.VerifyPieceResponse) error {
			timer.Reset(sectionTimeout)
			verified := response.Section.CloneVT()
			if !r.reportsUndoneWrites {
				verified.HasUndoneWrites = verified.HasIdempotencyResults
			}
			return visit(verified)
		})
	})
}

// loadSection reports whether the node has advanced mark to a division, a conflict or the section's end.
func (r *NodeReaders) loadSection(ctx context.Context, nodeID ids.NodeID, store objectstore.Store, next *section, mark markName) bool {
	if len(r.nodeIDs) == 0 || nodeID == 0 || next.piece == nil {
		return false
	}
	return r.callNode(ctx, nodeID, store, next.piece, func(node *adminclient.Client, source *pb.PieceSource) error {
		ctx, cancel := context.WithTimeout(ctx, sectionTimeout)
		defer cancel()
		_, err := node.LoadSection(ctx, &pb.LoadSectionRequest{
			Source: source, Section: next.PieceSection, Mark: &pb.LoadMarkRequest{Start: mark.start, Id: mark.id, Generation: mark.generation},
		})
		return err
	})
}
