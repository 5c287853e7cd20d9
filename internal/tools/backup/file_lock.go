package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ErrInUse means that another command works on the same backup, export, checkpoint or restore.
var ErrInUse = errors.New("in use by another command")

// openLockedFile opens path for reading and writing, and holds its exclusive lock until the file is closed.
func openLockedFile(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|flags, fileMode)
	if err != nil {
		return nil, err
	}
	if err := lockFile(file); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}

func lockFile(file *os.File) error {
	// A killed process holds its locks until it has exited, which can be after its supervisor has started the next.
	const retryCount, retryInterval = 100, 100 * time.Millisecond
	tryLock := func() error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }
	err := tryLock()
	for count := 0; count < retryCount && errors.Is(err, unix.EWOULDBLOCK); count++ {
		_ = waitUntil(context.Background(), time.Now().Add(retryInterval))
		err = tryLock()
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return ErrInUse
	} else if err != nil {
		return err
	}
	return checkStillLinked(file)
}

// checkStillLinked returns ErrInUse if the lock's previous holder deleted file after it was opened here.
func checkStillLinked(file *os.File) error {
	locked, err := file.Stat()
	if err != nil {
		return err
	}
	if current, err := os.Stat(file.Name()); err != nil || !os.SameFile(locked, current) {
		return ErrInUse
	}
	return nil
}
