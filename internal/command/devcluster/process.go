package devcluster

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// stopTimeout is how long a tier has for its graceful shutdown. A node is crash-safe, so SIGKILL loses nothing.
const stopTimeout = 3 * time.Second

type process struct {
	node    Node
	logPath string
	command *exec.Cmd
	exited  chan struct{}
}

// startProcesses returns the processes that it has started, also when it fails.
func startProcesses(nodes []Node, logDirectory string) ([]*process, error) {
	var processes []*process
	for _, node := range nodes {
		p, err := startProcess(node, filepath.Join(logDirectory, node.getName()+".log"))
		if err != nil {
			return processes, fmt.Errorf("start %s: %w", node.getName(), err)
		}
		processes = append(processes, p)
	}
	return processes, nil
}

func startProcess(node Node, logPath string) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Stdout, command.Stderr = log, log
	command.Env = getChildEnvironment()
	if err := startCommand(command); err != nil {
		return nil, err
	}
	node.PID = command.Process.Pid
	p := &process{node: node, logPath: logPath, command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // describeExit reports the result.
		close(p.exited)
	}()
	return p, nil
}

// getChildEnvironment omits the variables that point the user's commands at another cluster.
func getChildEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return name == "SMALTI_CONFIG" || name == "SMALTI_CA_FILE"
	})
}

func stopProcesses(processes []*process) {
	signalProcesses := func(signal syscall.Signal) {
		for _, p := range processes {
			_ = p.command.Process.Signal(signal) // It fails if the process has exited.
		}
	}
	signalProcesses(syscall.SIGTERM)
	signalProcesses(syscall.SIGCONT)
	timer := time.AfterFunc(stopTimeout, func() { signalProcesses(syscall.SIGKILL) })
	defer timer.Stop()
	for _, p := range processes {
		<-p.exited
	}
}

// reportExit tells the user if the process exits before ctx is canceled.
func (p *process) reportExit(ctx context.Context) {
	<-p.exited
	if ctx.Err() == nil {
		fmt.Fprintln(os.Stderr, p.describeExit())
	}
}

func (p *process) describeExit() string {
	return fmt.Sprintf("%s (pid %d) has stopped with %s (log: %s)", p.node.getName(), p.node.PID, p.command.ProcessState, p.logPath)
}

func (p *process) readLogTail() string {
	text, err := os.ReadFile(p.logPath)
	if err != nil {
		return err.Error()
	}
	log := strings.TrimSpace(string(text))
	return log[strings.LastIndexByte(log, '\n')+1:]
}
