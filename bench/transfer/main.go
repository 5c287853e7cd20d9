// Command transfer times `splitkv import` on a new cluster of local nodes, whose
// connections pass through a proxy that adds a round trip. It then checks every record.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"time"
)

var (
	binaries     = flag.String("binaries", "./splitkv", "comma-separated builds, which take turns")
	repeatCount  = flag.Int("repeats", 3, "runs of each build")
	directory    = flag.String("directory", "", "parent of the input, the spool and the nodes' data (default: the temporary directory)")
	mebibytes    = flag.Float64("mib", 256, "size of the keys and values")
	valueBytes   = flag.Int("value-bytes", 256, "size of each random value")
	isSorted     = flag.Bool("sorted", true, "write the input in key order")
	nodeCount    = flag.Int("nodes", 3, "nodes")
	shardCount   = flag.Int("shards", 16, "shards, from 1 to 1000")
	roundTrip    = flag.Duration("round-trip", 3*time.Millisecond, "delay of the proxy, in both directions together")
	coreLists    = flag.String("cores", "", "for taskset: the cores of each node and of the command, such as 0-3/4-7/8-11/12-15")
	memoryLimit  = flag.String("memory-limit", "16GiB", "memory of each node")
	measuresCopy = flag.Bool("backup", false, "also time a backup, and its restore into another cluster")
)

func main() {
	flag.Parse()
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() error {
	workDirectory, err := os.MkdirTemp(*directory, "splitkv-transfer-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(workDirectory)
	data := dataset{recordCount: int(*mebibytes * (1 << 20) / float64(keyBytes+*valueBytes)), valueBytes: *valueBytes}
	inputPath := filepath.Join(workDirectory, "input.jsonl")
	if err := data.writeFile(inputPath, *isSorted); err != nil {
		return err
	}
	for range *repeatCount {
		for binary := range strings.SplitSeq(*binaries, ",") {
			if err := measureBinary(binary, workDirectory, inputPath, data); err != nil {
				return err
			}
		}
	}
	return nil
}

func measureBinary(binary, workDirectory, inputPath string, data dataset) error {
	backupPath := filepath.Join(workDirectory, "backup")
	defer os.RemoveAll(backupPath)
	if !*measuresCopy {
		return measureCommands(binary, workDirectory, data, []string{"import", inputPath})
	}
	if err := measureCommands(binary, workDirectory, data, []string{"import", inputPath}, []string{"backup", backupPath}); err != nil {
		return err
	}
	return measureCommands(binary, workDirectory, data, []string{"restore", backupPath})
}

// measureCommands runs commands on a new cluster, which must then hold data.
func measureCommands(binary, workDirectory string, data dataset, commands ...[]string) error {
	c := &cluster{binary: binary, directory: filepath.Join(workDirectory, "cluster")}
	defer c.stopNodes()
	if err := c.startNodes(); err != nil {
		return err
	}
	for _, arguments := range commands {
		command, startedAt, nodeSeconds := c.newCommand(arguments...), time.Now(), c.readCPUSeconds()
		stopProbe := startProbe(c.endpoints)
		output, err := command.CombinedOutput()
		seconds, state := time.Since(startedAt).Seconds(), command.ProcessState
		probeResult := stopProbe()
		if err != nil {
			return fmt.Errorf("%v: %w: %s", arguments, err, output)
		}
		fmt.Printf("%s %s: %.0f MiB/s, %.2f s; CPU: command %.1f s, nodes %.1f s; %s\n", binary, arguments[0],
			*mebibytes/seconds, seconds, (state.UserTime() + state.SystemTime()).Seconds(), c.readCPUSeconds()-nodeSeconds, probeResult)
	}
	return data.checkCluster(c.endpoints)
}
