// Command transfer times `splitkv import` on a new cluster of local nodes, whose
// connections pass through a proxy that adds a round trip. It then checks every record.
package main

import (
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

var (
	binaries     = flag.String("binaries", "./splitkv", "comma-separated builds, which take turns")
	repeatCount  = flag.Int("repeats", 3, "runs of each build")
	directory    = flag.String("directory", "", "parent of the input, the spool and the nodes' data (default: the temporary directory)")
	mebibytes    = flag.Float64("mib", 256, "size of the keys and values")
	valueBytes   = flag.Int("value-bytes", 256, "size of each random value")
	fileCount    = flag.Int("files", 1, "input files of separate key ranges, each with a command of its own")
	isSorted     = flag.Bool("sorted", true, "write the input in key order")
	nodeCount    = flag.Int("nodes", 3, "nodes")
	shardCount   = flag.Int("shards", 16, "shards, from 1 to 1000")
	roundTrip    = flag.Duration("round-trip", 3*time.Millisecond, "delay of the proxy, in both directions together")
	coreLists    = flag.String("cores", "", "for taskset: the cores of each node and of the command, such as 0-3/4-7/8-11/12-15")
	memoryLimit  = flag.String("memory-limit", "16GiB", "memory of each node")
	probesInside = flag.Bool("probe-inside", false, "let the other client write between the loaded keys")
	measuresCopy = flag.Bool("backup", false, "also time a backup, and its restore into another cluster")
	backupURL    = flag.String("s3", "", "s3://BUCKET/PREFIX under which each backup is written and left, in place of -directory")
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
	var writers errgroup.Group
	var imports step
	for index := range *fileCount {
		path := filepath.Join(workDirectory, fmt.Sprint(index, ".jsonl"))
		imports = append(imports, []string{"import", path})
		writers.Go(func() error {
			return data.writeFile(path, index*data.recordCount / *fileCount, (index+1)*data.recordCount / *fileCount, *isSorted)
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	for range *repeatCount {
		for binary := range strings.SplitSeq(*binaries, ",") {
			if err := measureBinary(binary, workDirectory, imports, data); err != nil {
				return err
			}
		}
	}
	return nil
}

// step holds the arguments of commands that run at once.
type step [][]string

func measureBinary(binary, workDirectory string, imports step, data dataset) error {
	backupPath := filepath.Join(workDirectory, "backup")
	defer os.RemoveAll(backupPath)
	if *backupURL != "" {
		backupPath = *backupURL + "/" + rand.Text()
	}
	if !*measuresCopy {
		return measureSteps(binary, workDirectory, data, imports)
	}
	if err := measureSteps(binary, workDirectory, data, imports, step{{"backup", backupPath}}); err != nil {
		return err
	}
	return measureSteps(binary, workDirectory, data, step{{"restore", backupPath}})
}

// measureSteps runs steps on a new cluster, which must then hold data.
func measureSteps(binary, workDirectory string, data dataset, steps ...step) error {
	c := &cluster{binary: binary, directory: filepath.Join(workDirectory, "cluster")}
	defer c.stopNodes()
	if err := c.startNodes(); err != nil {
		return err
	}
	for _, next := range steps {
		if err := c.measureStep(next); err != nil {
			return err
		}
	}
	return data.checkCluster(c.endpoints)
}

func (c *cluster) measureStep(commands step) error {
	var group errgroup.Group
	var commandNanoseconds atomic.Int64
	stopProbe := startProbe(c.endpoints)
	startSeconds, startMiB := c.readUsage()
	startedAt := time.Now()
	for _, arguments := range commands {
		group.Go(func() error {
			command := c.newCommand(arguments...)
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("%v: %w: %s", arguments, err, output)
			}
			commandNanoseconds.Add(int64(command.ProcessState.UserTime() + command.ProcessState.SystemTime()))
			return nil
		})
	}
	err, seconds := group.Wait(), time.Since(startedAt).Seconds()
	endSeconds, endMiB := c.readUsage()
	if probeResult := stopProbe(); err == nil {
		fmt.Printf("%s %s: %.0f MiB/s; CPU: command %.1f s, nodes %.1f s; disk %.0f MiB/s; %s\n", c.binary, commands[0][0], *mebibytes/seconds,
			time.Duration(commandNanoseconds.Load()).Seconds(), endSeconds-startSeconds, (endMiB-startMiB)/seconds, probeResult)
	}
	return err
}
