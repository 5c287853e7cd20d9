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
	"strings"
	"time"

	"github.com/finchline/splitkv/client"
)

const (
	seatPrefix = "seat/"
	// resetEvent makes the browser clear its map, and reconnect without a cursor.
	resetEvent = "event: reset\nid:\ndata:\n\n"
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

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7400", "comma-separated addresses of nodes")
	address := flag.String("listen", "127.0.0.1:8080", "address of the web page")
	unsoldCount := flag.Int64("recount", -1, "first set "+counterKey+" to this number of unsold tickets, less those that are held")
	flag.Parse()
	store, err := client.New(context.Background(), client.Config{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		log.Fatal(err)
	}
	if *unsoldCount >= 0 {
		if err := recount(context.Background(), store, *unsoldCount); err != nil {
			log.Fatalf("recount: %v", err)
		}
	}
	go func() {
		for ; ; time.Sleep(time.Second) {
			err := returnExpiredHolds(context.Background(), store)
			if errors.Is(err, errNeedsRecount) {
				log.Fatalf("%v; pause the sale, and start again with -recount and the number of tickets that no order has", err)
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
