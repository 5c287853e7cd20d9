package split

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/platform/diskio"
)

// The scratch directory holds:
//
//	manifest            written after the files that it describes, deleted before them
//	run-*/              the recorded flushes
//	copy/source/        the checkpoint that a copy cut reads
//	copy/<child>-<n>    the files that a copy cut has written
const (
	manifestName    = "manifest"
	manifestVersion = 1
	copyName        = "copy"
	temporarySuffix = ".tmp"
)

var errNoManifest = errors.New("no staging manifest")

// manifest is the durable progress of the cut. It is stored as a CRC-32
// followed by JSON. The children's own states record the progress of replay.
type manifest struct {
	Version    int
	BeginIndex ids.Index
	// IsCut is true once all children's stores exist.
	IsCut bool
	// A copy continues at NextKey, in the span with index SpanIndex among the
	// children's spans. FileCounts[i] of child i's files are complete.
	SpanIndex   int
	NextKey     []byte
	FileCounts  []int
	CopiedBytes int64
}

func (m manifest) encode() []byte { return diskio.EncodeChecksummedJSON(m) }

func decodeManifest(encoded []byte) (m manifest, err error) {
	if err := diskio.DecodeChecksummedJSON(encoded, &m); err != nil {
		return m, fmt.Errorf("staging manifest: %w", err)
	}
	if m.Version != manifestVersion {
		return m, fmt.Errorf("staging manifest has version %d, but only version %d is supported", m.Version, manifestVersion)
	}
	return m, nil
}

func (s *Staging) makePath(names ...string) string {
	return s.options.FS.PathJoin(append([]string{s.options.Directory}, names...)...)
}

func (s *Staging) readManifest() (manifest, error) {
	encoded, err := diskio.ReadFile(s.options.FS, s.makePath(manifestName))
	if errors.Is(err, fs.ErrNotExist) {
		err = errNoManifest
	}
	if err != nil {
		return manifest{}, err
	}
	return decodeManifest(encoded)
}

func (s *Staging) writeManifest() error {
	s.options.Runtime.HitFailpoint("staging.manifest.before")
	defer s.options.Runtime.HitFailpoint("staging.manifest.after")
	path := s.makePath(manifestName)
	if err := diskio.WriteFile(s.options.FS, path+temporarySuffix, s.manifest.encode(),
		vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	return s.renameDurably(path+temporarySuffix, path)
}

func (s *Staging) renameDurably(oldPath, newPath string) error {
	if err := s.options.FS.Rename(oldPath, newPath); err != nil {
		return err
	}
	return diskio.SyncDirectory(s.options.FS, s.options.FS.PathDir(newPath))
}

func (s *Staging) removeDurably(path string) error {
	if _, err := s.options.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	s.options.Runtime.HitFailpoint("staging.remove.before")
	defer s.options.Runtime.HitFailpoint("staging.remove.after")
	if err := s.options.FS.RemoveAll(path); err != nil {
		return err
	}
	return diskio.SyncDirectory(s.options.FS, s.options.FS.PathDir(path))
}

// RemoveManifest durably prevents a resume of the staging in directory, which no Staging may be using.
func RemoveManifest(fileSystem vfs.FS, directory string) error {
	err := fileSystem.Remove(fileSystem.PathJoin(directory, manifestName))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	if err != nil {
		return err
	}
	return diskio.SyncDirectory(fileSystem, directory)
}

// removeFiles deletes the scratch directory and the children that are not
// released or claimed. The manifest goes first, so that a partial deletion is never resumed.
func (s *Staging) removeFiles() error {
	if err := s.removeDurably(s.makePath(manifestName)); err != nil {
		return err
	}
	return errors.Join(s.removeChildren(), s.removeDurably(s.options.Directory))
}

func (s *Staging) removeChildren() error { return s.runForEachChild(s.removeChild) }

func (s *Staging) removeChild(index int, child Child) error {
	if s.released[index] || child.IsClaimed != nil && child.IsClaimed() {
		return nil
	}
	return s.removeDurably(child.Directory)
}

// measureRetainedBytes estimates the size of the cut's table files that the
// parent has compacted away. A checkpoint keeps the parent's file names.
func (s *Staging) measureRetainedBytes() (byteCount int64, err error) {
	var directories []string
	if s.source != nil {
		directories = append(directories, s.source.Directory())
	} else if !s.options.Copy {
		for _, child := range s.options.Children {
			directories = append(directories, child.Directory)
		}
	}
	parentNames, err := s.options.FS.List(s.options.Parent.Directory())
	if err != nil {
		return 0, err
	}
	shared := make(map[string]bool, len(parentNames))
	for _, name := range parentNames {
		shared[name] = true
	}
	for _, directory := range directories {
		names, err := s.options.FS.List(directory)
		if err != nil {
			return 0, err
		}
		for _, name := range names {
			if shared[name] || !strings.HasSuffix(name, ".sst") {
				continue
			}
			shared[name] = true // siblings that link the file do not count it again
			// A compaction may delete the file meanwhile.
			if info, err := s.options.FS.Stat(s.options.FS.PathJoin(directory, name)); err == nil {
				byteCount += info.Size()
			}
		}
	}
	return byteCount, nil
}
