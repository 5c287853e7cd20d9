// Seatmap serves a live seat map to browsers, and returns expired general-admission
// holds to their counter exactly once. Start a cluster with `splitkv cluster start`, then:
//
//	go run ./examples/seatmap -endpoints 127.0.0.1:7400    # and open http://127.0.0.1:8080
//	splitkv put 'seat/sec101#r7s12' 'held by cart-1' --ttl 10s
//	splitkv put 'floor#hold/cart-2' 4 --ttl 10s            # adds 4 to floor#available when it expires
package main

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/finchline/splitkv/client"
)

const (
	seatPrefix = "seat/"
	// resetEvent makes the browser clear its map, and reconnect without a cursor.
	resetEvent = "event: reset\nid:\ndata:\n\n"
	// A hold's value is its number of tickets. All three are in one partition, so one transaction can change them.
	holdPrefix, counterKey, cursorKey = "floor#hold/", "floor#available", "floor#cursor"
)

//go:embed index.html
var page []byte

// streamSeats sends the changes of one section as server-sent events. Each has the cursor as its ID,
// which a browser returns when it reconnects.
func streamSeats(store *client.Client, writer http.ResponseWriter, request *http.Request) {
	prefix := seatPrefix + request.PathValue("section") + "#"
	options := client.WatchOptions{IncludeExisting: true, Cursor: request.Header.Get("Last-Event-ID")}
	writer.Header().Set("Content-Type", "text/event-stream")
	for changes, err := range store.Watch(request.Context(), prefix, client.PrefixEnd(prefix), options) {
		if err != nil {
			fmt.Fprint(writer, resetEvent)
			return
		}
		states := map[string]string{}
		for _, event := range changes.Events {
			state := "free"
			switch event.Kind {
			case client.EventExisting, client.EventPut:
				state, _, _ = strings.Cut(string(event.Value), " ")
			case client.EventDeleteRange:
				fmt.Fprint(writer, resetEvent)
				return
			}
			states[strings.TrimPrefix(event.Key, prefix)] = state
		}
		data, _ := json.Marshal(states) // cannot fail
		fmt.Fprintf(writer, "id: %s\ndata: %s\n\n", changes.Cursor, data)
		writer.(http.Flusher).Flush()
	}
}

// returnExpiredHolds stores the watch's cursor in the transaction that returns the tickets. After a crash,
// or beside a second copy of this program, each expiry therefore still counts once.
func returnExpiredHolds(ctx context.Context, store *client.Client) error {
	saved, err := store.Get(ctx, cursorKey)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	for changes, err := range store.Watch(ctx, holdPrefix, client.PrefixEnd(holdPrefix), client.WatchOptions{Cursor: string(saved.Value)}) {
		if err != nil {
			return err
		}
		var ticketCount int64
		for _, event := range changes.Events {
			if count, err := strconv.ParseInt(string(event.Value), 10, 64); event.Kind == client.EventExpire && err == nil {
				ticketCount += count
			}
		}
		isUnchanged := client.IfAbsent()
		if saved.Version != 0 {
			isUnchanged = client.IfVersion(saved.Version)
		}
		result, err := store.Txn(ctx, []client.Op{client.OpPut(cursorKey, []byte(changes.Cursor), isUnchanged), client.OpIncrement(counterKey, ticketCount)})
		if err != nil {
			return err
		}
		saved.Version = result.Version
	}
	return nil
}

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7400", "comma-separated addresses of nodes")
	address := flag.String("listen", "127.0.0.1:8080", "address of the web page")
	flag.Parse()
	store, err := client.New(context.Background(), client.Config{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		log.Fatal(err)
	}
	go func() {
		for ; ; time.Sleep(time.Second) {
			err := returnExpiredHolds(context.Background(), store)
			if errors.Is(err, client.ErrCursorTooOld) {
				log.Fatalf("%v; recount %s from the holds and the orders, and delete %s", err, counterKey, cursorKey)
			}
			log.Printf("resuming from the stored cursor: %v", err)
		}
	}()
	http.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(page) })
	http.HandleFunc("GET /seats/{section}", func(writer http.ResponseWriter, request *http.Request) { streamSeats(store, writer, request) })
	listener, err := net.Listen("tcp", *address)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("http://%s\n", listener.Addr())
	log.Fatal((&http.Server{ReadHeaderTimeout: 10 * time.Second}).Serve(listener))
}
