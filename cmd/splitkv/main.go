// Command splitkv runs splitkv nodes, and reads, writes and operates a cluster.
package main

import (
	"os"

	"github.com/finchline/splitkv/internal/tools/cli"
)

func main() { os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr)) }
