package data_test

import (
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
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
