package transport

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/finchline/splitkv/test/knownbugs"
)

var congestionControl = flag.String("congestion-control", "", "set by a test that runs itself in a network namespace")

// All connections share 1 Mbit/s. Acknowledgements pass.
const (
	startCapScript = `nft 'add table ip cap; add chain ip cap input { type filter hook input priority 0; };
		add rule ip cap input meta length > 200 limit rate over 125 kbytes/second drop'`
	endCapScript = `nft delete table ip cap`
)

// With CUBIC, the backlog arrives within 0.5 s.
func TestKnownBugConnectionStaysSlowAfterBandwidthCap(t *testing.T) {
	if *congestionControl != "" {
		fmt.Println("drained in", measureDrainAfterCap(t))
		return
	}
	t.Parallel()
	const setupScript = `ip link set lo mtu 1500 up; ip route replace table local local 127.0.0.1 dev lo congctl "$0"; `
	newCommand := func(script, algorithm string) *exec.Cmd {
		return exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--net", "sh", "-ec", setupScript+script, algorithm,
			os.Args[0], "-test.run", "^"+t.Name()+"$", "-congestion-control", algorithm)
	}
	if output, err := newCommand(startCapScript, "bbr").CombinedOutput(); err != nil {
		t.Skipf("it needs user namespaces, iproute2, nftables and BBR: %v: %s", err, output)
	}
	output, err := newCommand(`exec "$@"`, "bbr").CombinedOutput()
	require.NoError(t, err, "%s", output)
	drainTime, err := time.ParseDuration(string(regexp.MustCompile(`drained in (.*)`).FindSubmatch(output)[1]))
	require.NoError(t, err)
	knownbugs.ExpectFailure(t, "LOAD-3", drainTime > time.Second, fmt.Sprint("a backlog arrived ", drainTime, " after the cap had ended"))
}

// measureDrainAfterCap returns how long the messages that were sent during a cap take to arrive after its end.
// It stops at maxDrainTime, because the bug sets no bound.
func measureDrainAfterCap(t *testing.T) time.Duration {
	const pairCount, messageCount, messageBytes, capDuration = 8, 80, 4 << 10, 4 * time.Second
	const maxDrainTime = 10 * time.Second
	runScript := func(script string) {
		output, err := exec.Command("sh", "-c", script).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	var senders, receivers [pairCount]*testNode
	for index := range pairCount {
		senders[index], receivers[index] = startPair(t, nil)
		for range 16 { // BBR lowers its pacing rate only after its start-up.
			require.True(t, senders[index].Send(2, newAppend(make([]byte, 1<<20))))
			receivers[index].receiveMessage(t)
		}
	}
	runScript(startCapScript)
	for range messageCount {
		for _, sender := range senders {
			sender.Send(2, newAppend(make([]byte, messageBytes)))
		}
		time.Sleep(capDuration / messageCount)
	}
	runScript(endCapScript)
	capEnd := time.Now()
	for index, receiver := range receivers {
		// The marker is repeated, because the cap may have ended the connection.
		waitUntil(t, func() (hasMarkerArrived bool) {
			senders[index].Send(2, newAppend([]byte{0}))
			for len(receiver.received) > 0 {
				hasMarkerArrived = len(receiver.receiveMessage(t).Replica.Raft.Entries[0].Data) == 1
			}
			return hasMarkerArrived || time.Since(capEnd) > maxDrainTime
		})
	}
	return time.Since(capEnd)
}
