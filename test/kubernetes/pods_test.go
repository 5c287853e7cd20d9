package kubernetes

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/finchline/splitkv/test/harness"
)

const (
	namespace   = "tickets"
	serviceHost = "splitkv." + namespace + ".svc"
	zoneCount   = 3
)

// podSpec is the part of the StatefulSet's template that a kubelet would apply to the node's process.
type podSpec struct {
	Containers []struct {
		Args []string
		Env  []struct {
			Name, Value string
			ValueFrom   struct {
				FieldRef struct {
					FieldPath string `yaml:"fieldPath"`
				} `yaml:"fieldRef"`
			} `yaml:"valueFrom"`
		}
		ReadinessProbe probe `yaml:"readinessProbe"`
		LivenessProbe  probe `yaml:"livenessProbe"`
		VolumeMounts   []struct {
			Name      string
			MountPath string `yaml:"mountPath"`
		} `yaml:"volumeMounts"`
	}
	Volumes []struct {
		Name     string
		Secret   any
		HostPath any `yaml:"hostPath"`
	}
}

type probe struct {
	HTTPGet struct{ Path, Scheme string } `yaml:"httpGet"`
}

// statefulSet runs each pod of deploy/kubernetes in network and mount namespaces of its own. As in
// Kubernetes, a new pod has a new IP address, and keeps only its volumes. /etc/hosts stands for the service.
type statefulSet struct {
	t         *testing.T
	spec      podSpec
	directory string
	pods      map[int]*pod
	podCount  int
}

type pod struct {
	ipAddress string
	// prefix runs a command in the pod, with environment.
	prefix, environment []string
	process             *exec.Cmd
}

func newStatefulSet(t *testing.T) *statefulSet {
	manifest, err := os.ReadFile("../../deploy/kubernetes/statefulset.yaml")
	require.NoError(t, err)
	var parsed struct {
		Spec struct{ Template struct{ Spec podSpec } }
	}
	require.NoError(t, yaml.Unmarshal(manifest, &parsed))
	s := &statefulSet{t: t, spec: parsed.Spec.Template.Spec, directory: t.TempDir(), pods: map[int]*pod{}}
	s.publishAddresses()
	// With no name server, a look-up of any other name fails at once.
	s.runShell(`mount --bind "$1/hosts" /etc/hosts; mount -t tmpfs tmpfs /run; ip link set lo up
		ip link add pods type bridge; ip address add 10.0.0.1/24 dev pods; ip link set pods up`, s.directory)
	t.Cleanup(func() {
		for ordinal := range s.pods {
			s.deletePod(ordinal, syscall.SIGKILL)
		}
		if logPaths, _ := filepath.Glob(s.getPath("*.log")); t.Failed() {
			for _, path := range logPaths {
				log, _ := os.ReadFile(path)
				t.Logf("%s:\n%.10000s", filepath.Base(path), log)
			}
		}
	})
	return s
}

func (s *statefulSet) getPath(format string, arguments ...any) string {
	return filepath.Join(s.directory, fmt.Sprintf(format, arguments...))
}

func (s *statefulSet) runShell(script string, arguments ...string) {
	output, err := exec.Command("sh", append([]string{"-ec", script, "sh"}, arguments...)...).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
}

// publishAddresses overwrites the file in place, with a constant size, so that no reader finds it empty.
func (s *statefulSet) publishAddresses() {
	var hosts strings.Builder
	// The newest pod is first, so that a node that used only a name's first address would dial itself.
	for _, ordinal := range slices.Backward(slices.Sorted(maps.Keys(s.pods))) {
		fmt.Fprintf(&hosts, "%s splitkv-%d.%s %s\n", s.pods[ordinal].ipAddress, ordinal, serviceHost, serviceHost)
	}
	file, err := os.OpenFile(s.getPath("hosts"), os.O_WRONLY|os.O_CREATE, 0o600)
	require.NoError(s.t, err)
	defer file.Close()
	_, err = fmt.Fprintf(file, "%-1000s\n", hosts.String())
	require.NoError(s.t, err)
}

// getVolumeDirectory returns the directory of a volume that outlives the pod.
func (s *statefulSet) getVolumeDirectory(ordinal int, name string) string {
	directory := s.getPath("claim-%s-%d", name, ordinal)
	for _, volume := range s.spec.Volumes {
		switch {
		case volume.Name != name:
		case volume.Secret != nil:
			directory = s.getPath("certs")
		case volume.HostPath != nil:
			directory = s.getPath("host-%s-%d", name, ordinal)
		default:
			directory = s.t.TempDir()
		}
	}
	require.NoError(s.t, os.MkdirAll(directory, 0o700))
	return directory
}

// createPods publishes the pods' addresses, and then starts their containers.
func (s *statefulSet) createPods(ordinals ...int) {
	for _, ordinal := range ordinals {
		s.podCount++
		s.pods[ordinal] = &pod{ipAddress: fmt.Sprintf("10.0.0.%d", s.podCount+1)}
		s.runShell(`ip netns add "$1"; ip link add "$1" type veth peer name eth0 netns "$1"; ip link set "$1" master pods up
			ip -n "$1" address add "$1/24" dev eth0; ip -n "$1" link set eth0 up; ip -n "$1" link set lo up`, s.pods[ordinal].ipAddress)
	}
	s.publishAddresses()
	for _, ordinal := range ordinals {
		s.startContainer(ordinal)
	}
}

func (s *statefulSet) startContainer(ordinal int) {
	container, started := s.spec.Containers[0], s.pods[ordinal]
	// The test mounts only /dev/shm, and replaces the paths of the other volumes.
	sharedMemory, replacements := s.t.TempDir(), []string{}
	for _, mount := range container.VolumeMounts {
		if directory := s.getVolumeDirectory(ordinal, mount.Name); mount.MountPath == "/dev/shm" {
			sharedMemory = directory
		} else {
			replacements = append(replacements, mount.MountPath, directory)
		}
	}
	fields := map[string]string{
		"metadata.name": fmt.Sprint("splitkv-", ordinal), "metadata.namespace": namespace, "spec.nodeName": fmt.Sprint("host-", ordinal),
		"metadata.labels['topology.kubernetes.io/zone']": fmt.Sprint("zone-", ordinal%zoneCount),
	}
	started.environment = []string{"PATH=" + os.Getenv("PATH"), "GODEBUG=netdns=go"}
	for _, variable := range container.Env {
		value := fields[variable.ValueFrom.FieldRef.FieldPath] + strings.NewReplacer(replacements...).Replace(variable.Value)
		started.environment = append(started.environment, variable.Name+"="+value)
		replacements = append(replacements, "$("+variable.Name+")", value)
	}
	started.prefix = []string{
		"--net=/run/netns/" + started.ipAddress, "unshare", "--mount", "sh", "-c", `mount --bind "$0" /dev/shm && exec "$@"`, sharedMemory,
		harness.GetBinary(s.t),
	}
	var arguments []string
	for _, argument := range container.Args {
		arguments = append(arguments, strings.NewReplacer(replacements...).Replace(argument))
	}
	log, err := os.OpenFile(s.getPath("splitkv-%d.log", ordinal), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(s.t, err)
	defer log.Close()
	started.process = s.newCommand(ordinal, arguments...)
	started.process.Stderr = log
	require.NoError(s.t, started.process.Start())
}

// newCommand is `kubectl exec` of splitkv.
func (s *statefulSet) newCommand(ordinal int, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), "nsenter", slices.Concat(s.pods[ordinal].prefix, arguments)...)
	command.Env = s.pods[ordinal].environment
	return command
}

// deletePod leaves the pod's address published, and silent, until the next pod is created.
func (s *statefulSet) deletePod(ordinal int, signal syscall.Signal) {
	deleted := s.pods[ordinal]
	delete(s.pods, ordinal)
	if deleted.process != nil {
		_ = deleted.process.Process.Signal(signal) // The process may have exited.
		if err := deleted.process.Wait(); signal == syscall.SIGTERM {
			require.NoError(s.t, err)
		}
	}
	s.runShell(`ip link delete "$1"`, deleted.ipAddress)
}
