// Package backup moves data into and out of a running cluster.
//
// A backup is a directory of pieces, each one snapshot of one shard, and a
// manifest. The pieces tile the key space. By default they all come from one
// capture of the cluster, which the nodes keep while shards split and move.
//
// Import and export exchange JSON Lines with other programs. Both run in
// bounded memory and can resume.
//
// A restore refuses a cluster that holds a record, verifies the backup, and starts an
// epoch of versions. It then writes the idempotency keys, so that a retry gets its first
// result, checks again that the cluster is empty, and writes the records. A marker key
// names the only command that may write. A resumed restore refuses any record that is not
// the backup's, takes the marker over, and writes only what the shards have never loaded.
//
// An import is identified by a digest of its uncompressed input and by whether it
// overwrites. Shards store its position in each range atomically with the records. It
// stays unfinished while a key is missing, or differs despite overwriting, so that a repeat
// changes nothing. After a kill, its loads can apply until the next import begins to write.
package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
)

// Store is the part of client.Client that this package uses.
type Store interface {
	Load(ctx context.Context, records []client.Record) error
	LoadEach(ctx context.Context, records []client.Record, expectedVersions []uint64) ([]client.LoadResult, error)
	GetLastVersion(ctx context.Context) (uint64, error)
	RaiseVersions(ctx context.Context, version uint64) error
	MarkResultsMissing(ctx context.Context, duration time.Duration) error
	BatchGet(ctx context.Context, keys ...string) ([]client.Record, error)
	ScanPage(ctx context.Context, start, end string, limit int) (client.Page, error)
	ScanSnapshotPage(ctx context.Context, start, end, cursor string, limit int) (client.Page, error)
	GetClusterTime() time.Time
	ListCachedRoutes() []*pb.Route
	Submit(request *pb.Request, timeout time.Duration, done func(*pb.Response))
}

// ErrMissingKeys means that a command did not write absent keys, because that might have undone their deletion.
var ErrMissingKeys = errors.New("another client may have deleted their keys, which stay absent")

func notifyMissingKey(notify func(string), key string) {
	if notify != nil {
		notify(fmt.Sprintf("key %q stays absent, because another client may have deleted it", key))
	}
}

// hasEqualContent ignores the versions, which a load changes.
func hasEqualContent(a, b client.Record) bool {
	return bytes.Equal(a.Value, b.Value) && min(a.ExpiresAt.UnixMicro(), pb.MaxExpiryMicros) == min(b.ExpiresAt.UnixMicro(), pb.MaxExpiryMicros)
}

// repeatWhileOverloaded makes bulk work yield to a busy cluster rather than fail.
// A lock that stays until another shard serves again is no overload.
// request must be harmless to repeat after a part of it has applied.
func repeatWhileOverloaded(ctx context.Context, request func() error) error {
	return adminclient.Poll(ctx, func() (bool, error) {
		err := request()
		if isRejected(err, client.ReasonOverloaded) && getLockedPartition(err) == "" {
			return false, nil
		}
		return true, err
	})
}

// getLockedPartition returns the partition of the lock that err reports as unresolvable, or the empty string.
func getLockedPartition(err error) string {
	if rejected, isRejection := errors.AsType[*client.RejectedError](err); isRejection {
		return rejected.LockedPartition
	}
	return ""
}

func loadRecords(ctx context.Context, store Store, records []client.Record) error {
	return repeatWhileOverloaded(ctx, func() error { return store.Load(ctx, records) })
}

func isRejected(err error, reasons ...client.Reason) bool {
	rejected, ok := errors.AsType[*client.RejectedError](err)
	return ok && slices.Contains(reasons, rejected.Reason)
}

// submitRequest executes a request for which the client has no blocking method.
func submitRequest(ctx context.Context, store Store, request *pb.Request) (*pb.Response, error) {
	timeout := maxLoadTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = time.Until(deadline)
	}
	responses := make(chan *pb.Response, 1)
	store.Submit(request, timeout, func(response *pb.Response) { responses <- response })
	select {
	case <-ctx.Done():
		if request.IsWrite() {
			return nil, &client.UnknownError{Message: ctx.Err().Error()}
		}
		return nil, ctx.Err()
	case response := <-responses:
		switch response.Outcome {
		case pb.Outcome_OUTCOME_APPLIED, pb.Outcome_OUTCOME_CONFLICT:
			return response, nil
		case pb.Outcome_OUTCOME_UNKNOWN:
			return nil, &client.UnknownError{Message: response.Failure.GetMessage()}
		}
		failure := response.Failure
		return nil, &client.RejectedError{Reason: failure.GetReason(), Message: failure.GetMessage(), LockedPartition: string(failure.GetLockedPartition())}
	}
}

func getLastVersion(ctx context.Context, store Store) (version uint64, err error) {
	err = repeatWhileOverloaded(ctx, func() error {
		version, err = store.GetLastVersion(ctx)
		return err
	})
	return version, err
}

func raiseVersions(ctx context.Context, store Store, version uint64) error {
	return repeatWhileOverloaded(ctx, func() error { return store.RaiseVersions(ctx, version) })
}

// listRoutePage returns the first routes of span, from one node's cache.
func listRoutePage(ctx context.Context, store Store, span keys.Range) (routes []*pb.Route, err error) {
	err = repeatWhileOverloaded(ctx, func() error {
		response, err := submitRequest(ctx, store, &pb.Request{GetRoutes: &pb.GetRoutesRequest{Start: span.Start, End: span.End}})
		routes = response.GetRoutes()
		return err
	})
	return routes, err
}

// ErrPartlyWritten marks a node's refusal of a load after the command may have written other records.
var ErrPartlyWritten = errors.New("some records may have been written")

// visitRecords reads keys in batches that bound the memory, as a value may have 1 MiB.
func visitRecords(ctx context.Context, store Store, keys []string, visit func(client.Record) error) error {
	const batchSize = 256
	for batch := range slices.Chunk(keys, batchSize) {
		var records []client.Record
		err := repeatWhileOverloaded(ctx, func() (err error) {
			records, err = store.BatchGet(ctx, batch...)
			return err
		})
		for index := 0; err == nil && index < len(records); index++ {
			err = visit(records[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func scanPage(ctx context.Context, store Store, start, end string, limit int) (page client.Page, err error) {
	err = repeatWhileOverloaded(ctx, func() error {
		page, err = store.ScanPage(ctx, start, end, limit)
		return err
	})
	return page, err
}

func sendValue[T any](ctx context.Context, queue chan<- T, value T) error {
	select {
	case queue <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// fileMode keeps a copy of the data as private as the data.
const fileMode = 0o600

// replaceUserFile makes path hold what write writes, atomically and durably. It overwrites no other file.
func replaceUserFile(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".splitkv-*"+objectstore.TemporarySuffix)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return diskio.SyncDirectory(vfs.Default, filepath.Dir(path))
}
