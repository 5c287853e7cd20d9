package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	walkCommands(newRootCommand(), func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			if regexp.MustCompile(`^u?int\d*$`).MatchString(flag.Value.Type()) {
				require.NoError(t, flag.Value.Set("010"))
				require.Equal(t, "10", flag.Value.String(), "%s --%s", command.CommandPath(), flag.Name)
			}
		})
	})
}

func TestInputThatWouldBeDroppedOrChangedIsRefused(t *testing.T) {
	for line, expected := range map[string]string{
		"incr a --by 0x10":                           "decimal integer",
		"put a b --if-version 1 --if-version 2":      `already has "1"`,
		"scan --prefix a --prefix b":                 `already has "a"`,
		"shard list --owner-of a --prefix b":         "only one of",
		"shard list 2 --prefix b":                    "only one of",
		"shard split 2 --cut copy --copy-rate 1,5MB": "512MiB",
		"shard split 2 --cut copy --copy-rate 0.5":   "512MiB",
	} {
		exitCode, _, stderr := runWithoutCluster(t, line)
		require.Equal(t, exitUsage, exitCode, "%s: %s", line, stderr)
		require.Contains(t, stderr, expected, line)
	}
	require.ErrorContains(t, newRootCommand().PersistentFlags().Set("endpoints", "a:1\nb:1"), "on one line")
}

func TestVariablesSetOnlySettings(t *testing.T) {
	walkCommands(newRootCommand(), func(command *cobra.Command) {
		command.LocalNonPersistentFlags().VisitAll(func(flag *pflag.Flag) {
			t.Run(command.CommandPath()+" "+flag.Name, func(t *testing.T) {
				name := environmentPrefix + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
				t.Setenv(name, "0")
				var stderr strings.Builder
				command.SetErr(&stderr)
				err := applyEnvironment(command)
				if command.Name() == "start" && command.Parent().Name() != "archive" && !flag.Hidden || flag.Name == "cluster-id" {
					require.True(t, flag.Changed || err != nil)
				} else {
					require.False(t, flag.Changed)
					require.Contains(t, stderr.String(), name+" is ignored")
				}
			})
		})
	})
}

func TestUnusedConnectionFlagDrawsWarning(t *testing.T) {
	_, _, stderr := runWithoutCluster(t, "cluster start --nodes 0 --cacert ca.crt")
	require.Contains(t, stderr, `--cacert is for commands that connect to a cluster; "splitkv cluster start" ignores it`)
}

// The examples that need only a local cluster also run, in test/data.
func TestEveryDocumentedCommandLineParses(t *testing.T) {
	var texts []string
	walkCommands(newRootCommand(), func(command *cobra.Command) { texts = append(texts, command.Example) })
	paths, err := filepath.Glob("../../../docs/*.md")
	require.NoError(t, err)
	for _, path := range append(paths, "../../../README.md") {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		texts = append(texts, regexp.MustCompile("(?s)```(sh|console)\n.*?```").FindAllString(string(page), -1)...)
	}
	joined := strings.NewReplacer("\\\n", " ", "-at TIME", "-at 2030-01-02T15:04:05Z").Replace(strings.Join(texts, "\n"))
	// The arguments end at the first shell operator, so that the shell below only splits words.
	matches := regexp.MustCompile(`(?m)(?:^|[$|] )\s*splitkv ((?:'[^'\n]*'|[^'\n|&;<>$()`+"`"+`])*)$`).FindAllStringSubmatch(joined, -1)
	require.Greater(t, len(matches), 40)
	for _, match := range matches {
		words, err := exec.Command("sh", "-fc", `printf '%s\n' `+match[1]).Output()
		require.NoError(t, err, match[0])
		command, arguments, err := newRootCommand().Find(strings.Split(strings.TrimSuffix(string(words), "\n"), "\n"))
		require.NoError(t, err, match[0])
		require.True(t, command.Runnable(), match[0])
		require.NoError(t, command.ParseFlags(arguments), match[0])
		require.NoError(t, command.ValidateArgs(command.Flags().Args()), match[0])
		require.NoError(t, command.ValidateRequiredFlags(), match[0])
		require.NoError(t, command.ValidateFlagGroups(), match[0])
	}
}
