package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/finchline/splitkv/client"
)

// This holds a seat and handles all four outcomes. The program in
// examples/seats goes on to extend, buy and release.
func Example() {
	ctx := context.Background()
	store, err := client.New(ctx, client.Config{Endpoints: []string{"127.0.0.1:7400"}})
	if err != nil {
		log.Fatal(err)
	}
	defer store.Close()

	version, err := store.Put(ctx, "seat/e42/sec101#r7s12", []byte("cart-9"), client.IfAbsent(), client.WithTTL(10*time.Minute))
	var conflict *client.ConflictError
	switch {
	case err == nil:
		fmt.Println("held at version", version)
	case errors.As(err, &conflict):
		fmt.Printf("already held by %s\n", conflict.Current.Value)
	case errors.As(err, new(*client.RejectedError)):
		fmt.Println("not held:", err)
	default:
		fmt.Println("may be held:", err)
	}
}
