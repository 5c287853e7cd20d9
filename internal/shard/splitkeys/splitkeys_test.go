package splitkeys

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/shard/reshard"
)

// sampleLoad observes three seconds of 10,000 requests/s.
func sampleLoad(getKey func(random *rand.Rand, step int) string) Samples {
	random := rand.New(rand.NewPCG(1, 2))
	sampler := NewSampler(random)
	sampler.Adjust(10_000, 0)
	for step := range 30_000 {
		sampler.Observe([]byte(getKey(random, step)), 1, 0)
	}
	return sampler.GetSamples()
}

func drawSeat(random *rand.Rand, _ int) string { return fmt.Sprintf("seat/%04d#1", random.IntN(1000)) }

func estimateNoBytes(keys.Range) int64 { return 0 }

func chooseAutomatically(t *testing.T, samples Samples, partCount int, estimateBytes func(keys.Range) int64) (splitKeys []string) {
	chosen, err := samples.ChooseKeys(Request{PartCount: partCount, AllowExtraParts: true, EstimateBytes: estimateBytes})
	require.NoError(t, err)
	for _, key := range chosen {
		splitKeys = append(splitKeys, string(key))
	}
	return splitKeys
}

func TestUniformLoadIsCutIntoEqualParts(t *testing.T) {
	samples := sampleLoad(drawSeat)
	for _, partCount := range []int{2, 3, 16, 64} {
		for _, allowExtraParts := range []bool{false, true} {
			splitKeys, err := samples.ChooseKeys(Request{PartCount: partCount, AllowExtraParts: allowExtraParts, EstimateBytes: estimateNoBytes})
			require.NoError(t, err)
			require.Len(t, splitKeys, partCount-1)
			for _, share := range samples.GetShares(splitKeys) {
				require.InEpsilon(t, 1/float64(partCount), share, 0.15)
			}
		}
	}
}

func TestHotPartitionGetsItsOwnChild(t *testing.T) {
	samples := sampleLoad(func(random *rand.Rand, step int) string {
		if random.IntN(100) < 85 {
			return "seat/0500#counter"
		}
		return drawSeat(random, step)
	})
	require.Equal(t, []string{"seat/0500#", "seat/0500$"}, chooseAutomatically(t, samples, 6, estimateNoBytes))
	partitions, hotKeys := samples.ListHotSpots(5)
	require.Equal(t, "seat/0500#", string(partitions[0].Partition))
	require.Len(t, hotKeys, 1)
	require.Equal(t, "seat/0500#counter", string(hotKeys[0].Key))
}

func TestSequentialKeysKeepTheGapIntoWhichTheyMove(t *testing.T) {
	for _, direction := range []int{1, -1} {
		for _, orderPercent := range []int{56, 70} {
			getOrder := func(step int) string { return fmt.Sprintf("order/%07d", 5_000_000+direction*step) }
			samples := sampleLoad(func(random *rand.Rand, step int) string {
				if draw := random.IntN(100); draw < orderPercent {
					return getOrder(step + random.IntN(100))
				} else if draw < orderPercent+5 {
					return fmt.Sprint("cart/", random.IntN(1000))
				}
				return drawSeat(random, step)
			})
			splitKeys, err := samples.ChooseKeys(Request{PartCount: 3, AllowExtraParts: true, EstimateBytes: estimateNoBytes})
			require.NoError(t, err)
			later := sampleLoad(func(_ *rand.Rand, step int) string { return getOrder(100 * (step + 400)) })
			require.InDelta(t, 1, later.GetShares(splitKeys)[1], 1e-9)
			require.InDelta(t, float64(orderPercent)/100, samples.GetShares(splitKeys)[1], 0.04)
		}
	}
}

func TestIndivisibleLoadIsDeclined(t *testing.T) {
	request := Request{PartCount: 6, EstimateBytes: estimateNoBytes}
	_, err := sampleLoad(func(_ *rand.Rand, step int) string { return fmt.Sprintf("order/%07d", step) }).ChooseKeys(request)
	require.ErrorContains(t, err, "moves through sequential keys")
	_, err = sampleLoad(func(_ *rand.Rand, step int) string { return fmt.Sprint("seat#", step) }).ChooseKeys(request)
	require.ErrorContains(t, err, `partition "seat#" takes 100%`)
	require.True(t, NewSampler(rand.NewPCG(1, 2)).GetSamples().IsIdle())
}

func TestColdBulkIsCutOff(t *testing.T) {
	samples := sampleLoad(func(random *rand.Rand, _ int) string { return fmt.Sprintf("seat/%d#1", random.IntN(4)) })
	estimateBytes := func(span keys.Range) (byteCount int64) {
		for _, coldKey := range []string{"account", "ticket"} {
			if span.Contains([]byte(coldKey)) {
				byteCount += 10 << 30
			}
		}
		return byteCount
	}
	require.Equal(t, []string{"seat/0#", "seat/2#", "seat/3$"}, chooseAutomatically(t, samples, 2, estimateBytes))
}

func TestSamplesFollowCost(t *testing.T) {
	for _, costPerSecond := range []float64{0, 50_000, 500_000} {
		sampler := NewSampler(rand.NewPCG(1, 2))
		sampler.Adjust(costPerSecond, 0)
		for step := range 500_000 {
			if sampler.Observe([]byte("hold"), 3, 0); step%100 == 0 {
				sampler.Observe([]byte("scan"), 300, 0)
			}
		}
		require.InDelta(t, 0.5, sampler.GetSamples().GetShares([][]byte{[]byte("s")})[0], 0.05)
	}
}

func TestChosenKeysAreAlwaysValid(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sampler, keyRange := NewSampler(rand.NewPCG(1, 2)), keys.Range{Start: []byte("#"), End: []byte("b")}
		for _, key := range rapid.SliceOfN(rapid.StringMatching(`[a#$][ab#$\x00]{0,3}`), minSampleCount, 300).Draw(t, "keys") {
			sampler.Observe([]byte(key), 1, 0)
		}
		byteCount := rapid.SampledFrom([]int64{0, 1 << 30}).Draw(t, "byte_count")
		request := Request{
			Range: keyRange, PartCount: rapid.IntRange(2, 64).Draw(t, "part_count"), AllowExtraParts: rapid.Bool().Draw(t, "allow_extra"),
			EstimateBytes: func(keys.Range) int64 { return byteCount },
		}
		splitKeys, err := sampler.GetSamples().ChooseKeys(request)
		if err != nil {
			require.ErrorContains(t, err, "no split key helps")
			return
		}
		require.NoError(t, reshard.CheckKeys(keyRange, splitKeys...))
		require.True(t, request.AllowExtraParts || len(splitKeys) < request.PartCount)
	})
}
