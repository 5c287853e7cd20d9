package cli

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
)

const (
	maxInitialShards = 100_000
	// keyRadix makes generated keys of the digits and lower-case letters, with which most keys start.
	keyRadix = 36
)

// shardLayout holds the flags that pre-split a new cluster.
type shardLayout struct {
	shardCount int
	splitKeys  []string
}

func (l *shardLayout) addFlags(command *cobra.Command) {
	command.Flags().IntVar(&l.shardCount, "shards", 1,
		"number of initial shards, spread evenly over keys of digits and lower-case letters")
	command.Flags().StringSliceVar(&l.splitKeys, "split-keys", nil, "first key of each initial shard but the first")
	command.MarkFlagsMutuallyExclusive("shards", "split-keys")
}

func (l *shardLayout) getSplitKeys() ([][]byte, error) {
	if len(l.splitKeys) > 0 {
		return parseSplitKeys(l.splitKeys)
	}
	if l.shardCount < 1 || l.shardCount > maxInitialShards {
		return nil, newUsageError("--shards is %d; expected 1 to %d", l.shardCount, maxInitialShards)
	}
	return generateEvenKeys(nil, l.shardCount), nil
}

// parseSplitKeys returns texts as ascending, distinct partition boundaries.
func parseSplitKeys(texts []string) ([][]byte, error) {
	splitKeys := make([][]byte, len(texts))
	for index, text := range texts {
		key := []byte(text)
		if err := pb.ValidateSplitKey(key); err != nil {
			return nil, withExitCode(exitUsage, err)
		}
		splitKeys[index] = key
	}
	slices.SortFunc(splitKeys, bytes.Compare)
	return slices.CompactFunc(splitKeys, bytes.Equal), nil
}

// generateEvenKeys returns the keys that divide the base-36 strings after prefix into partCount equal parts.
func generateEvenKeys(prefix []byte, partCount int) [][]byte {
	// One digit more than needed keeps the parts within 3% of each other.
	digitCount, keyCount := 1, keyRadix
	for ; keyCount < partCount*keyRadix; keyCount *= keyRadix {
		digitCount++
	}
	var splitKeys [][]byte
	for part := 1; part < partCount; part++ {
		digits := strconv.FormatInt(int64(part)*int64(keyCount)/int64(partCount), keyRadix)
		digits = strings.TrimRight(strings.Repeat("0", digitCount-len(digits))+digits, "0")
		splitKeys = append(splitKeys, slices.Concat(prefix, []byte(digits)))
	}
	return splitKeys
}
