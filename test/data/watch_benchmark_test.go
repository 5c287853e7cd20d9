package data_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

var (
	watchedRate  = flag.Int("watched-rate", 60_000, "writes per second of BenchmarkWatchers")
	watcherCount = flag.Int("watchers", 10_000, "watchers of BenchmarkWatchers; the first has the whole sale, and each other one section")
)

// latencySamples is safe for concurrent use.
type latencySamples struct {
	mutex   sync.Mutex
	samples []time.Duration
}

func (l *latencySamples) addSample(sample time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, sample)
}

func (l *latencySamples) reportPercentiles(b *testing.B, name string) {
	if slices.Sort(l.samples); len(l.samples) > 0 {
		b.ReportMetric(l.samples[len(l.samples)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(l.samples[len(l.samples)*99/100].Seconds()*1000, name+"-p99-ms")
	}
}

func sumCPUSeconds(b *testing.B, cluster *localcluster.Cluster) (total float64) {
	for index := range cluster.Endpoints() {
		_, metrics := harness.FetchURL(b, "http://"+cluster.HTTPAddress(index)+"/metrics", nil)
		seconds, err := strconv.ParseFloat(regexp.MustCompile(`\nprocess_cpu_seconds_total (.*)`).FindStringSubmatch(metrics)[1], 64)
		require.NoError(b, err)
		total += seconds
	}
	return total
}

// BenchmarkWatchers holds seats for 20 s, through a split. The latency of a write, and of its
// events, counts from its scheduled time. Each watcher must see each applied write of its range once.
func BenchmarkWatchers(b *testing.B) {
	const sectionCount, duration = 1000, 20 * time.Second
	formatSection := func(section int) string { return fmt.Sprintf("sale/%03d#", section) }
	cluster := startCluster(b, 3)
	harness.RunOn(b, cluster, "cluster", "freeze").RequireSuccess(b)
	store, epoch := connect(b, cluster.Endpoints()...), time.Now()
	var writeLatencies, eventLatencies latencySamples
	var appliedCounts [sectionCount + 1]atomic.Int64 // The last is the sum.
	var established, watchers, writes sync.WaitGroup
	var endTime atomic.Pointer[time.Time]
	for number := range *watcherCount {
		section, prefix := number%sectionCount, formatSection(number%sectionCount)
		if number == 0 {
			section, prefix = sectionCount, "sale/"
		}
		established.Add(1)
		watchers.Go(func() {
			markEstablished, eventCount := sync.OnceFunc(established.Done), int64(0)
			defer markEstablished()
			for changes, err := range store.Watch(b.Context(), prefix, client.PrefixEnd(prefix), client.WatchOptions{IncludeExisting: true}) {
				markEstablished()
				for _, event := range changes.Events {
					eventCount++
					eventLatencies.addSample(time.Since(epoch) - time.Duration(binary.LittleEndian.Uint64(event.Value)))
				}
				if end := endTime.Load(); err != nil || end != nil && changes.CompleteBefore.After(*end) {
					if expected := appliedCounts[section].Load(); err != nil || eventCount != expected {
						b.Errorf("the watcher of %s had %d of %d events, and the error %v", prefix, eventCount, expected, err)
					}
					return
				}
			}
		})
	}
	established.Wait()
	start, startCPU := time.Since(epoch), sumCPUSeconds(b, cluster)
	writes.Go(func() {
		for number := range *watchedRate * int(duration/time.Second) {
			scheduled, section := start+time.Duration(number)*time.Second/time.Duration(*watchedRate), rand.N(1+rand.N(sectionCount))
			time.Sleep(scheduled - time.Since(epoch))
			key := fmt.Append([]byte(formatSection(section)), number)
			writes.Add(1)
			store.Submit(&pb.Request{Txn: &pb.TxnRequest{
				Conditions: []*pb.Condition{{Kind: pb.Condition_KIND_ABSENT, Key: key}},
				Mutations:  []*pb.Mutation{{Kind: pb.Mutation_KIND_PUT, Key: key, Value: binary.LittleEndian.AppendUint64(nil, uint64(scheduled)), TtlMs: 600_000}},
			}}, 10*time.Second, func(response *pb.Response) {
				if writeLatencies.addSample(time.Since(epoch) - scheduled); response.Outcome != pb.Outcome_OUTCOME_APPLIED {
					b.Error(response)
				}
				appliedCounts[section].Add(1)
				appliedCounts[sectionCount].Add(1)
				writes.Done()
			})
		}
	})
	time.Sleep(duration / 2)
	splitAt(b, cluster, formatSection(sectionCount/5))
	writes.Wait()
	b.ReportMetric((sumCPUSeconds(b, cluster)-startCPU)/duration.Seconds(), "node-cores")
	endTime.Store(new(time.Now()))
	watchers.Wait()
	b.ReportMetric(start.Seconds(), "start-s")
	writeLatencies.reportPercentiles(b, "write")
	eventLatencies.reportPercentiles(b, "event")
}
