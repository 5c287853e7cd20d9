package split

import (
	"fmt"

	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/storage"
)

// cut deletes whatever is staged and fixes the parent's durable state as the
// start of the children. A link cut is then complete; a copy has its source.
func (s *Staging) cut() (err error) {
	s.manifest = manifest{Version: manifestVersion, BeginIndex: s.options.BeginIndex, IsCut: !s.options.Copy}
	s.manifest.FileCounts = make([]int, len(s.options.Children))
	if err := s.removeFiles(); err != nil {
		return err
	}
	if err := diskio.CreateDirectory(s.options.FS, s.options.Directory); err != nil {
		return err
	}
	if !s.options.Copy {
		err = s.linkChildren()
	} else if _, err = s.options.Parent.WriteCheckpoint(s.makeSourcePath()); err == nil {
		s.source, err = s.options.Engine.OpenStaged(s.makeSourcePath())
	}
	if err != nil {
		return err
	}
	return s.writeManifest()
}

func (s *Staging) linkChildren() error {
	s.children = make([]*storage.Store, len(s.options.Children))
	return s.options.Parent.RunLinkCuts(func(cut storage.LinkCut) error {
		return s.runForEachChild(func(index int, child Child) (err error) {
			s.children[index], err = cut(child.Directory, child.Range.Spans())
			return err
		})
	})
}

// runForEachChild overlaps the children's syncs, of which a cut needs about 15 for each.
func (s *Staging) runForEachChild(work func(index int, child Child) error) error {
	return s.options.Runtime.RunParallel(len(s.options.Children), func(index int) error { return work(index, s.options.Children[index]) })
}

// resume opens what an earlier process staged, and checks that the runs lead
// from it to the parent's durable index.
func (s *Staging) resume() (err error) {
	if s.manifest, err = s.readManifest(); err != nil {
		return err
	}
	if s.manifest.BeginIndex != s.options.BeginIndex || len(s.manifest.FileCounts) != len(s.options.Children) {
		return fmt.Errorf("staging began at index %d with %d children, expected index %d and %d children",
			s.manifest.BeginIndex, len(s.manifest.FileCounts), s.options.BeginIndex, len(s.options.Children))
	}
	if !s.manifest.IsCut {
		if s.source, err = s.options.Engine.OpenStaged(s.makeSourcePath()); err != nil {
			return err
		}
		return s.loadBacklog(s.source)
	}
	s.children = make([]*storage.Store, len(s.options.Children))
	if err := s.runForEachChild(func(index int, child Child) (err error) {
		if s.children[index], err = s.options.Engine.OpenStaged(child.Directory); err != nil {
			return err
		}
		// The records that remove a sibling's rows leave the state row unchanged,
		// so the child's index does not show that a damaged MANIFEST has lost them.
		snapshot, err := s.children[index].Snapshot()
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return checkRange(snapshot, child.Range)
	}); err != nil {
		return err
	}
	return s.loadBacklog(s.children...)
}
