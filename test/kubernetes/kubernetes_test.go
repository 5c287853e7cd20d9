// Package kubernetes tests the behavior of deploy/kubernetes without a container engine.
package kubernetes

import (
	"crypto/tls"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/finchline/splitkv/client"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/test/harness"
)

var hasNamespaces = flag.Bool("has-namespaces", false, "set by the test when it runs itself in namespaces of its own")

func TestMain(m *testing.M) { harness.Main(m) }

// rerunInNamespaces needs no root. The test's network then reaches nothing outside.
func rerunInNamespaces(t *testing.T) {
	flags := []string{"--map-root-user", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"}
	const check = "mount -t tmpfs tmpfs /run && ip netns add pod && ip link add pods type bridge && ip link add type veth && nsenter -V"
	if output, err := exec.Command("unshare", append(flags, "sh", "-c", check)...).CombinedOutput(); err != nil {
		t.Skipf("cannot create network namespaces with unshare and iproute2: %v: %s", err, output)
	}
	command := exec.CommandContext(t.Context(), "unshare",
		append(flags, os.Args[0], "-test.run", "^"+t.Name()+"$", "-has-namespaces", "-binary", harness.GetBinary(t))...)
	command.Env = append(os.Environ(), "GODEBUG=netdns=go")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// getProbeStatus returns 0 if the pod does not answer. Like a kubelet, it presents and verifies no certificate.
func (s *statefulSet) getProbeStatus(ordinal int, check probe) int {
	transport := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	url := fmt.Sprintf("%s://%s:7480%s", strings.ToLower(check.HTTPGet.Scheme), s.pods[ordinal].ipAddress, check.HTTPGet.Path)
	response, err := (&http.Client{Transport: transport, Timeout: 5 * time.Second}).Get(url)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func (s *statefulSet) waitForProbe(check probe, expectedStatus int, ordinals ...int) {
	s.t.Helper()
	for _, ordinal := range ordinals {
		require.Eventually(s.t, func() bool { return s.getProbeStatus(ordinal, check) == expectedStatus }, harness.Timeout, 100*time.Millisecond,
			"status %d from %s of pod %d", expectedStatus, check.HTTPGet.Path, ordinal)
	}
}

func (s *statefulSet) runCommand(ordinal int, arguments ...string) string {
	s.t.Helper()
	output, err := s.newCommand(ordinal, arguments...).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
	return string(output)
}

// startWriter increments a counter through the service's name. stop requires that each increment has applied once.
func startWriter(t *testing.T, certsDirectory string) (stop func()) {
	files := security.GetClientFiles(certsDirectory, "storefront")
	config, err := security.LoadClientTLS(certsDirectory+"/ca.crt", files.CertFile, files.KeyFile)
	require.NoError(t, err)
	store, err := client.New(t.Context(), client.Config{Endpoints: []string{serviceHost + ":7400"}, TLS: config, Timeout: time.Minute})
	require.NoError(t, err)
	var isStopping atomic.Bool
	var writer errgroup.Group
	writer.Go(func() error {
		defer store.Close()
		for expected := int64(1); !isStopping.Load(); expected++ {
			if value, err := store.Increment(t.Context(), "counter", 1); err != nil || value != expected {
				return errors.Join(err, fmt.Errorf("the counter is %d; expected %d", value, expected))
			}
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	})
	return func() {
		isStopping.Store(true)
		require.NoError(t, writer.Wait())
	}
}

func TestStatefulSet(t *testing.T) {
	if !*hasNamespaces {
		rerunInNamespaces(t)
		return
	}
	s := newStatefulSet(t)
	liveness, readiness, certs := s.spec.Containers[0].LivenessProbe, s.spec.Containers[0].ReadinessProbe, s.getPath("certs")
	for _, arguments := range [][]string{
		{"create-ca"}, {"create-node", serviceHost, "*." + serviceHost}, {"create-client", "storefront", "--role", "read-write"},
	} {
		harness.Run(t, append([]string{"cert", "--certs-dir", certs}, arguments...)...).RequireSuccess(t)
	}

	t.Log("One command founds the cluster on all pods.")
	s.createPods(0, 1, 2)
	s.waitForProbe(liveness, http.StatusOK, 0, 1, 2)
	s.waitForProbe(readiness, http.StatusServiceUnavailable, 0, 1, 2)
	require.Contains(t, s.runCommand(0, "cluster", "init", "--shards", "4"), "Nodes: 3.")
	s.waitForProbe(readiness, http.StatusOK, 0, 1, 2)
	status := s.runCommand(1, "cluster", "status")
	for ordinal := range 3 {
		require.Regexp(t, fmt.Sprintf(`splitkv-%d\S+ +host-%[1]d +zone-%[1]d `, ordinal), status)
	}

	t.Log("A rolling update that waits only for readiness fails no write.")
	stopWriter := startWriter(t, certs)
	for _, ordinal := range []int{2, 1, 0} {
		s.deletePod(ordinal, syscall.SIGTERM)
		s.createPods(ordinal)
		s.waitForProbe(readiness, http.StatusOK, ordinal)
	}
	stopWriter()

	t.Log("While a zone is down, a recreated pod still completes the majority.")
	s.deletePod(2, syscall.SIGKILL)
	s.runCommand(0, "put", "seat", "held", "--command-timeout", "1m")
	s.deletePod(1, syscall.SIGTERM)
	s.createPods(1)
	s.runCommand(1, "put", "seat", "sold", "--command-timeout", "1m")

	t.Log("A stopped cluster starts on new addresses, and an added pod joins it.")
	s.deletePod(0, syscall.SIGKILL)
	s.deletePod(1, syscall.SIGKILL)
	s.createPods(0, 1, 2, 3)
	s.waitForProbe(readiness, http.StatusOK, 0, 1, 2, 3)
	require.Equal(t, "sold\n", s.runCommand(3, "get", "seat"))
}
