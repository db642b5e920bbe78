package devcluster

import (
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// timerSlack is how late the kernel may end a node's sleeps, as in the systemd units. Go's monitor thread
// sleeps for 20 µs at a time, and its wake-ups are a large part of a node's CPU (journal/timer-slack.md).
const timerSlack = time.Millisecond

func startCommand(command *exec.Cmd) error {
	// The kernel ends the node when "smalti dev" is killed, so that no orphan keeps its port.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	// A child inherits the slack of the thread that starts it.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0) // Some sandboxes lack it, which costs only CPU.
	return command.Start()
}
