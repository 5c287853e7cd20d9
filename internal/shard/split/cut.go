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
	if err := s.removeFiles(); err != nil {
		return err
	}
	if err := diskio.CreateDirectory(s.options.FS, s.options.Directory); err != nil {
		return err
	}
	if !s.options.Copy {
		err = s.linkChildren(func(int) bool { return true })
	} else if _, err = s.options.Parent.WriteCheckpoint(s.makeSourcePath()); err == nil {
		s.source, err = s.options.Engine.OpenStaged(s.makeSourcePath())
	}
	if err != nil {
		return err
	}
	return s.writeManifest()
}

func (s *Staging) linkChildren(isIncluded func(index int) bool) (err error) {
	s.children = make([]*storage.Store, len(s.options.Children))
	for index, child := range s.options.Children {
		if isIncluded(index) {
			if s.children[index], err = s.options.Parent.CutByLink(child.Directory, child.Range.Spans()); err != nil {
				return err
			}
		}
	}
	return nil
}

// resume opens what an earlier process staged, and checks that the runs lead
// from it to the parent's durable index.
func (s *Staging) resume() (err error) {
	if s.manifest, err = s.readManifest(); err != nil {
		return err
	}
	if s.manifest.BeginIndex != s.options.BeginIndex {
		return fmt.Errorf("staging began at index %d, expected %d", s.manifest.BeginIndex, s.options.BeginIndex)
	}
	if !s.manifest.IsCut {
		if s.source, err = s.options.Engine.OpenStaged(s.makeSourcePath()); err != nil {
			return err
		}
		return s.loadBacklog(s.source)
	}
	for _, child := range s.options.Children {
		store, err := s.options.Engine.OpenStaged(child.Directory)
		if err != nil {
			return err
		}
		s.children = append(s.children, store)
	}
	return s.loadBacklog(s.children...)
}
