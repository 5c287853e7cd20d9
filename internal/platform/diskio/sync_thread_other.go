//go:build !linux || !(amd64 || arm64)

package diskio

import (
	"errors"
	"time"
)

type syncThread struct{}

func startSyncThread(uintptr) (*syncThread, error) { return nil, errors.ErrUnsupported }

func (*syncThread) writeAndSync([]byte, int64) (bool, time.Duration, error) { return false, 0, nil }

func (*syncThread) stop() error { return nil }
