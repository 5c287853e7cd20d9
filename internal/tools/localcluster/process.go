package localcluster

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
)

// exitLogLines is how many of a process's last log lines explain its exit.
const exitLogLines = 5

// process is one run of a node. A nil *process has exited.
type process struct {
	command          *exec.Cmd
	logPath          string
	cores            []int
	onLogLine        func(string)
	onUnexpectedExit func(error)

	faultInput     io.Writer
	isExitExpected atomic.Bool
	exited         chan struct{}
	lastLines      []string // readable once exited is closed
}

func (p *process) start() error {
	logFile, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	p.exited = make(chan struct{})
	started := make(chan error)
	go func() {
		defer logFile.Close()
		// The child inherits this thread's affinity, and is killed when this
		// thread ends. The thread is never unlocked, so it ends with the goroutine.
		runtime.LockOSThread()
		log, err := p.spawn()
		started <- err
		if err != nil {
			return
		}
		p.copyLog(logFile, log)
		_ = p.command.Wait() // ProcessState holds the outcome.
		close(p.exited)
		if p.onUnexpectedExit != nil && !p.isExitExpected.Load() {
			p.onUnexpectedExit(p.describeExit())
		}
	}()
	return <-started
}

func (p *process) spawn() (log io.Reader, err error) {
	if len(p.cores) > 0 {
		if err := pinThread(p.cores); err != nil {
			return nil, err
		}
	}
	p.command.SysProcAttr = newProcessAttributes()
	if p.faultInput, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	if log, err = p.command.StderrPipe(); err != nil {
		return nil, err
	}
	return log, p.command.Start()
}

// copyLog reads until the process exits, even if the log file is unwritable,
// because a full pipe would make the node drop the lines that explain its exit.
func (p *process) copyLog(logFile io.Writer, log io.Reader) {
	reader := bufio.NewReader(log)
	for {
		line, err := reader.ReadString('\n')
		if err != nil {
			return
		}
		fmt.Fprint(logFile, line)
		line = strings.TrimSuffix(line, "\n")
		p.lastLines = append(p.lastLines[max(0, len(p.lastLines)-exitLogLines+1):], line)
		if p.onLogLine != nil {
			p.onLogLine(line)
		}
	}
}

func (p *process) getID() int { return p.command.Process.Pid }

func (p *process) hasExited() bool {
	if p == nil {
		return true
	}
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

func (p *process) describeExit() error {
	return fmt.Errorf("process ended with %v; %s ends with:\n%s",
		p.command.ProcessState, p.logPath, strings.Join(p.lastLines, "\n"))
}

func (p *process) terminate(signal syscall.Signal) error {
	p.isExitExpected.Store(true)
	return p.signal(signal)
}

func (p *process) signal(signal syscall.Signal) error {
	if p.hasExited() {
		return nil
	}
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

// setBlocked writes one line of the protocol of `node start --fault-injection`.
func (p *process) setBlocked(inbound, outbound bool) error {
	if p.hasExited() {
		return nil
	}
	_, err := fmt.Fprintln(p.faultInput, inbound, outbound)
	return err
}

// BlockInbound drops the messages that the node receives from other nodes, until Heal or a restart.
func (c *Cluster) BlockInbound(index int) error {
	return c.getMember(index).process.setBlocked(true, false)
}
