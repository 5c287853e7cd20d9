package database

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// tableLinker hard-links tables of source, which must be pinned, into the directory of a new database, and lists them in edit.
type tableLinker struct {
	source    *DB
	directory string
	edit      *manifestEdit
	link      func(fs vfs.FS, oldPath, newPath string) error
	// keepsFileNumbers requires that edit takes only numbers above those of source.
	keepsFileNumbers bool

	// files maps the numbers of the source's files. names has the links in order.
	files map[uint64]linkedFile
	names []string
}

type linkedFile struct{ number, byteCount uint64 }

// addTable adds part, which is table or a virtual table within it.
func (l *tableLinker) addTable(table, part leveledTable) error {
	fs, sourceNumber := l.source.FS, uint64(table.BackingSSTNum)
	file, isLinked := l.files[sourceNumber]
	if !isLinked {
		path := fs.PathJoin(l.source.directory, formatTableName(sourceNumber))
		// Pebble checks the size that the source has recorded, which for a virtual table is not that of its file.
		if file = (linkedFile{sourceNumber, table.Size}); table.Virtual {
			info, err := fs.Stat(path)
			if err != nil {
				return err
			}
			file.byteCount = uint64(info.Size())
		}
		if !l.keepsFileNumbers {
			file.number = l.edit.takeNumber()
		}
		l.edit.addFile(part.Virtual, file.number, file.byteCount)
		if l.files == nil {
			l.files = map[uint64]linkedFile{}
		}
		l.files[sourceNumber], l.names = file, append(l.names, formatTableName(file.number))
		if err := l.link(fs, path, fs.PathJoin(l.directory, formatTableName(file.number))); err != nil {
			return err
		}
	}
	l.edit.addTableOfFile(part, file.number, file.byteCount)
	return nil
}

// writeMetadataFiles writes all files but the tables of a database that has those of edit. It does not sync directory.
func (s *Shared) writeMetadataFiles(directory string, edit *manifestEdit) error {
	memory := vfs.NewMem()
	if err := errors.Join(s.WriteEmpty(memory), edit.appendTo(memory)); err != nil {
		return err
	}
	return copyFiles(memory, s.FS, directory)
}
