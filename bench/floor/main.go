// Command floor measures the latency that a network and its disks impose on any
// replicated store, so that a figure of `splitkv bench onsale` can be compared
// with it. Its leader copies each request to two followers, and answers once two
// of the three have synced it. Nothing is parsed, indexed, encrypted or retried.
//
//	floor lead                               # on machine a
//	floor follow --leader a:7500             # on two more machines
//	floor relay --leader a:7500              # on any others
//	floor load --endpoints d:7500,e:7500     # the servers at which clients enter
//
// bench/README.md says how to compare the results.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"
)

func main() {
	if err := runCommand(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "Error:", err)
		os.Exit(1)
	}
}

func runCommand(arguments []string) error {
	if len(arguments) == 0 || !slices.Contains([]string{"lead", "follow", "relay", "load"}, arguments[0]) {
		return errors.New("usage: floor lead|follow|relay|load [flags]")
	}
	flags := flag.NewFlagSet(arguments[0], flag.ExitOnError)
	if flags.Name() == "load" {
		return runLoadCommand(flags, arguments[1:])
	}
	options := serverOptions{isFollower: flags.Name() == "follow"}
	listenAddress := flags.String("listen", ":7500", "host:port for clients and other servers")
	flags.StringVar(&options.dataDirectory, "data-dir", os.TempDir(), "directory on the disk to measure")
	if flags.Name() != "lead" {
		flags.StringVar(&options.leaderAddress, "leader", "127.0.0.1:7500", "the leader's --listen address")
		flags.DurationVar(&options.relayInterval, "relay-interval", time.Millisecond, "least time between two writes to the leader")
	}
	_ = flags.Parse(arguments[1:]) // exits on an error
	listener, err := net.Listen("tcp", *listenAddress)
	if err != nil {
		return err
	}
	return serve(listener, options)
}

func runLoadCommand(flags *flag.FlagSet, arguments []string) error {
	var options loadOptions
	endpoints := flags.String("endpoints", "127.0.0.1:7500", "servers over which the connections are spread, comma-separated")
	flags.Float64Var(&options.rate, "rate", 60_000, "requests per second")
	flags.IntVar(&options.connectionCount, "connections", 5000, "independent connections")
	flags.DurationVar(&options.duration, "duration", 20*time.Second, "length of the load")
	flags.TextVar(&options.startTime, "start-at", time.Time{}, "RFC 3339 time at which the load starts, to align several drivers")
	_ = flags.Parse(arguments) // exits on an error
	if options.endpoints = strings.Split(*endpoints, ","); options.rate <= 0 || options.connectionCount <= 0 || options.duration <= 0 {
		return errors.New("--rate, --connections and --duration must be positive")
	}
	result, err := offerLoad(options)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}
