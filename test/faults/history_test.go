package faults

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

// never is the end of a write whose outcome is unknown.
const never = time.Duration(math.MaxInt64 / 2)

var epoch = time.Now()

// getTime returns the monotonic time since epoch. The nodes share the machine's clock.
func getTime() time.Duration { return time.Since(epoch) }

func fromUnixMicros(micros int64) time.Duration { return time.UnixMicro(micros).Sub(epoch) }

type interval struct{ start, end time.Duration }

// operation is a write, or an atomic read of records, within one partition.
type operation struct {
	interval
	clientName string
	txn        *pb.TxnRequest
	response   *pb.WriteResponse
	records    []*pb.Record // version 0 if absent
}

func (o operation) String() string {
	end := o.end.String()
	if o.end == never {
		end = "never"
	}
	if o.txn == nil {
		return fmt.Sprintf("[%v, %s] %s read %v", o.start, end, o.clientName, o.records)
	}
	return fmt.Sprintf("[%v, %s] %s write %v -> %v", o.start, end, o.clientName, o.txn, o.response)
}

// scanPage is one answered scan request.
type scanPage struct {
	interval
	clientName string
	request    *pb.ScanRequest
	response   *pb.ScanResponse
}

// history records what the clients sent and received.
type history struct {
	mu         sync.Mutex
	partitions map[string][]operation
	pages      []scanPage
	counts     map[string]int
}

func newHistory() *history {
	return &history{partitions: map[string][]operation{}, counts: map[string]int{}}
}

func (h *history) count(event string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.counts[event]++
}

func (h *history) getCount(event string) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.counts[event]
}

func (h *history) add(key []byte, op operation) {
	partition := string(key[:bytes.IndexByte(key, '#')+1])
	if op.response.GetOutcome() == pb.Outcome_OUTCOME_UNKNOWN {
		op.end = never
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.partitions[partition] = append(h.partitions[partition], op)
}

func (h *history) addPage(page scanPage) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.pages = append(h.pages, page)
}

// expandPage adds a read to each of partitions, which are sorted, that the page
// covers. A covered key that the page omits was read as absent.
func (h *history) expandPage(page scanPage, partitions []string) error {
	start, end := string(page.request.Start), string(page.request.End)
	if next := string(page.response.NextStart); next != "" {
		if next <= start || next > end {
			return fmt.Errorf("scan {%v} continues at %q, outside its range", page.request, next)
		}
		end = next
	}
	remaining := page.response.Records
	if len(remaining) > int(page.request.Limit) {
		return fmt.Errorf("scan {%v} returned %d records", page.request, len(remaining))
	}
	// A counter checks its own key.
	remaining = slices.DeleteFunc(slices.Clone(remaining), func(record *pb.Record) bool {
		return bytes.HasSuffix(record.Key, []byte(counterSuffix))
	})
	first, _ := slices.BinarySearch(partitions, start)
	if first > 0 && strings.HasPrefix(start, partitions[first-1]) {
		first--
	}
	for _, partition := range partitions[first:] {
		if partition >= end {
			break
		}
		read := operation{interval: page.interval, clientName: page.clientName + " scan"}
		for index := range keysPerPartition {
			switch key := formatKey(partition, index); {
			case string(key) < start || string(key) >= end:
			case len(remaining) > 0 && bytes.Equal(remaining[0].Key, key):
				read.records, remaining = append(read.records, remaining[0]), remaining[1:]
			default:
				read.records = append(read.records, &pb.Record{Key: key})
			}
		}
		h.partitions[partition] = append(h.partitions[partition], read)
	}
	if len(remaining) > 0 {
		return fmt.Errorf("scan {%v} returned key %q, which is repeated, out of order, out of range or was never written",
			page.request, remaining[0].Key)
	}
	return nil
}
