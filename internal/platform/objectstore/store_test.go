package objectstore_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/platform/objectstore/objectstoretest"
)

func runOnEachStore(t *testing.T, test func(*testing.T, objectstore.Store)) {
	for name, newLocation := range map[string]func(testing.TB) string{"directory": testing.TB.TempDir, "s3": objectstoretest.NewLocation} {
		t.Run(name, func(t *testing.T) {
			store, err := objectstore.Open(newLocation(t))
			require.NoError(t, err)
			test(t, store)
		})
	}
}

func TestObjectsAreWrittenListedAndDeleted(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, store objectstore.Store) {
		ctx := t.Context()
		for _, name := range []string{"log/7/b", "log/7/a", "log/7/c", "log/70/a", "top", "top"} {
			require.NoError(t, objectstore.WriteObject(ctx, store, name, []byte(name)))
		}
		listNames := func(directory, after string) []string {
			names, err := objectstore.ListNames(ctx, store, directory, after)
			require.NoError(t, err)
			return names
		}
		require.ElementsMatch(t, []string{"log/", "top"}, listNames("", ""))
		require.Equal(t, []string{"b", "c"}, listNames("log/7/", "a"))
		require.Empty(t, listNames("log/8/", ""))

		input, err := store.Open(ctx, "log/7/b", 4)
		require.NoError(t, err)
		defer input.Close()
		data, err := io.ReadAll(input)
		require.NoError(t, err)
		require.Equal(t, "7/b", string(data))
		info, err := store.Stat(ctx, "top")
		require.NoError(t, err)
		require.EqualValues(t, 3, info.ByteCount)

		for range 2 {
			require.NoError(t, store.Delete(ctx, "top"))
		}
		_, err = store.Stat(ctx, "top")
		require.ErrorIs(t, err, fs.ErrNotExist)
		_, err = objectstore.ReadObject(ctx, store, "top")
		require.ErrorIs(t, err, fs.ErrNotExist)
	})
}

func TestFailedStreamKeepsPreviousObject(t *testing.T) {
	runOnEachStore(t, func(t *testing.T, store objectstore.Store) {
		expected := make([]byte, 17<<20) // two parts
		rand.Read(expected)
		require.NoError(t, objectstore.StreamObject(t.Context(), store, "piece", func(output io.Writer) error {
			_, err := output.Write(expected)
			return err
		}))
		require.ErrorIs(t, objectstore.StreamObject(t.Context(), store, "piece", func(output io.Writer) error {
			_, _ = output.Write([]byte("partial"))
			return io.ErrUnexpectedEOF
		}), io.ErrUnexpectedEOF)
		actual, err := objectstore.ReadObject(t.Context(), store, "piece")
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
		names, err := objectstore.ListNames(t.Context(), store, "", "")
		require.NoError(t, err)
		require.Equal(t, []string{"piece"}, names)
	})
}

// blockedStore ignores the context of a Put, as a file system does.
type blockedStore struct {
	objectstore.Store
	unblocked <-chan struct{}
}

func (s blockedStore) Put(context.Context, string, io.Reader, int64) error {
	<-s.unblocked
	return nil
}

func TestStreamEndsWithContextWhileStoreBlocks(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	require.ErrorIs(t, objectstore.StreamObject(ctx, blockedStore{unblocked: t.Context().Done()}, "piece", func(output io.Writer) error {
		go cancel()
		_, err := output.Write([]byte("content"))
		return err
	}), context.Canceled)
}

func TestDirectoryWritesOnlyWithinExistingRoot(t *testing.T) {
	root, outside := t.TempDir(), t.TempDir()
	absent := objectstore.Directory(filepath.Join(root, "unmounted"))
	require.ErrorIs(t, objectstore.WriteObject(t.Context(), absent, "log/1", nil), fs.ErrNotExist)
	_, err := objectstore.ListNames(t.Context(), absent, "log/", "")
	require.ErrorIs(t, err, fs.ErrNotExist)

	require.NoError(t, os.Symlink(outside, filepath.Join(root, "link")))
	for _, name := range []string{"link/file", "../" + filepath.Base(outside) + "/file"} {
		require.Error(t, objectstore.WriteObject(t.Context(), objectstore.Directory(root), name, nil))
		require.NoFileExists(t, filepath.Join(outside, "file"))
	}
}

func TestInvalidLocationIsRefusedWithoutItsSecret(t *testing.T) {
	for _, location := range []string{"", "s3://", "s3://a", "gs://bucket", "s3://id:hidden/value@bucket/x", "s3://bucket/x?secret=hidden"} {
		_, err := objectstore.Open(location)
		require.ErrorIs(t, err, objectstore.ErrInvalidLocation, location)
		require.NotContains(t, err.Error(), "hidden")
	}
}

func TestMarkedDirectoryRefusesEmptyMountPoint(t *testing.T) {
	ctx, mountPoint := t.Context(), t.TempDir()
	store := objectstore.RequireMarker(objectstore.Directory(mountPoint), "header")
	_, statErr := store.Stat(ctx, "log/1")
	_, readErr := objectstore.ReadObject(ctx, store, "log/1")
	_, listErr := objectstore.ListNames(ctx, store, "log/", "")
	for _, err := range []error{objectstore.WriteObject(ctx, store, "log/1", nil), store.Delete(ctx, "log/1"), statErr, readErr, listErr} {
		require.ErrorContains(t, err, "may not be mounted")
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
	require.NoDirExists(t, filepath.Join(mountPoint, "log"))

	require.NoError(t, os.WriteFile(filepath.Join(mountPoint, "header"), nil, 0o600))
	require.NoError(t, objectstore.WriteObject(ctx, store, "log/1", nil))
}
