package data_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// runScript runs shell commands against cluster, in an empty directory, and returns all their output.
func runScript(t *testing.T, cluster *localcluster.Cluster, script string) string {
	command := exec.CommandContext(harness.NewContext(t), "sh", "-c", script)
	command.Dir = t.TempDir()
	command.Env = append(os.Environ(), "SPLITKV_ENDPOINTS="+strings.Join(cluster.Endpoints(), ","),
		"PATH="+filepath.Dir(harness.GetBinary(t))+string(os.PathListSeparator)+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
	return string(output)
}

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join("../..", path))
	require.NoError(t, err)
	return string(content)
}

// findCodeBlock returns the first fenced block of a page that contains text.
func findCodeBlock(t *testing.T, path, text string) string {
	for _, match := range regexp.MustCompile("(?s)```\\w*\n(.*?)```").FindAllStringSubmatch(readRepositoryFile(t, path), -1) {
		if strings.Contains(match[1], text) {
			return match[1]
		}
	}
	require.FailNow(t, "no code block", "%s has none with %q", path, text)
	return ""
}

func TestHelpExamples(t *testing.T) {
	for _, paths := range [][]string{{"txn"}, {"put", "ttl", "incr", "shard list", "cert"}} {
		cluster := startCluster(t, 1)
		for _, path := range paths {
			help := harness.Run(t, append(strings.Fields(path), "--help")...).RequireSuccess(t)
			example := regexp.MustCompile(`(?s)Examples:\n(.*?)\n\n`).FindStringSubmatch(help)
			runScript(t, cluster, "set -e; echo image >map.png\n"+example[1])
		}
		// A part of a hold that did not expire with it, such as a count of holds, would drift.
		for _, record := range scanAll(t, connect(t, cluster.Endpoints()...)) {
			require.Equal(t, paths[0] == "txn", !record.ExpiresAt.IsZero(), "whether %s expires", record.Key)
		}
	}
}

func TestReadmeTour(t *testing.T) {
	output := runScript(t, startCluster(t, 3), findCodeBlock(t, "README.md", "splitkv put"))
	require.Equal(t, 1, strings.Count(output, "Error:"), output)
	require.Regexp(t, `conflict: .* value "cart-9"`, output)
	require.Regexp(t, `r7s12"\t"cart-9"\n.*r1s1"\t"cart-4"\n$`, output)
}

func TestManualConsoleSession(t *testing.T) {
	var script, expected strings.Builder
	for line := range strings.Lines(findCodeBlock(t, "docs/api.md", "$ splitkv put")) {
		if command, ok := strings.CutPrefix(line, "$ "); ok || strings.HasPrefix(line, " ") {
			script.WriteString(command)
		} else {
			expected.WriteString(line)
		}
	}
	version := regexp.MustCompile(`version"?[ :]\d+`)
	output := runScript(t, startCluster(t, 1), script.String())
	require.Equal(t, version.ReplaceAllString(expected.String(), "version"), version.ReplaceAllString(output, "version"))
}

func TestGoSnippets(t *testing.T) {
	packageExample := strings.NewReplacer("package client_test", "package main", "func Example()", "func main()").
		Replace(readRepositoryFile(t, "client/example_test.go"))
	manualExample := `package main
		import ("context"; "errors"; "fmt"; "time"; "github.com/finchline/splitkv/client")
		func main() { if err := run(context.Background(), []byte("cart-4")); err != nil { panic(err) } }
		func run(ctx context.Context, cart []byte) error {` + findCodeBlock(t, "docs/api.md", "client.New") + "return nil }"
	endpoint := startCluster(t, 1).Endpoints()[0]
	for _, step := range []struct{ source, expected string }{
		{packageExample, "held at version"},
		{manualExample, "seat/e42/sec101#r7s12 is taken by cart-9"},
	} {
		path := filepath.Join(t.TempDir(), "main.go")
		require.Contains(t, step.source, "127.0.0.1:7400")
		require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(step.source, "127.0.0.1:7400", endpoint)), 0o600))
		output, err := runProgram(t, "go", "run", path)
		require.NoError(t, err, output)
		require.Contains(t, output, step.expected)
	}
}

func TestReplayedResultSaysSo(t *testing.T) {
	cluster := startCluster(t, 1)
	for _, arguments := range [][]string{
		{"put", "a", "held", "--idempotency-key", "applied"},
		{"incr", "count", "--idempotency-key", "counter"},
		{"put", "b", "sold", "--if-present", "--idempotency-key", "conflict"},
	} {
		asJSON := append([]string{"-o", "json"}, arguments...)
		first := harness.RunOn(t, cluster, asJSON...)
		require.NotContains(t, first.Stdout+first.Stderr, "replayed")
		require.Equal(t, true, decodeObject(t, harness.RunOn(t, cluster, asJSON...).Stdout)["replayed"])
		asText := harness.RunOn(t, cluster, arguments...)
		require.Equal(t, first.ExitCode, asText.ExitCode)
		require.Contains(t, asText.Stderr, "replayed")
	}
}
