package recordsort

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/base/keys"
	"github.com/finchline/splitkv/internal/tools/recordjson"
)

func formatLine(key, value string) string { return `{"key":"` + key + `","value":"` + value + "\"}\n" }

func sortInput(t *testing.T, source io.Reader, options Options) *Input {
	input, err := Sort(t.Context(), source, options)
	require.NoError(t, err)
	t.Cleanup(input.Close)
	return input
}

// readValues fails unless the keys of span ascend.
func readValues(input *Input, span keys.Range) (map[string]string, error) {
	values, lastKey := map[string]string{}, ""
	cursor, err := input.NewCursor(span)
	for err == nil && cursor.HasNext() {
		batch, err := cursor.ReadBatch(100 << 10)
		if err != nil {
			return nil, err
		}
		for _, record := range batch {
			if string(record.Key) <= lastKey || !span.Contains(record.Key) {
				return nil, fmt.Errorf("key %q follows %q in %v", record.Key, lastKey, span)
			}
			lastKey, values[string(record.Key)] = string(record.Key), string(record.Value)
		}
	}
	return values, err
}

// generateLines returns about 6 MiB, whose first sortedCount lines ascend.
func generateLines(sortedCount int) (text string, expectedValues map[string]string) {
	var lines strings.Builder
	random, expectedValues := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for index := range 1000 {
		number := index
		if index >= sortedCount {
			number = random.IntN(1000)
		}
		key := fmt.Sprintf("shared/prefix/%02d/shared/middle/%s", number/20, strings.Repeat("k", number%20))
		expectedValues[key] = fmt.Sprint(index) + strings.Repeat("v", random.IntN(1<<random.IntN(18)))
		lines.WriteString(formatLine(key, expectedValues[key]))
	}
	return lines.String(), expectedValues
}

func compressText(t testing.TB, text string) string {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := io.WriteString(writer, text)
	require.NoError(t, errors.Join(err, writer.Close()))
	return compressed.String()
}

func TestRangesHoldLastLineOfEachKeyForEverySource(t *testing.T) {
	for _, sortedCount := range []int{0, 500, 1000} {
		text, expectedValues := generateLines(sortedCount)
		expectedDigest := sortInput(t, strings.NewReader(text), Options{}).Digest
		require.NotEqual(t, expectedDigest, sortInput(t, strings.NewReader(text+"\n"), Options{}).Digest)
		for _, source := range []io.Reader{strings.NewReader(text), bytes.NewBufferString(text), strings.NewReader(compressText(t, text))} {
			options := Options{SpoolDirectory: t.TempDir(), runBytes: chunkBytes / 2, mergeWidth: 2}
			input, values := sortInput(t, source, options), map[string]string{}
			boundaries := slices.Concat([][]byte{nil}, input.ListQuantiles(5), [][]byte{nil})
			require.Len(t, boundaries, 6)
			for index, end := range boundaries[1:] {
				part, err := readValues(input, keys.Range{Start: boundaries[index], End: end})
				require.NoError(t, err)
				require.NotEmpty(t, part)
				maps.Copy(values, part)
			}
			require.True(t, maps.Equal(expectedValues, values))
			require.Equal(t, expectedDigest, input.Digest)
			require.Equal(t, []int64{1000, int64(len(text))}, []int64{input.RecordCount, input.EstimateBytes(keys.Range{})})
			entries, err := os.ReadDir(options.SpoolDirectory)
			require.NoError(t, err)
			require.Empty(t, entries, "a kill would leave a spool file")
		}
	}
}

func TestOnlySortedFileOrSmallInputNeedsNoSpool(t *testing.T) {
	text, _ := generateLines(1000)
	options := Options{SpoolDirectory: filepath.Join(t.TempDir(), "absent"), runBytes: chunkBytes, mergeWidth: 2}
	sortInput(t, strings.NewReader(text), options)
	sortInput(t, bytes.NewBufferString(formatLine("b", "")+formatLine("a", "")), options)
	_, err := Sort(t.Context(), bytes.NewBufferString(text), options)
	require.ErrorIs(t, err, ErrSpool)
}

func TestChangeAfterValidationIsDetected(t *testing.T) {
	text, _ := generateLines(1000)
	content := []byte(text)
	input := sortInput(t, bytes.NewReader(content), Options{})
	content[bytes.LastIndexByte(content, 'v')] = 'w'
	_, err := readValues(input, keys.Range{})
	require.ErrorIs(t, err, ErrInputChanged)

	input = sortInput(t, bytes.NewBufferString(text), Options{runBytes: chunkBytes})
	_, err = input.runs[0].blocks.(*spoolFile).pages.(*os.File).WriteAt([]byte("!"), 100_000)
	require.NoError(t, err)
	_, err = readValues(input, keys.Range{})
	require.ErrorContains(t, err, "wrong checksum")
}

func TestErrorNamesFirstBadLine(t *testing.T) {
	text, _ := generateLines(0)
	_, err := Sort(t.Context(), strings.NewReader(text+"\n{}\n"+text+"{\n"), Options{})
	require.ErrorContains(t, err, "line 1002: ")
}

func TestGzipMayHaveSeveralMembersAndPadding(t *testing.T) {
	padding := strings.Repeat("\x00", 512)
	compressed := compressText(t, formatLine("a", "1")) + padding + compressText(t, "") + compressText(t, formatLine("b", "2")) + padding
	values, err := readValues(sortInput(t, strings.NewReader(compressed), Options{}), keys.Range{})
	require.NoError(t, err)
	require.Equal(t, map[string]string{"a": "1", "b": "2"}, values)
	_, err = Sort(t.Context(), strings.NewReader(compressed+formatLine("c", "3")), Options{})
	require.ErrorContains(t, err, "trailing bytes")
}

func TestTruncatedGzipIsRefused(t *testing.T) {
	member := compressText(t, formatLine("a", "1"))
	for length := 1; length < len(member); length++ {
		_, err := Sort(t.Context(), strings.NewReader(member+member[:length]), Options{})
		require.ErrorIs(t, err, ErrGzip, length)
	}
}

func FuzzSort(f *testing.F) {
	f.Add(formatLine("b", "1") + formatLine("a", `\u00e9`) + "\r\n" + formatLine("b", "") + formatLine(`b\u0000`, "2"))
	f.Add(compressText(f, formatLine("a", "1")) + "\x00")
	f.Fuzz(func(t *testing.T, text string) {
		input, err := Sort(t.Context(), strings.NewReader(text), Options{})
		if err != nil {
			return
		}
		defer input.Close()
		values, err := readValues(input, keys.Range{})
		if require.NoError(t, err); strings.HasPrefix(text, gzipMagic) {
			return
		}
		expectedValues := map[string]string{}
		for line := range bytes.Lines([]byte(text)) {
			if !recordjson.IsBlank(line) {
				record, err := recordjson.ParseRecord(line)
				require.NoError(t, err)
				expectedValues[record.Key] = string(record.Value)
			}
		}
		require.Equal(t, expectedValues, values)
	})
}
