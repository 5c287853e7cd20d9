// Package daemon assembles one node process from the production implementations
// of everything that the node has injected: the disk, the clock, the network.
//
// A node listens before it belongs to a cluster, because `cluster init` reaches
// it through the same port. Its parts start once it is a member: at once after
// a restart, else when the bootstrap service founds or joins.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/base/buildinfo"
	"github.com/finchline/splitkv/internal/base/env"
	"github.com/finchline/splitkv/internal/base/ids"
	"github.com/finchline/splitkv/internal/cluster/bootstrap"
	"github.com/finchline/splitkv/internal/cluster/directory"
	"github.com/finchline/splitkv/internal/cluster/placement"
	"github.com/finchline/splitkv/internal/cluster/shardrecovery/recoverypb"
	"github.com/finchline/splitkv/internal/flow/rounds"
	"github.com/finchline/splitkv/internal/flow/signals"
	"github.com/finchline/splitkv/internal/frontend/admin"
	"github.com/finchline/splitkv/internal/frontend/monitor"
	"github.com/finchline/splitkv/internal/frontend/server"
	"github.com/finchline/splitkv/internal/node"
	"github.com/finchline/splitkv/internal/platform/diskio"
	"github.com/finchline/splitkv/internal/platform/maxprocs"
	"github.com/finchline/splitkv/internal/platform/objectstore"
	"github.com/finchline/splitkv/internal/protocol/formationpb"
	"github.com/finchline/splitkv/internal/protocol/rpc"
	"github.com/finchline/splitkv/internal/protocol/security"
	"github.com/finchline/splitkv/internal/protocol/transport"
	"github.com/finchline/splitkv/internal/shard/replica"
	"github.com/finchline/splitkv/internal/storage"
	"github.com/finchline/splitkv/internal/storage/raftlog"
)

// shutdownTimeout bounds the wait for clients' requests during a graceful stop.
const shutdownTimeout = 5 * time.Second

// stopTimeout bounds the whole graceful stop, which waits for disk I/O that cannot be canceled.
const stopTimeout = 30 * time.Second

// ErrStopTimeout means that the node still runs, so the caller must end the process. A restart recovers as after a crash.
var ErrStopTimeout = errors.New("the graceful stop has timed out")

// ErrWrongCluster marks a data directory that belongs to another cluster than the configured one.
var ErrWrongCluster = errors.New("refusing to start")

type daemon struct {
	config      Config
	credentials *security.NodeCredentials
	generation  machineGeneration

	cork      *rounds.Cork
	pacer     *rounds.Pacer
	transport *transport.Transport
	node      *node.Node
	server    *server.Server
	admin     *admin.Service
	bootstrap *bootstrap.Service
	members   memberSample
	faults    faultInjector
}

// Run runs a node until ctx ends, then stops it gracefully. config must be
// complete. If the node can no longer trust its disk, Run ends the process.
func Run(ctx context.Context, config Config) error {
	config.configureProcess()
	defer config.LogSink.Flush()
	return runWithStopTimeout(ctx, config, stopTimeout)
}

// runWithStopTimeout returns at most timeout after ctx has ended.
func runWithStopTimeout(ctx context.Context, config Config, timeout time.Duration) error {
	results := make(chan error, 1)
	go func() { results <- runNode(ctx, config) }()
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-results:
		return err
	case <-time.After(timeout):
		return fmt.Errorf("%w after %v; check the disk of %s", ErrStopTimeout, timeout, config.DataDirectory)
	}
}

func runNode(ctx context.Context, config Config) (err error) {
	diskio.GrowFileTable()
	d := &daemon{config: config, generation: readMachineGeneration(config)}
	if config.CertsDirectory != "" {
		if d.credentials, err = security.LoadNodeCredentials(config.CertsDirectory, config.Logger); err != nil {
			return err
		}
		host, _, _ := net.SplitHostPort(config.AdvertiseAddress) // A complete config has a valid address.
		d.credentials.SetAdvertisedHost(host)
	}
	if err := d.checkCluster(ctx); err != nil {
		return err
	}
	runtime := env.NewSystem()
	defer runtime.Close()
	usage := startUsageMonitor(config.Budget)
	defer usage.stop()
	d.cork, d.pacer = rounds.NewCork(runtime), rounds.NewPacer(maxprocs.GetCoreCount())
	d.pacer.Cork = d.cork
	d.transport = transport.New(transport.Options{
		Logger: config.Logger, Credentials: d.credentials, Address: config.AdvertiseAddress, Responses: config.Budget.Responses,
		PaceAllocation: config.Budget.PaceAllocation, Cork: d.cork,
	})
	defer d.transport.Close()

	nodeOptions := d.newNodeOptions(runtime, usage)
	if config.FaultInput != nil {
		nodeOptions = d.faults.wrapNodeOptions(nodeOptions, d.transport)
	}
	if d.node, err = node.Open(nodeOptions); err != nil {
		return err
	}
	return errors.Join(d.serve(ctx), waitForCallback(d.node.Close))
}

// checkCluster refuses a data directory of another cluster before anything is written.
func (d *daemon) checkCluster(ctx context.Context) error {
	clusterID, err := bootstrap.ReadClusterID(d.config.DataDirectory)
	if err != nil || clusterID == "" {
		return err
	}
	if expected := d.config.ClusterID; expected != "" && expected != clusterID {
		err = fmt.Errorf("--cluster-id is %s", expected)
	} else if expected == "" {
		err = bootstrap.CheckJoinAddresses(ctx, bootstrap.Options{
			Dial: d.dial, DataDirectory: d.config.DataDirectory, JoinAddresses: d.config.JoinAddresses,
			Self: &pb.Node{Address: d.config.AdvertiseAddress},
		}, d.config.ListenAddress)
	}
	if err != nil {
		return fmt.Errorf("%w: data directory %s belongs to another cluster, %s: %w",
			ErrWrongCluster, d.config.DataDirectory, clusterID, err)
	}
	return nil
}

func (d *daemon) dial(address string) (*grpc.ClientConn, error) {
	return rpc.Dial(address, d.credentials.ClientTLS())
}

// openRollbackDetector does without the machine's detector if that cannot be used, which is safe.
func (d *daemon) openRollbackDetector(logID uint64) (diskio.RollbackDetector, error) {
	detector, err := diskio.OpenRollbackDetector(logID, d.config.DataDirectory, d.generation.initial)
	if err != nil && !errors.Is(err, diskio.ErrDetectorInUse) {
		d.config.Logger.Warn("cannot open the rollback detector; each restart will be handled like a reboot", "error", err)
		return &diskio.MemoryRollbackDetector{}, nil
	}
	return detector, err
}

func (d *daemon) newNodeOptions(runtime env.Runtime, usage *usageMonitor) node.Options {
	config := d.config
	fs := diskio.NewScheduler(diskio.ReclaimGradually(diskio.WaitForDescriptors(vfs.Default)), config.DiskBytesPerSecond)
	prober := &bootstrap.Prober{Dial: d.dial, OwnAddress: config.AdvertiseAddress}
	return node.Options{
		AwaitsDialBack: true, OpenObjectStore: objectstore.Open,

		FS: fs, SetDiskUrgency: fs.SetUrgency, Directory: config.DataDirectory, Runtime: runtime, Logger: config.Logger,
		Network: d.transport, Cork: d.cork, Pacer: d.pacer, OpenRollbackDetector: d.openRollbackDetector, JoinAddresses: config.JoinAddresses,
		ProbeJoinAddress: func(address string) (*pb.Node, bool) {
			clusterID, _ := d.node.Identity()
			return prober.Probe(clusterID, address)
		},
		Address: config.AdvertiseAddress, Machine: config.Machine, Zone: config.Zone,
		ProbeReads: func(request diskio.ReadProbeRequest) diskio.ReadProbeResult {
			return fs.ProbeReads(bootstrap.GetRecordPath(config.DataDirectory), request)
		},
		GetResourceSignals: func() signals.Resources {
			resources := usage.getCPUSignals()
			fs.SetRunQueueDelay(resources.RunQueueDelay)
			resources.DiskUtilization, resources.DiskWait, resources.DiskBytesPerSecond = fs.GetUtilization(), fs.GetWait(), fs.GetBandwidth()
			resources.DiskLogShare = fs.GetLogShare()
			return resources
		},
		Budget:    config.Budget,
		OnFailure: d.exit, IsMachineRestored: d.generation.hasChanged,
		Storage: storage.Options{
			BlockCacheBytes: config.Budget.BlockCacheBytes, RowCacheBytes: config.Budget.RowCacheBytes,
			TableIndexBytes: config.Budget.TableIndexBytes, MemoryBytes: config.Budget.MemoryTableBytes,
			MaxOpenFileCount: config.Budget.GetTableFileLimit(), IsPageCacheCold: fs.IsPageCacheCold,
			IsDiskContended: fs.IsWriteLimited,
		},
		Log: raftlog.Options{CacheBytes: config.Budget.LogCacheBytes},
		Config: replica.Config{
			// Flushing the oldest rows first gives each shard memory in proportion to its write rate.
			LogFlushBytes:          config.Budget.MemoryTableBytes / 3,
			SplitBufferDiskBytes:   config.SplitBufferDiskBytes,
			AutoSplitBytes:         config.AutoSplitBytes,
			SpreadsAllReads:        config.SpreadsAllReads,
			SnapshotBytesPerSecond: config.SnapshotBytesPerSecond,
			ScrubInterval:          config.ScrubInterval,
		},
		FanInConfig:     config.FanInConfig,
		DirectoryConfig: directory.Config{DeadNodeTimeout: config.DeadNodeTimeout, Merge: placement.MergePolicy{Delay: config.MergeDelay}},
	}
}

// exit ends the process without a graceful stop, which would write to a disk that has failed.
func (d *daemon) exit(err error) {
	if errors.Is(err, node.ErrMachineRestored) {
		d.config.priorityLogger.Warn("node restarts as after a reboot", "cause", err)
		err = errors.Join(err, restartProcess())
	}
	d.config.priorityLogger.Error("node failed and exits", "error", err)
	os.Exit(1)
}

// serve runs everything that depends on the open node.
func (d *daemon) serve(ctx context.Context) error {
	config := d.config
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	var httpListener net.Listener
	var httpAddress string
	if config.HTTPListenAddress != "" {
		if httpListener, err = net.Listen("tcp", config.HTTPListenAddress); err != nil {
			return err
		}
		defer httpListener.Close()
		httpAddress = httpListener.Addr().String()
	}
	self := &pb.Node{
		Address: config.AdvertiseAddress, Machine: config.Machine, Zone: config.Zone,
		MaxClusterVersion: uint32(ids.MaxClusterVersion), RestoresConflictValues: true,
	}
	d.server = server.New(server.Options{
		OpenWatch: d.node.OpenWatch, NewWatchStream: d.node.NewWatchStream, Cork: d.cork, Pacer: d.pacer,
		Logger: config.Logger, Credentials: d.credentials, Peers: d.transport, GetIdentity: d.getIdentity,
		SampleMemberAddresses: d.sampleMemberAddresses, Budget: config.Budget, AuditLogger: config.priorityLogger,
		RecordCall: func(caller string, request any, err error) { d.admin.RecordCall(caller, request, err) },
	})
	go maxprocs.FollowLoad(ctx) // The node and the server have read GOMAXPROCS.
	d.admin = admin.New(admin.Options{
		Self: self, HTTPAddress: httpAddress, Dial: d.dial, Logger: config.priorityLogger,
		InitCluster: func(ctx context.Context, request *pb.InitClusterRequest) (*pb.InitClusterResponse, error) {
			return d.bootstrap.Init(ctx, request)
		},
	})
	wasMember := d.GetID() != 0
	d.bootstrap, err = bootstrap.Open(bootstrap.Options{
		Member: d, Dial: d.dial, Logger: config.Logger, DataDirectory: config.DataDirectory,
		Self: self, JoinAddresses: config.JoinAddresses, ClusterID: config.ClusterID,
		MaxOpenFiles: config.Budget.Limits.OpenFileCount,
	})
	if err != nil {
		return err
	}
	pb.RegisterAdminServer(d.server, d.admin)
	recoverypb.RegisterRecoveryServer(d.server, d.admin)
	formationpb.RegisterFormationServer(d.server, d.bootstrap)

	if httpListener != nil {
		stopMonitor := monitor.Start(httpListener, monitor.Options{
			Logger: config.Logger, Credentials: d.credentials, Budget: config.Budget, LogSink: config.LogSink,
			GetNode: d.admin.GetStartedNode, Server: d.server, Transport: d.transport, Admin: d.admin,
			CheckCaughtUp: admin.NewCatchUpCheck(d.admin).Run,
		})
		defer stopMonitor()
	}
	failures := make(chan error, 1)
	go func() { failures <- d.server.Serve(listener) }()
	defer d.stop()
	if config.FaultInput != nil {
		go d.injectFaults()
	}
	config.Logger.Info("listening", "address", listener.Addr().String(), "http", httpAddress,
		"tls", d.credentials != nil, "version", buildinfo.GetVersion())
	if wasMember {
		if err = d.start(); err == nil {
			go d.bootstrap.FollowJoinAddresses(ctx, d.node.Directory())
		}
	} else {
		config.Logger.Info("waiting for cluster init, or to join", "join", config.JoinAddresses)
		err = d.bootstrap.JoinCluster(ctx)
	}
	if err != nil {
		return err
	}
	go d.bootstrap.CheckAddress(ctx, d.listMembers, d.node.SetDialBackFailure)
	select {
	case <-ctx.Done():
		return nil
	case err := <-failures:
		return fmt.Errorf("serve %s: %w", config.ListenAddress, err)
	}
}

// listMembers returns nil until the node has started, which can follow the return of JoinCluster.
func (d *daemon) listMembers() []*pb.Node {
	if started, err := d.admin.GetStartedNode(); err == nil {
		return started.ListDialBackMembers()
	}
	return nil
}

// start starts the parts that need the node's identity.
func (d *daemon) start() error {
	if err := waitForCallback(d.node.PrepareStores); err != nil {
		return err
	}
	if err := d.node.Start(); err != nil {
		return err
	}
	clusterID, nodeID := d.node.Identity()
	d.transport.Start(clusterID, nodeID, d.node, d.node.Directory())
	d.server.Start(d.node)
	d.admin.Start(d.node)
	d.config.Logger.Info("node started", "cluster", clusterID, "node", nodeID)
	return nil
}

// stop hands over leaderships while clients are still served, so that their
// last requests are forwarded and none fails, and only then ends their connections.
func (d *daemon) stop() {
	d.config.Logger.Info("stopping")
	d.bootstrap.Close()
	if started, err := d.admin.GetStartedNode(); err == nil {
		drained := make(chan struct{})
		started.Drain(func() { close(drained) })
		<-drained
	}
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	d.server.Shutdown(ctx)
}

func waitForCallback(start func(done func(error))) error {
	errs := make(chan error, 1)
	start(func(err error) { errs <- err })
	return <-errs
}
