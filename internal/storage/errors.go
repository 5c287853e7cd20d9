package storage

import "github.com/finchline/splitkv/internal/storage/health"

// ErrClosed is the result of using a store after Close.
var ErrClosed = health.ErrClosed

// IsCorruption reports whether err means that a store's files are missing or
// damaged, so that a retry cannot succeed.
func IsCorruption(err error) bool { return health.IsCorruption(err) }
