//go:build !linux || !(amd64 || arm64)

package diskio

import "github.com/cockroachdb/pebble/v2/vfs"

func syncFile(file vfs.File) error { return file.Sync() }

func syncFileData(file vfs.File) error { return file.SyncData() }

func startWriteBack(vfs.File, int64, bool) error { return nil }

func readDirect(file vfs.File, buffer []byte, offset int64) (int, error) {
	return file.ReadAt(buffer, offset)
}

func readFirstBlock(file vfs.File, buffer []byte) error {
	_, err := file.Read(buffer)
	return err
}
