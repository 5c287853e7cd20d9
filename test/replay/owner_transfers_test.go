package replay

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/finchline/splitkv/test/harness"
)

// repeatUntilSuccess adds retryArguments to half of the later attempts, since a failed one may not have begun.
func (o *owner) repeatUntilSuccess(arguments []string, retryArguments ...string) {
	o.callStart = getTime()
	for attempt := arguments; !o.t.Failed(); attempt = chooseOne(arguments, append(arguments, retryArguments...)) {
		result := harness.RunOn(o.t, o.cluster, attempt...)
		if result.ExitCode == 0 {
			o.callCounts[arguments[0]]++
			return
		}
		o.logEvent("failed "+arguments[0], fmt.Sprintf("%v: %+v", attempt, result))
		if time.Sleep(time.Second); getTime() > o.callStart+ownerTimeout {
			o.reportf("%v keeps failing", arguments)
		}
	}
}

// adoptVersions requires the values of expected, and accepts the versions that a command has given them.
func (o *owner) adoptVersions(command string, expected [ownedPartitionCount]partitionState) {
	actual := o.scanKeys()
	for _, key := range listOwnedKeys() {
		state := actual[key.partition][key.slot]
		if state.value != expected[key.partition][key.slot].value {
			o.reportf("after %s, %s is %v, expected %v", command, o.formatKey(key), state, expected[key.partition][key.slot])
		}
		o.setState(key, state)
	}
}

func (o *owner) importKeys() {
	expected, lines := o.partitions, []byte{}
	for range 12 {
		key, value := chooseOwnedKey(), fmt.Sprint(rand.IntN(1e9))
		line, _ := json.Marshal(map[string]string{"key": o.formatKey(key), "value": value})
		expected[key.partition][key.slot].value, lines = value, append(append(lines, line...), '\n')
	}
	path := filepath.Join(o.t.TempDir(), "input")
	o.checkSteps(os.WriteFile(path, lines, 0o600))
	o.repeatUntilSuccess([]string{"import", path, "--overwrite", "--checkpoint", path + ".checkpoint"})
	o.adoptVersions("import", expected)
}

// restoreEarlierState writes nothing around the time to which it restores, so only one state is correct.
func (o *owner) restoreEarlierState(archive string) {
	time.Sleep(maxRestoreError)
	expected, at := o.partitions, time.Now()
	time.Sleep(maxRestoreError)
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end) && !o.t.Failed(); {
		o.runOperation()
	}
	o.repeatUntilSuccess([]string{"restore", archive, "--prefix", formatOwnerPrefix(o.index), "--replace", "--as-of", at.Format(time.RFC3339Nano)}, "--resume")
	o.adoptVersions("restore", expected)
}
