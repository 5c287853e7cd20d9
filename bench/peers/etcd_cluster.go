package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"go.etcd.io/etcd/api/v3/etcdserverpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/protocol/adminclient"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

const electionTimeout = 30 * time.Second

// The best of the settings tried for conditional writes. History is not
// compacted during a trial, which spares etcd that work.
var (
	etcdArguments = []string{
		"--snapshot-count=100000", "--backend-batch-interval=25ms", "--quota-backend-bytes=8589934592",
		"--log-level=error",
	}
	etcdEnvironment = []string{"GOGC=1000"}
)

// etcdLauncher starts etcd members on the cores that splitkv's nodes get.
type etcdLauncher struct {
	binary      string
	memberCores [][]int
}

// newEtcdLauncher also pins this process to the remaining cores.
func newEtcdLauncher(binary string, coresPerMember int) (*etcdLauncher, error) {
	cores := localcluster.ListAllowedCores()
	if len(cores) <= memberCount*coresPerMember {
		return nil, fmt.Errorf("%d servers of %d cores leave none of the %d cores for the driver",
			memberCount, coresPerMember, len(cores))
	}
	launcher := &etcdLauncher{binary: binary}
	for range memberCount {
		launcher.memberCores, cores = append(launcher.memberCores, cores[:coresPerMember]), cores[coresPerMember:]
	}
	return launcher, bench.PinProcess(cores)
}

// runTrial runs the benchmark on a new cluster, with every client at its leader.
func (l *etcdLauncher) runTrial(ctx context.Context, options bench.Options) (*bench.Result, error) {
	directory, err := os.MkdirTemp(filepath.Dir(l.binary), "trial-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	var clientAddresses, peerAddresses [memberCount]string
	var peers []string
	for index := range memberCount {
		for _, address := range []*string{&clientAddresses[index], &peerAddresses[index]} {
			if *address, err = localcluster.FindFreeAddress(); err != nil {
				return nil, err
			}
		}
		peers = append(peers, fmt.Sprintf("member%d=http://%s", index, peerAddresses[index]))
	}
	var processIDs []int
	for index := range memberCount {
		name := fmt.Sprintf("member%d", index)
		clientURL := "http://" + clientAddresses[index]
		peerURL := "http://" + peerAddresses[index]
		member := l.newMemberCommand(index, "--name", name, "--data-dir", filepath.Join(directory, name),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL,
			"--initial-cluster", strings.Join(peers, ","))
		if err := member.Start(); err != nil {
			return nil, err
		}
		defer func() { _, _ = member.Process.Kill(), member.Wait() }() // the exit status is the kill
		processIDs = append(processIDs, member.Process.Pid)
	}
	leader, err := waitForLeader(ctx, clientAddresses[:])
	if err != nil {
		return nil, fmt.Errorf("wait for a leader: %w", err)
	}
	connect := func(context.Context, int) (bench.Connection, error) {
		channel, err := rpc.Dial(leader, nil)
		return newEtcdConnection(channel), err
	}
	return bench.RunOnTarget(ctx, options, bench.Target{
		ConnectLoad: connect, ConnectBulk: connect,
		SampleNodes: func(context.Context) []*pb.GetNodeResponse { return sampleProcesses(processIDs) },
	})
}

func (l *etcdLauncher) newMemberCommand(index int, arguments ...string) *exec.Cmd {
	var cores []string
	for _, core := range l.memberCores[index] {
		cores = append(cores, strconv.Itoa(core))
	}
	command := exec.Command("taskset", "--cpu-list", strings.Join(cores, ","), l.binary)
	command.Args = append(append(command.Args, etcdArguments...), arguments...)
	command.Env = append(os.Environ(), etcdEnvironment...)
	command.Stderr = os.Stderr
	// The deferred kill handles Ctrl-C.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command
}

func waitForLeader(ctx context.Context, addresses []string) (leader string, err error) {
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	attempt := 0
	err = adminclient.Poll(ctx, func() (bool, error) {
		leader = addresses[attempt%len(addresses)]
		attempt++
		channel, err := rpc.Dial(leader, nil)
		if err != nil {
			return false, err
		}
		defer channel.Close()
		status, err := etcdserverpb.NewMaintenanceClient(channel).Status(ctx, &etcdserverpb.StatusRequest{})
		return err == nil && status.Leader == status.Header.MemberId, err
	})
	return leader, err
}

func sampleProcesses(processIDs []int) []*pb.GetNodeResponse {
	samples := make([]*pb.GetNodeResponse, len(processIDs))
	for index, id := range processIDs {
		process, err := procfs.NewProc(id)
		if err != nil {
			continue
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		if statErr == nil && statusErr == nil {
			samples[index] = &pb.GetNodeResponse{
				ProcessId: int64(id), CpuSeconds: stat.CPUTime(), RssBytes: status.VmRSS, PeakRssBytes: status.VmHWM,
			}
		}
	}
	return samples
}
