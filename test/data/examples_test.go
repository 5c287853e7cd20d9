package data_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/internal/tools/localcluster"
	"github.com/finchline/splitkv/test/harness"
)

// runProgram runs a program from the repository's root, and returns all its output.
func runProgram(t *testing.T, name string, arguments ...string) (string, error) {
	command := exec.CommandContext(harness.NewContext(t), name, arguments...)
	command.Dir = "../.."
	output, err := command.CombinedOutput()
	return string(output), err
}

func skipWithoutProgram(t *testing.T, name string) {
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("%s is not on PATH", name)
	}
}

func TestGoExample(t *testing.T) {
	output, err := runProgram(t, "go", "run", "./examples/seats", "-endpoints", startCluster(t, 3).Endpoints()[1])
	require.NoError(t, err, output)
	require.Equal(t, `cart-1 holds: applied
cart-2 holds: conflict, seat/sec101#r7s13 is held by cart-1
cart-3 holds: applied
cart-1 extends: applied
cart-1 buys: applied
cart-1 buys again: applied earlier
cart-3 releases: applied
cart-3 buys without a hold: conflict, seat/sec101#r7s14 is free
cart-3 holds again: applied
cart-3 buys: applied
cart-4 holds: applied
cart-4 buys past the ticket limit: conflict, account/7#tickets is 3
account/7#order/cart-1 is paid
account/7#tickets is 3
account/9#order/cart-3 is paid
account/9#tickets is 1
order/cart-1 is sec101#r7s12 sec101#r7s13 sec200#r1s1
order/cart-3 is sec101#r7s14
seat/sec101#r7s12 is sold to cart-1
seat/sec101#r7s13 is sold to cart-1
seat/sec101#r7s14 is sold to cart-3
seat/sec200#r1s1 is sold to cart-1
seat/sec200#r1s2 is held by cart-4
seat/sec200#r1s3 is held by cart-4
`, output)
}

func TestNodeExample(t *testing.T) {
	harness.GetTypeScriptDirectory(t)
	if _, err := os.Stat("../../examples/nodejs/node_modules/@finchline/splitkv"); err != nil {
		t.Skip("the example's packages are not installed; run `npm install` in examples/nodejs")
	}
	cluster := startCluster(t, 3)
	output, err := runProgram(t, "node", "examples/nodejs/hold-seats.js", cluster.Endpoints()[1], "cart-1", "r1s1", "r1s2")
	require.NoError(t, err, output)
	require.Contains(t, output, "cart-1 holds r1s1, r1s2 at version")

	unusedAddress, err := localcluster.FindFreeAddress()
	require.NoError(t, err)
	output, err = runProgram(t, "node", "examples/nodejs/hold-seats.js", unusedAddress+","+cluster.Endpoints()[2], "cart-2", "r1s3", "r1s2")
	require.Error(t, err)
	require.Equal(t, "seat/e42/sec101#r1s2 is taken by cart-1\n", output)
	require.Len(t, scanAll(t, connect(t, cluster.Endpoints()...)), 2)
}

func TestTypeScriptClient(t *testing.T) {
	command := exec.CommandContext(harness.NewContext(t), "npm", "test")
	command.Dir = harness.GetTypeScriptDirectory(t)
	skipWithoutProgram(t, "npm")
	command.Env = append(os.Environ(), "SPLITKV="+harness.GetBinary(t), "TMPDIR="+t.TempDir())
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestGrpcurlUsesAnyNode(t *testing.T) {
	skipWithoutProgram(t, "grpcurl")
	// In base64, the keys are "a" and "z", and the value is "1".
	endpoints, callCount := startCluster(t, 3, "m").Endpoints(), 0
	call := func(method, request string) (string, error) {
		callCount++
		return runProgram(t, "grpcurl", "-plaintext", "-d", request, endpoints[callCount%len(endpoints)], "splitkv.v1.KV/"+method)
	}
	for _, step := range []struct{ method, request, expected string }{
		{"Put", `{"key": "YQ==", "value": "MQ==", "condition": {"kind": "KIND_ABSENT"}}`, `OUTCOME_APPLIED`},
		{"Put", `{"key": "YQ==", "value": "MQ==", "condition": {"kind": "KIND_ABSENT"}}`, `(?s)OUTCOME_CONFLICT.*"MQ=="`},
		{"Get", `{"key": "YQ=="}`, `"value": "MQ=="`},
		{"Increment", `{"key": "eg==", "delta": 7, "idempotency_key": "MQ=="}`, `"7"`},
		{"Increment", `{"key": "eg==", "delta": 7, "idempotency_key": "MQ=="}`, `"7"`},
		{"BatchGet", `{"keys": ["eg==", "YQ=="]}`, `(?s)"Nw==".*"MQ=="`},
		{"Txn", `{"mutations": [{"kind": "KIND_DELETE", "key": "eg=="}, {"kind": "KIND_GET", "key": "YQ=="}]}`, `(?s)OUTCOME_APPLIED.*"MQ=="`},
		{"Scan", `{}`, `"key": "YQ=="`},
		{"Delete", `{"key": "YQ=="}`, `OUTCOME_APPLIED`},
		{"Get", `{"key": "YQ=="}`, `^\{\s*\}`},
	} {
		output, err := call(step.method, step.request)
		require.NoError(t, err, output)
		require.Regexp(t, step.expected, output, "%s %s", step.method, step.request)
	}
	output, err := call("Txn", `{"mutations": [{"kind": "KIND_DELETE", "key": "YQ=="}, {"kind": "KIND_DELETE"}]}`)
	require.Error(t, err)
	require.Regexp(t, `(?s)InvalidArgument.*key is empty`, output)
}
