package storage

import "github.com/finchline/splitkv/internal/storage/health"

// ErrClosed is the result of using a store after Close.
var ErrClosed = health.ErrClosed

// IsCorruption reports whether err, from a read of files, means that they are missing or damaged.
func IsCorruption(err error) bool { return health.IsCorruption(err) }
