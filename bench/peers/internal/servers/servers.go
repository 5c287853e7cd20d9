// Package servers runs the three server processes of a trial, each on its own cores.
package servers

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	pb "github.com/finchline/splitkv/api/splitkv/v1"
	"github.com/finchline/splitkv/internal/tools/bench"
	"github.com/finchline/splitkv/internal/tools/localcluster"
)

const (
	// Count is the number of servers in a Group.
	Count        = 3
	startTimeout = 30 * time.Second
	logTailBytes = 1000
)

// DivideCores returns the cores of each server, and pins this process to the rest.
func DivideCores(coresPerServer int) (serverCores [][]int, err error) {
	cores := localcluster.ListAllowedCores()
	if len(cores) <= Count*coresPerServer {
		return nil, fmt.Errorf("%d servers of %d cores leave none of the %d cores for the driver", Count, coresPerServer, len(cores))
	}
	for range Count {
		serverCores, cores = append(serverCores, cores[:coresPerServer]), cores[coresPerServer:]
	}
	return serverCores, bench.PinProcess(cores)
}

// Group owns the processes and the files of one trial.
type Group struct {
	// Directory is the servers' working directory.
	Directory string
	// Each server has two free loopback addresses.
	ClientAddresses, PeerAddresses []string

	cores     [][]int
	processes []*exec.Cmd
}

// NewGroup takes the result of DivideCores. The caller must call Destroy.
func NewGroup(cores [][]int) (g *Group, err error) {
	addresses := make([]string, 2*Count)
	for index := range addresses {
		if addresses[index], err = localcluster.FindFreeAddress(); err != nil {
			return nil, err
		}
	}
	g = &Group{ClientAddresses: addresses[:Count], PeerAddresses: addresses[Count:], cores: cores}
	g.Directory, err = os.MkdirTemp("", "splitkv-peers-")
	return g, err
}

// GetDataDirectory returns the directory that Start creates for a server.
func (g *Group) GetDataDirectory(index int) string {
	return filepath.Join(g.Directory, fmt.Sprint("server", index))
}

// Start runs a program with its arguments as the server at index.
func (g *Group) Start(index int, commandLine ...string) error {
	log, err := os.Create(g.GetDataDirectory(index) + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	if err := os.Mkdir(g.GetDataDirectory(index), 0o700); err != nil {
		return err
	}
	var cores []string
	for _, core := range g.cores[index] {
		cores = append(cores, strconv.Itoa(core))
	}
	process := exec.Command("taskset", append([]string{"--cpu-list", strings.Join(cores, ",")}, commandLine...)...)
	process.Dir, process.Stdout, process.Stderr = g.Directory, log, log
	// Destroy handles Ctrl-C.
	process.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		return err
	}
	g.processes = append(g.processes, process)
	return nil
}

// SampleProcesses returns each server's use of CPU and memory, or nil for one that has exited.
func (g *Group) SampleProcesses() []*pb.GetNodeResponse {
	samples := make([]*pb.GetNodeResponse, len(g.processes))
	for index, command := range g.processes {
		process, err := procfs.NewProc(command.Process.Pid)
		if err != nil {
			continue
		}
		stat, statErr := process.Stat()
		status, statusErr := process.NewStatus()
		if statErr == nil && statusErr == nil && stat.State != "Z" {
			samples[index] = &pb.GetNodeResponse{
				ProcessId: int64(process.PID), CpuSeconds: stat.CPUTime(), RssBytes: status.VmRSS, PeakRssBytes: status.VmHWM,
			}
		}
	}
	return samples
}

// GetCPUSeconds returns the CPU time of all servers.
func (g *Group) GetCPUSeconds() (seconds float64) {
	for _, sample := range g.SampleProcesses() {
		seconds += sample.GetCpuSeconds()
	}
	return seconds
}

// CheckRunning fails if a server has exited, which the other two would hide.
func (g *Group) CheckRunning() error {
	for index, sample := range g.SampleProcesses() {
		if sample == nil {
			log, _ := os.ReadFile(g.GetDataDirectory(index) + ".log") // only for the message
			return fmt.Errorf("server %d has exited: %s", index, log[max(len(log)-logTailBytes, 0):])
		}
	}
	return nil
}

// Destroy kills the servers and deletes their files.
func (g *Group) Destroy() {
	for _, process := range g.processes {
		_, _ = process.Process.Kill(), process.Wait() // the exit status is the kill
	}
	os.RemoveAll(g.Directory)
}

// WaitUntil repeats check until it succeeds, or the servers have had their time to start.
func WaitUntil(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for ; ; time.Sleep(50 * time.Millisecond) {
		if err := check(); err == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
}
