package storagetest

import (
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/finchline/splitkv/internal/storage"
)

// QuietLogger is a Pebble logger that reports only errors.
var QuietLogger pebble.Logger = quietLogger{pebble.DefaultLogger}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// WaitForCallback calls start and blocks until another goroutine calls done.
func WaitForCallback(start func(done func())) {
	called := make(chan struct{})
	start(func() { close(called) })
	<-called
}

// WaitForAdmission blocks, in real time, while a leader would admit no write.
func WaitForAdmission(store *storage.Store) {
	for store.IsBacklogged() || store.Pressure() >= 1 {
		time.Sleep(time.Millisecond)
	}
}
