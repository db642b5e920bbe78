package node

import (
	"golang.org/x/sys/unix"

	"github.com/mosaic-lens/smalti/internal/base/descriptors"
)

// descriptorTableSize takes 128 KiB of the kernel's memory.
const descriptorTableSize = 16 << 10

// growDescriptorTable makes room for descriptorTableSize descriptors, or as many as the process may open. Linux
// otherwise doubles the table on demand, and each time blocks accept and open for an RCU grace period of about 35 ms.
func growDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	// A failure costs only those delays.
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, descriptorTableSize))-1); err == nil {
		_ = unix.Close(descriptor)
	}
}

// fitMaxConnections returns Config.MaxConnections, lowered so that every connection has the descriptors for a streamed upload.
func (n *Node) fitMaxConnections() int {
	transferCount := descriptors.GetBudget().TransferCount
	if transferCount >= n.Config.MaxConnections {
		return n.Config.MaxConnections
	}
	n.Logger.Warn("lowered --max-connections to a quarter of RLIMIT_NOFILE; raise that with ulimit -n or LimitNOFILE", "max_connections", transferCount)
	return transferCount
}
