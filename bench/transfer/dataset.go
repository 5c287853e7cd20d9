package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
)

const (
	keyBytes     = len("s000/0000000000000000")
	sectionCount = 1000
)

// dataset is a function from an index to a record, whose keys ascend.
type dataset struct{ recordCount, valueBytes int }

func formatSection(section int) string { return fmt.Sprintf("s%03d/", section) }

func (d dataset) getKey(index int) string {
	return fmt.Sprintf("%s%016d", formatSection(index*sectionCount/d.recordCount), index)
}

func (d dataset) getValue(index int) []byte {
	random, raw := rand.NewPCG(uint64(index), 1), make([]byte, 0, d.valueBytes+8)
	for len(raw) < d.valueBytes {
		raw = binary.LittleEndian.AppendUint64(raw, random.Uint64())
	}
	return base64.StdEncoding.AppendEncode(nil, raw)[:d.valueBytes]
}

// writeFile writes the records from firstIndex up to endIndex.
func (d dataset) writeFile(path string, firstIndex, endIndex int, isSorted bool) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(file, 1<<20)
	for lineIndex, index := range rand.Perm(endIndex - firstIndex) {
		if isSorted {
			index = lineIndex
		}
		fmt.Fprintf(output, "{\"key\":\"%s\",\"value\":\"%s\"}\n", d.getKey(firstIndex+index), d.getValue(firstIndex+index))
	}
	return errors.Join(output.Flush(), file.Sync(), file.Close())
}

// checkCluster fails unless the cluster holds exactly the dataset.
func (d dataset) checkCluster(endpoints []string) error {
	const partCount = 16
	store, err := client.New(context.Background(), client.Config{Endpoints: endpoints, Timeout: time.Minute})
	if err != nil {
		return err
	}
	defer store.Close()
	var group errgroup.Group
	for step, first := d.recordCount/partCount+1, 0; first < d.recordCount; first += step {
		group.Go(func() error { return d.checkRange(store, first, min(first+step, d.recordCount)) })
	}
	return group.Wait()
}

func (d dataset) checkRange(store *client.Client, index, endIndex int) error {
	var start, end string
	if index > 0 {
		start = d.getKey(index)
	}
	if endIndex < d.recordCount {
		end = d.getKey(endIndex)
	}
	for {
		page, err := store.ScanPage(context.Background(), start, end, pb.MaxScanLimit)
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			if record.Key != d.getKey(index) || !bytes.Equal(record.Value, d.getValue(index)) {
				return fmt.Errorf("record %q differs from the expected record %q", record.Key, d.getKey(index))
			}
			index++
		}
		if start = page.NextStart; start == "" && index < endIndex {
			return fmt.Errorf("key %q is missing", d.getKey(index))
		} else if start == "" {
			return nil
		}
	}
}
