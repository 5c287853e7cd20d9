package logsink

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBlockedOutputDropsExcessAndKeepsPriorityLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount, lineBytes = 5000, 1000
		const keptCount = maxQueuedBytes / (lineBytes + lineOverheadBytes)
		reader, output := io.Pipe()
		var sink *Sink
		sink = New(output, func(count uint64) { fmt.Fprintln(sink, "dropped", count) })
		start := time.Now()
		for index := range lineCount {
			fmt.Fprintf(sink, "%*d\n", lineBytes-1, index)
		}
		require.Zero(t, time.Since(start))
		priorityLine := strings.Repeat("p", lineBytes)
		for range 3 {
			fmt.Fprintln(sink.PriorityWriter(), priorityLine)
		}
		require.Equal(t, stallTimeout, time.Since(start))
		require.EqualValues(t, lineCount-keptCount, sink.CountDroppedLines())

		var expected []string
		for index := range keptCount {
			expected = append(expected, fmt.Sprint(index))
		}
		lines := bufio.NewScanner(reader)
		for _, line := range append(expected, priorityLine, priorityLine, priorityLine, fmt.Sprint("dropped ", lineCount-keptCount)) {
			require.True(t, lines.Scan())
			require.Equal(t, line, strings.TrimSpace(lines.Text()))
		}
	})
}

func TestPriorityLinesAreBoundedAndFailedWritesCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineCount, lineBytes = 100, 64 << 10
		reader, output := io.Pipe()
		sink := New(output, func(uint64) { assert.Fail(t, "reported drops to a closed output") })
		for range lineCount {
			fmt.Fprintf(sink.PriorityWriter(), "%*s", lineBytes, "\n")
		}
		require.EqualValues(t, lineCount-(maxQueuedBytes+priorityReserveBytes)/(lineBytes+lineOverheadBytes), sink.CountDroppedLines())
		require.NoError(t, reader.Close())
		synctest.Wait()
		require.EqualValues(t, lineCount, sink.CountDroppedLines())
	})
}

type slowOutput struct{ text string }

func (o *slowOutput) Write(text []byte) (int, error) {
	time.Sleep(stallTimeout / 4)
	o.text += string(text)
	return len(text), nil
}

func TestPriorityWriteWaitsForItsLineAndEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		output := &slowOutput{}
		sink := New(output, nil)
		fmt.Fprintln(sink, "first")
		fmt.Fprintln(sink.PriorityWriter(), "second")
		require.Equal(t, "first\nsecond\n", output.text)
	})
}
