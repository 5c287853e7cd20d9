package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/finchline/splitkv/internal/flow/budget"
	"github.com/finchline/splitkv/internal/node/fanin"
)

// Config holds the settings of one node process. A zero size or duration selects the default.
type Config struct {
	DataDirectory string
	ListenAddress string
	// AdvertiseAddress defaults to ListenAddress, with the host name in place of a wildcard.
	AdvertiseAddress string
	// HTTPListenAddress serves the dashboard, metrics and health checks; empty turns them off.
	HTTPListenAddress string
	JoinAddresses     []string
	// ClusterID, if set, is the only cluster to which the node may belong.
	ClusterID string
	// CertsDirectory turns on mutual TLS. Without it, only Insecure permits listening beyond loopback.
	CertsDirectory string
	Insecure       bool
	// Machine defaults to the host name.
	Machine, Zone string

	// MemoryLimitBytes defaults to the limit of the cgroup, or the memory of the machine.
	MemoryLimitBytes       int64
	CacheBytes             int64
	TableIndexBytes        int64
	DiskBytesPerSecond     int64
	SplitBufferDiskBytes   int64
	AutoSplitBytes         int64
	SpreadsAllReads        bool
	SnapshotBytesPerSecond int64
	MergeDelay             time.Duration
	DeadNodeTimeout        time.Duration
	ScrubInterval          time.Duration

	// VMClockPath is vmclock.DevicePath, or a test's file in the same format.
	VMClockPath string
	// SeedDirectory holds table files that a founder's user shard starts with.
	SeedDirectory string
	FanInConfig   fanin.Config
	// FaultInput, if set, supplies lines of two booleans: whether to drop
	// inbound and outbound peer messages.
	FaultInput io.Reader
	Logging

	// Complete sets Budget.
	Budget *budget.Budget
}

// Complete checks the configuration and fills in the defaults that depend on the host.
func (c *Config) Complete() error {
	if c.DataDirectory == "" {
		return errors.New("--data-dir is empty")
	}
	if c.MergeDelay < 0 {
		return fmt.Errorf("--merge-delay is %v; it must be positive", c.MergeDelay)
	}
	if c.DeadNodeTimeout < 0 {
		return fmt.Errorf("--dead-node-timeout is %v; it must be positive", c.DeadNodeTimeout)
	}
	if c.ScrubInterval < 0 {
		return fmt.Errorf("--scrub-interval is %v; it must be positive", c.ScrubInterval)
	}
	if c.Insecure && c.CertsDirectory != "" {
		return errors.New("--insecure and --certs-dir exclude each other")
	}
	listen, err := c.resolveListenAddress("--listen", c.ListenAddress)
	if err != nil {
		return err
	}
	if listen.Port == 0 {
		return errors.New("--listen needs a fixed port, because other nodes remember it")
	}
	if c.HTTPListenAddress != "" {
		if _, err := c.resolveListenAddress("--http-listen", c.HTTPListenAddress); err != nil {
			return err
		}
	}
	hostName, err := os.Hostname()
	if err != nil {
		return err
	}
	if c.Machine == "" {
		c.Machine = hostName
	}
	if c.AdvertiseAddress == "" {
		c.AdvertiseAddress = c.ListenAddress
		if listen.IP == nil || listen.IP.IsUnspecified() {
			c.AdvertiseAddress = net.JoinHostPort(hostName, strconv.Itoa(listen.Port))
		}
	}
	if host, port, err := net.SplitHostPort(c.AdvertiseAddress); err != nil || host == "" ||
		port == "" || net.ParseIP(host).IsUnspecified() {
		return fmt.Errorf("--advertise is %q; expected the host:port at which other nodes reach this one", c.AdvertiseAddress)
	}
	return c.divideResources(budget.ReadProcessLimits())
}

func (c *Config) divideResources(limits budget.Limits) error {
	if c.MemoryLimitBytes > limits.MemoryBytes {
		return fmt.Errorf("--memory-limit is %s, but the cgroup or the machine has %s",
			humanize.IBytes(uint64(c.MemoryLimitBytes)), humanize.IBytes(uint64(limits.MemoryBytes)))
	}
	limits.MemoryBytes = cmp.Or(c.MemoryLimitBytes, limits.MemoryBytes)
	limits.CacheBytes, limits.TableIndexBytes = c.CacheBytes, c.TableIndexBytes
	c.Budget = budget.New(limits)
	return c.Budget.Validate()
}

func (c *Config) resolveListenAddress(flagName, address string) (*net.TCPAddr, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	if !resolved.IP.IsLoopback() && c.CertsDirectory == "" && !c.Insecure {
		return nil, fmt.Errorf("%s %s is reachable beyond loopback, where anyone could read, write and administer; "+
			"set --certs-dir for TLS, or pass --insecure", flagName, address)
	}
	return resolved, nil
}
