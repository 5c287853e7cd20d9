package data_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/test/harness"
)

func TestDataCommands(t *testing.T) {
	cluster := startCluster(t, 3, "scan/b", "scan/d")
	run := func(t *testing.T, arguments ...string) harness.Result { return harness.RunOn(t, cluster, arguments...) }

	t.Run("conditional put and delete", func(t *testing.T) {
		run(t, "get", "a").RequireFailure(t, exitNotFound, `key "a" not found`)
		applied := decodeObject(t, run(t, "put", "a", "one", "--if-absent", "-o", "json").RequireSuccess(t))
		require.Equal(t, "applied", applied["outcome"])
		require.Equal(t, "one\n", run(t, "get", "a").RequireSuccess(t))

		conflict := run(t, "put", "a", "two", "--if-absent", "-o", "json")
		conflict.RequireFailure(t, exitConflict, `value "one"`)
		require.Equal(t, map[string]any{"key": "a", "value": "one", "version": applied["version"]},
			decodeObject(t, conflict.Stdout)["current"])

		version := fmt.Sprintf("%.0f", applied["version"])
		run(t, "put", "a", "two", "--if-version", version).RequireSuccess(t)
		run(t, "delete", "a", "--if-version", version).RequireFailure(t, exitConflict, `value "two"`)
		run(t, "delete", "a", "--if-value", "two").RequireSuccess(t)
		run(t, "put", "a", "three", "--if-present").RequireFailure(t, exitConflict, "is absent")
	})

	t.Run("binary data", func(t *testing.T) {
		const key, value = "AP8=", "\x00\xff\n"
		run(t, "put", "--base64", key, "--value-file", writeFile(t, value)).RequireSuccess(t)
		require.Equal(t, value, run(t, "get", "--base64", key, "--raw").RequireSuccess(t))
		record := decodeObject(t, run(t, "get", "--base64", key, "-o", "json").RequireSuccess(t))
		require.Equal(t, []any{key, "AP8K"}, []any{record["key_base64"], record["value_base64"]})
		require.Equal(t, `"\x00\xff"`+"\t"+`"\x00\xff\n"`+"\n", run(t, "scan", "--base64", "AA==").RequireSuccess(t))
	})

	t.Run("scan and batch get across shards", func(t *testing.T) {
		var lines []string
		for _, key := range []string{"scan/a", "scan/aa", "scan/d", "scan/e"} {
			run(t, "put", key, "v").RequireSuccess(t)
			lines = append(lines, fmt.Sprintf("%q\t\"v\"\n", key))
		}
		require.Equal(t, strings.Join(lines, ""), run(t, "scan", "scan/").RequireSuccess(t))
		require.Equal(t, strings.Join(lines[:3], ""), run(t, "scan", "--prefix", "scan/", "--limit", "3").RequireSuccess(t))
		require.Equal(t, strings.Join(lines[1:3], ""), run(t, "scan", "--start", "scan/aa", "--end", "scan/e").RequireSuccess(t))
		require.Equal(t, "\"scan/a\"\n\"scan/aa\"\n\"scan/d\"\n", run(t, "scan", "scan/", "--keys-only", "--limit", "3").RequireSuccess(t))
		keyLine := run(t, "scan", "scan/e", "--keys-only", "-o", "json").RequireSuccess(t)
		require.Regexp(t, `^{"key":"scan/e","version":\d+}\n$`, keyLine)
		require.NotZero(t, run(t, "import", writeFile(t, keyLine)).ExitCode, "an import of that line would erase the value")
		page, err := pb.NewKVClient(cluster.Admin()).Scan(t.Context(), &pb.ScanRequest{Start: []byte("scan/"), End: []byte("scan0"), KeysOnly: true})
		require.NoError(t, err)
		require.Len(t, page.Records, len(lines))
		for _, record := range page.Records {
			require.True(t, record.Version != 0 && len(record.Value) == 0, "%v", record)
		}
		partial := run(t, "get", "scan/e", "scan/c", "scan/a")
		partial.RequireFailure(t, exitNotFound, `"scan/c"`)
		require.Equal(t, lines[3]+lines[0], partial.Stdout)
	})

	t.Run("incr", func(t *testing.T) {
		for range 2 {
			require.Equal(t, "5\n", run(t, "incr", "count", "5", "--idempotency-key", "once").RequireSuccess(t))
		}
		require.Equal(t, "1\n", run(t, "incr", "count", "--by", "-4", "--min", "0").RequireSuccess(t))
		run(t, "incr", "count", "--by", "-2", "--min", "0").RequireFailure(t, exitConflict, `value "1"`)
		require.Equal(t, "2\n", run(t, "incr", "count").RequireSuccess(t))
	})

	t.Run("ttl", func(t *testing.T) {
		run(t, "put", "hold", "cart", "--ttl", "1h").RequireSuccess(t)
		require.Contains(t, run(t, "get", "hold", "-o", "json").RequireSuccess(t), "expires_at")
		run(t, "ttl", "hold", "--remove").RequireSuccess(t)
		require.NotContains(t, run(t, "get", "hold", "-o", "json").RequireSuccess(t), "expires_at")
		run(t, "ttl", "hold", "1ms").RequireSuccess(t)
		require.Eventually(t, func() bool {
			return run(t, "get", "hold").ExitCode == exitNotFound
		}, harness.Timeout, 50*time.Millisecond)
		run(t, "ttl", "hold", "1h").RequireFailure(t, exitConflict, "is absent")
	})

	t.Run("txn", func(t *testing.T) {
		hold := writeFile(t, `[{"op": "incr", "key": "t#held", "by": 2}, {"op": "check", "key": "t#closed", "if_absent": true},
			{"op": "put", "key": "t#seat", "value": "cart", "ttl": "1h", "if_absent": true}]`)
		require.Equal(t, []any{2.0}, decodeObject(t, run(t, "txn", hold, "-o", "json").RequireSuccess(t))["counters"])
		run(t, "txn", hold).RequireFailure(t, exitConflict, `"t#seat"`)
		require.Equal(t, "2\n", run(t, "get", "t#held").RequireSuccess(t))

		buy := writeFile(t, `[{"op": "put", "key": "order", "value": "o1"}, {"op": "put", "key": "t#seat", "value": "sold", "if_value": "cart"},
			{"op": "get", "key": "t#seat"}]`)
		bought := decodeObject(t, run(t, "txn", buy, "-o", "json").RequireSuccess(t))
		require.Equal(t, []any{map[string]any{"key": "t#seat", "value": "sold", "version": bought["version"]}}, bought["records"])
		read := writeFile(t, `[{"op": "get", "key": "order"}, {"op": "get", "key": "t#closed"}]`)
		require.Equal(t, "\"order\" \"o1\"\n\"t#closed\" absent\n", run(t, "txn", read).RequireSuccess(t))
	})

	t.Run("bad input", func(t *testing.T) {
		for message, arguments := range map[string][]string{
			"the limit is 4096":         {"put", strings.Repeat("k", 4097), "v"},
			"limit of 1048576 bytes":    {"put", "bad", "--value-file", writeFile(t, strings.Repeat("v", 1<<20+1))},
			"either VALUE or":           {"put", "bad"},
			"must be positive":          {"put", "bad", "v", "--ttl", "0s"},
			"is not base64":             {"get", "--base64", "*"},
			"expected a 64-bit integer": {"incr", "bad", "1.5"},
			"only to a put or an increment": {
				"txn", writeFile(t, `[{"op": "put", "key": "bad", "value": ""}, {"op": "get", "key": "b#", "ttl": "1s"}]`),
			},
			`operation 1: unknown field`: {"txn", writeFile(t, `[{"op": "put", "key": "bad", "value": "", "if_abset": true}]`)},
		} {
			run(t, arguments...).RequireFailure(t, exitUsage, message)
		}
		run(t, "get", "bad").RequireFailure(t, exitNotFound, "not found")
	})

	t.Run("no majority", func(t *testing.T) {
		require.NoError(t, cluster.Kill(0))
		require.NoError(t, cluster.Kill(1))
		result := run(t, "put", "a", "v", "--command-timeout", "1s", "-o", "json")
		outcome := decodeObject(t, result.Stdout)["outcome"]
		require.Equal(t, map[int]any{exitUnknown: "unknown", exitUnavailable: "rejected"}[result.ExitCode], outcome)

		require.NoError(t, cluster.Kill(2))
		run(t, "put", "a", "v").RequireFailure(t, exitUnavailable, "cannot connect")
	})
}
