package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/bench/peers/internal/servers"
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
	cores, err := servers.DivideCores(coresPerMember)
	return &etcdLauncher{binary, cores}, err
}

// runTrial runs the benchmark on a new cluster, with every writer at its leader.
func (l *etcdLauncher) runTrial(ctx context.Context, options bench.Options) (*bench.Result, error) {
	group, err := servers.NewGroup(l.memberCores)
	if err != nil {
		return nil, err
	}
	defer group.Destroy()
	var peers []string
	for index, address := range group.PeerAddresses {
		peers = append(peers, fmt.Sprintf("member%d=http://%s", index, address))
	}
	for index := range servers.Count {
		clientURL, peerURL := "http://"+group.ClientAddresses[index], "http://"+group.PeerAddresses[index]
		if err := group.Start(index, slices.Concat([]string{"env"}, etcdEnvironment, []string{
			l.binary, "--name", fmt.Sprint("member", index), "--data-dir", group.GetDataDirectory(index),
			"--listen-client-urls", clientURL, "--advertise-client-urls", clientURL,
			"--listen-peer-urls", peerURL, "--initial-advertise-peer-urls", peerURL, "--initial-cluster", strings.Join(peers, ","),
		}, etcdArguments)...); err != nil {
			return nil, err
		}
	}
	leader, err := waitForLeader(ctx, group.ClientAddresses)
	if err != nil {
		return nil, fmt.Errorf("wait for a leader: %w", errors.Join(err, group.CheckRunning()))
	}
	connect := func(context.Context, int) (bench.Connection, error) {
		channel, err := rpc.Dial(leader, nil)
		return newEtcdConnection(channel), err
	}
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return bench.RunOnTarget(ctx, options, bench.Target{
		ConnectLoad: connect, ConnectBulk: connect,
		WatcherCommand: []string{executable, "--watch-etcd", strings.Join(group.ClientAddresses, ",")},
		DriverCores:    localcluster.ListAllowedCores()[servers.Count*options.Local.CoresPerNode:],
		SampleNodes:    func(context.Context) []*pb.GetNodeResponse { return group.SampleProcesses() },
	})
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
