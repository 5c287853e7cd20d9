package daemon

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/frontend/admin"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
)

// GetID implements bootstrap.Member.
func (d *daemon) GetID() ids.NodeID {
	_, id := d.node.Identity()
	return id
}

func (d *daemon) getIdentity() (identity rpc.Identity) {
	identity.ClusterID, identity.NodeID = d.node.Identity()
	if started, err := d.admin.GetStartedNode(); err == nil {
		identity.ClusterVersion = started.GetClusterVersion()
	}
	return identity
}

// Initialize implements bootstrap.Member. A failure ends the process, because
// only a restart makes memory agree with a partly initialized disk.
func (d *daemon) Initialize(clusterID string, id ids.NodeID, plan *directory.Plan, directoryState []byte) error {
	seedTables, err := d.listSeedTables(plan)
	if err == nil {
		err = waitForCallback(func(done func(error)) { d.node.Initialize(clusterID, id, plan, directoryState, seedTables, done) })
	}
	if err == nil {
		err = d.start()
	}
	if err != nil {
		d.exit(fmt.Errorf("initialize node: %w", err))
	}
	return err
}

func (d *daemon) listSeedTables(plan *directory.Plan) (paths []string, err error) {
	if plan == nil || d.config.SeedDirectory == "" {
		return nil, nil
	}
	entries, err := os.ReadDir(d.config.SeedDirectory)
	for _, entry := range entries {
		paths = append(paths, filepath.Join(d.config.SeedDirectory, entry.Name()))
	}
	return paths, err
}

// Register implements bootstrap.Member.
func (d *daemon) Register(ctx context.Context, joiner *pb.Node, token uint64, unusedTokens []uint64) (ids.NodeID, []byte, error) {
	started, err := d.admin.GetStartedNode()
	if err != nil {
		return 0, nil, err
	}
	response, err := admin.Await(ctx, func(done func(*formationpb.JoinResponse, error)) {
		started.Directory().Join(joiner, token, unusedTokens, func(id ids.NodeID, state []byte, err error) {
			done(&formationpb.JoinResponse{NodeId: uint64(id), DirectoryState: state}, err)
		})
	})
	return ids.NodeID(response.GetNodeId()), response.GetDirectoryState(), err
}
