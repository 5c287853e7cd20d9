package storagetest

import (
	"time"

	"github.com/finchline/splitkv/internal/storage"
)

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
