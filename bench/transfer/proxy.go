package main

import (
	"net"
	"sync"
	"time"
)

// segment is the result of one read.
type segment struct {
	buffer    [128 << 10]byte
	byteCount int
	sendTime  time.Time
}

var segmentPool = sync.Pool{New: func() any { return new(segment) }}

// serveProxy forwards the connections of listener to targetAddress, with delay in each direction.
func serveProxy(listener net.Listener, targetAddress string, delay time.Duration) {
	for {
		source, err := listener.Accept()
		if err != nil {
			return
		}
		target, err := net.Dial("tcp", targetAddress)
		if err != nil {
			source.Close()
			continue
		}
		go copyWithDelay(target, source, delay)
		go copyWithDelay(source, target, delay)
	}
}

func copyWithDelay(target, source net.Conn, delay time.Duration) {
	segments := make(chan *segment, 256)
	defer close(segments)
	go func() {
		defer target.Close()
		for next := range segments {
			time.Sleep(time.Until(next.sendTime))
			if _, err := target.Write(next.buffer[:next.byteCount]); err != nil {
				source.Close()
			}
			segmentPool.Put(next)
		}
	}()
	for {
		next := segmentPool.Get().(*segment)
		byteCount, err := source.Read(next.buffer[:])
		if err != nil {
			return
		}
		next.byteCount, next.sendTime = byteCount, time.Now().Add(delay)
		segments <- next
	}
}
