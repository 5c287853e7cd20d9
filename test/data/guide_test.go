package data_test

import (
	"bufio"
	"encoding/json"
	"maps"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/test/harness"
)

func TestGuideQuotesTheExamples(t *testing.T) {
	removeTabs := strings.NewReplacer("\t", "").Replace
	sources := removeTabs(readRepositoryFile(t, "examples/seats/main.go") + readRepositoryFile(t, "examples/seatmap/main.go") +
		readRepositoryFile(t, "examples/seatmap/counter.go"))
	excerpts := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(readRepositoryFile(t, "docs/guide.md"), -1)
	require.NotEmpty(t, excerpts)
	for _, excerpt := range excerpts {
		require.Contains(t, sources, removeTabs(excerpt[1]))
	}
}

func TestGuideShowsSalesAndExpiriesOnTheMap(t *testing.T) {
	cluster, seatMap := startCluster(t, 1), filepath.Join(t.TempDir(), "seatmap")
	output, err := runProgram(t, "go", "build", "-buildvcs=false", "-o", seatMap, "./examples/seatmap")
	require.NoError(t, err, output)
	_, readLine := startProgram(t, nil, seatMap, "-endpoints", cluster.Endpoints()[0], "-listen", "127.0.0.1:0")
	url := readLine()

	command, expectedOutput, _ := strings.Cut(findCodeBlock(t, "docs/guide.md", "$ go run"), "\n")
	output, err = runProgram(t, "sh", "-c", strings.TrimPrefix(command, "$ ")+" -endpoints "+cluster.Endpoints()[0])
	require.NoError(t, err, output)
	require.Contains(t, output, strings.TrimSuffix(expectedOutput, "...\n"))

	request, _ := http.NewRequestWithContext(harness.NewContext(t), http.MethodGet, url+"/seats/sec101", nil)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	lines, seats := bufio.NewScanner(response.Body), map[string]string{}
	waitForSeats := func(expected map[string]string) {
		for !maps.Equal(expected, seats) {
			require.True(t, lines.Scan(), "the map shows %v instead of %v", seats, expected)
			if data, isData := strings.CutPrefix(lines.Text(), "data: "); isData {
				require.NoError(t, json.Unmarshal([]byte(data), &seats))
			}
		}
	}
	expected := map[string]string{"r7s12": "sold", "r7s13": "sold", "r7s14": "sold"}
	waitForSeats(expected)

	runScript(t, cluster, strings.Replace(findCodeBlock(t, "docs/guide.md", "--ttl 5s"), "5s", "1s", 1))
	expected["r1s1"] = "free"
	waitForSeats(expected)
}
