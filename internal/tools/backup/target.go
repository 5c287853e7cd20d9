package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/objectstore"
)

const (
	// ownFilePrefix starts the name of each file that only tells commands and nodes of each other.
	ownFilePrefix = "splitkv-backup."
	// lockFileName is locked by the command that writes a directory. Network file systems lock only files.
	lockFileName = ownFilePrefix + "lock"
	// cleanupTimeout bounds what a command still writes after it was interrupted.
	cleanupTimeout = 5 * time.Second
)

// Nodes calls the methods with which nodes write to a location themselves.
type Nodes interface {
	ProbeTarget(ctx context.Context, node ids.NodeID, request *pb.ProbeTargetRequest) error
	WritePiece(ctx context.Context, node ids.NodeID, request *pb.WritePieceRequest, visit func(*pb.WritePieceResponse) error) error
}

// target is a location that this command owns. A directory is locked. S3 has no
// locks, so there a later command replaces the token, which stops the earlier one unless that is just finishing.
type target struct {
	objectstore.Store
	lock *os.File
	// token is empty until writeToken.
	token string
}

func openTarget(location string) (*target, error) {
	store, err := objectstore.Open(location)
	if err != nil {
		return nil, err
	}
	t := &target{Store: store}
	if _, isDirectory := store.(objectstore.Directory); isDirectory {
		if err = os.MkdirAll(location, 0o700); err == nil {
			t.lock, err = openLockedFile(filepath.Join(location, lockFileName), 0)
		}
	}
	return t, err
}

// checkEmpty accepts the files of a command that was killed before it had saved any progress,
// and the directory that mkfs leaves in the root of a new volume.
func (t *target) checkEmpty(ctx context.Context) error {
	for name, err := range t.List(ctx, "", "") {
		if err != nil {
			return err
		}
		if !strings.HasPrefix(name, ownFilePrefix) && !strings.HasPrefix(name, progressFileName+".") && name != "lost+found/" {
			return fmt.Errorf("backup directory %s is not empty, as it holds %q: %w", t, strings.TrimSuffix(name, "/"), os.ErrExist)
		}
	}
	return nil
}

// writeToken also tests the listings, without which an archive cannot be restored.
func (t *target) writeToken(ctx context.Context) error {
	t.token = rand.Text()
	if err := objectstore.WriteObject(ctx, t, pb.BackupTokenFile, []byte(t.token)); err != nil {
		return err
	}
	for name, err := range t.List(ctx, "", ownFilePrefix) {
		if err != nil || name == pb.BackupTokenFile {
			return err
		}
	}
	return fmt.Errorf("%w: the listing of %s lacks %s, which was just written", objectstore.ErrInvalidLocation, t, pb.BackupTokenFile)
}

func (t *target) checkToken(ctx context.Context) error {
	token, err := objectstore.ReadObject(ctx, t, pb.BackupTokenFile)
	if errors.Is(err, fs.ErrNotExist) || err == nil && string(token) != t.token {
		return fmt.Errorf("%s is %w", t, ErrInUse)
	}
	return err
}

func (t *target) describe() *pb.BackupTarget {
	return &pb.BackupTarget{Location: t.String(), Token: t.token}
}

// probeNode returns nil if node can write files here that this command can read.
func (t *target) probeNode(ctx context.Context, nodes Nodes, node ids.NodeID) error {
	file := fmt.Sprintf("%s%d.%s%s", ownFilePrefix, node, rand.Text(), objectstore.TemporarySuffix)
	if err := nodes.ProbeTarget(ctx, node, &pb.ProbeTargetRequest{Target: t.describe(), File: file}); err != nil {
		return err
	}
	_, err := objectstore.ReadObject(ctx, t, file)
	if err = errors.Join(err, t.Delete(ctx, file)); err != nil {
		return status.Errorf(codes.FailedPrecondition, "this command cannot read the node's files: %v", err)
	}
	return nil
}

func (t *target) close() {
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	if t.token != "" && t.checkToken(ctx) == nil {
		_ = t.Delete(ctx, pb.BackupTokenFile) // The next command replaces a leftover.
	}
	if t.lock != nil {
		os.Remove(t.lock.Name())
		t.lock.Close()
	}
}
