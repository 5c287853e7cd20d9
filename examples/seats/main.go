// Seats sells tickets with the Go client: it holds seats, extends a hold, buys
// and releases. Start a cluster with `splitkv cluster start`, then:
//
//	go run ./examples/seats -endpoints 127.0.0.1:7400
//
// docs/guide.md explains it, and a test compares that page's excerpts with this code.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/finchline/splitkv/client"
)

const (
	holdDuration = 10 * time.Minute
	ticketLimit  = 4
	// settleTimeout is within the 10 minutes for which a shard keeps an idempotency key.
	settleTimeout = 5 * time.Minute
)

// cart is one customer's seats. A key's partition ends with its '#', so each
// section and each account is one, and they can spread over many shards.
type cart struct {
	store              *client.Client
	event, id, account string
	seats              []string // such as "sec101#r7s12"
	// holdVersion identifies the latest hold. A real service stores it with the cart.
	holdVersion uint64
}

func (c *cart) getHoldValue() []byte { return []byte("held by " + c.id) }

// holdSeats takes all the seats or none. An abandoned hold expires by itself.
func (c *cart) holdSeats(ctx context.Context) (client.Result, error) {
	result, err := c.updateSeats(ctx, func(key string) client.Op {
		return client.OpPut(key, c.getHoldValue(), client.IfAbsent(), client.WithTTL(holdDuration))
	})
	if err == nil {
		c.holdVersion = result.Version
	}
	return result, err
}

// extendHold fails if the hold has expired, even if nobody else took the seats.
func (c *cart) extendHold(ctx context.Context) (client.Result, error) {
	return c.updateSeats(ctx, func(key string) client.Op {
		return client.OpSetTTL(key, holdDuration, client.IfValue(c.getHoldValue()))
	})
}

// buySeats sells the held seats, creates the order, adds it to the account and counts it
// against the ticket limit, all or none. With the idempotency key, a process that crashed or heard
// "unknown" can call it again, and gets the first result rather than a conflict with its own
// purchase. A conflict is replayed too, so each hold has a key of its own.
func (c *cart) buySeats(ctx context.Context) (client.Result, error) {
	account := c.event + "account/" + c.account + "#"
	ops := append(
		c.buildSeatOps(func(key string) client.Op {
			return client.OpPut(key, []byte("sold to "+c.id), client.IfValue(c.getHoldValue()))
		}),
		client.OpPut(c.event+"order/"+c.id, []byte(strings.Join(c.seats, " ")), client.IfAbsent()),
		client.OpPut(account+"order/"+c.id, []byte("paid")),
		client.OpIncrement(account+"tickets", int64(len(c.seats)), client.WithMax(ticketLimit)),
	)
	return c.store.Txn(ctx, ops, client.WithIdempotencyKey(fmt.Sprintf("buy/%s/%d", c.id, c.holdVersion)))
}

func (c *cart) checkOut(ctx context.Context) (client.Result, error) {
	return settleWrite(ctx, c.buySeats)
}

// settleWrite calls write, which must have an idempotency key, until its outcome is known.
// It returns the first call's UnknownError if ctx ends or settleTimeout passes before that.
func settleWrite(ctx context.Context, write func(context.Context) (client.Result, error)) (client.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	result, firstErr := write(ctx)
	if _, isUnknown := errors.AsType[*client.UnknownError](firstErr); !isUnknown {
		return result, firstErr
	}
	for ctx.Err() == nil {
		// A rejected retry says nothing about the first call.
		result, err := write(ctx)
		if _, isConflict := errors.AsType[*client.ConflictError](err); err == nil || isConflict {
			return result, err
		}
		time.Sleep(time.Second)
	}
	return result, firstErr
}

// releaseSeats cannot free a seat that another cart has held since.
func (c *cart) releaseSeats(ctx context.Context) (client.Result, error) {
	return c.updateSeats(ctx, func(key string) client.Op {
		return client.OpDelete(key, client.IfValue(c.getHoldValue()))
	})
}

func (c *cart) updateSeats(ctx context.Context, buildOp func(key string) client.Op) (client.Result, error) {
	return c.store.Txn(ctx, c.buildSeatOps(buildOp))
}

func (c *cart) buildSeatOps(buildOp func(key string) client.Op) (ops []client.Op) {
	for _, seat := range c.seats {
		ops = append(ops, buildOp(c.event+"seat/"+seat))
	}
	return ops
}

func sellTickets(ctx context.Context, endpoints []string, event string) error {
	store, err := client.New(ctx, client.Config{Endpoints: endpoints})
	if err != nil {
		return err
	}
	defer store.Close()

	newCart := func(id, account string, seats ...string) *cart {
		return &cart{store: store, event: event, id: id, account: account, seats: seats}
	}
	first := newCart("cart-1", "7", "sec101#r7s12", "sec101#r7s13", "sec200#r1s1")
	second := newCart("cart-2", "8", "sec101#r7s13", "sec101#r7s14")
	third := newCart("cart-3", "9", "sec101#r7s14")
	fourth := newCart("cart-4", "7", "sec200#r1s2", "sec200#r1s3")
	for _, step := range []struct {
		name string
		run  func(context.Context) (client.Result, error)
	}{
		{"cart-1 holds", first.holdSeats},
		{"cart-2 holds", second.holdSeats},
		{"cart-3 holds", third.holdSeats},
		{"cart-1 extends", first.extendHold},
		{"cart-1 buys", first.checkOut},
		{"cart-1 buys again", first.checkOut},
		{"cart-3 releases", third.releaseSeats},
		{"cart-3 buys without a hold", third.checkOut},
		{"cart-3 holds again", third.holdSeats},
		{"cart-3 buys", third.checkOut},
		{"cart-4 holds", fourth.holdSeats},
		{"cart-4 buys past the ticket limit", fourth.checkOut},
	} {
		result, err := step.run(ctx)
		conflict, isConflict := errors.AsType[*client.ConflictError](err)
		switch {
		case isConflict:
			fmt.Printf("%s: conflict, %s is %s\n",
				step.name, strings.TrimPrefix(conflict.Current.Key, event), cmp.Or(string(conflict.Current.Value), "free"))
		case err != nil:
			return fmt.Errorf("%s: %w", step.name, err)
		case result.Replayed:
			fmt.Printf("%s: applied earlier\n", step.name)
		default:
			fmt.Printf("%s: applied\n", step.name)
		}
	}

	for record, err := range store.Scan(ctx, event, client.PrefixEnd(event)) {
		if err != nil {
			return err
		}
		fmt.Printf("%s is %s\n", strings.TrimPrefix(record.Key, event), record.Value)
	}
	return nil
}

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:7400", "host:port of one or more nodes, separated by commas")
	prefix := flag.String("prefix", "event/"+rand.Text()[:8]+"/", "prefix of all keys; by default a new one for each run")
	flag.Parse()
	if err := sellTickets(context.Background(), strings.Split(*endpoints, ","), *prefix); err != nil {
		log.Fatal(err)
	}
}
