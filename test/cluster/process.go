package cluster

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// processGroup starts processes that cannot outlive the test binary. Its
// leader is a shell that kills the group when its standard input closes, which
// also happens if the test binary panics, times out or is killed.
type processGroup struct {
	t        testing.TB
	leaderID int
}

func startProcessGroup(t testing.TB) *processGroup {
	t.Helper()
	// The kernel sends SIGHUP to an orphaned group that has a stopped member.
	leader := exec.Command("/bin/sh", "-c", "trap '' HUP; read line; kill -s KILL 0")
	leader.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, err := leader.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, leader.Start())
	t.Cleanup(func() {
		_ = input.Close()
		_ = leader.Wait() // always reports SIGKILL
	})
	return &processGroup{t: t, leaderID: leader.Process.Pid}
}

// startProcess runs arguments in the group and appends its output to logPath.
func (g *processGroup) startProcess(arguments, environment []string, logPath string) *os.Process {
	g.t.Helper()
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(g.t, err)
	defer log.Close()

	command := exec.Command(arguments[0], arguments[1:]...)
	command.Env = append(os.Environ(), environment...)
	command.Stdout, command.Stderr = log, log
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.leaderID}
	require.NoError(g.t, command.Start())
	go func() { _ = command.Wait() }() // reaps the process; isRunning observes the exit
	return command.Process
}

func isRunning(process *os.Process) bool {
	return process != nil && process.Signal(syscall.Signal(0)) == nil
}
