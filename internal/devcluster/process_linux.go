package devcluster

import "syscall"

// newProcessAttributes makes the kernel end a node when "smalti dev" is killed, so that no orphan keeps its port.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}
