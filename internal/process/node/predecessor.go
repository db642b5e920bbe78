package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net"
	"runtime"
)

// A shutdown can take minutes, and the process keeps its port and its disks meanwhile. It listens on
// an abstract Unix socket for that time, so that a successor that is started early waits instead of failing.
// Like the port, the name belongs to the network namespace, and the kernel frees it when the process exits.
const hasAbstractSockets = runtime.GOOS == "linux"

// getShutdownSocketName hashes the addresses, because a name has at most 107 bytes.
func (c *Config) getShutdownSocketName() string {
	return fmt.Sprintf("@smalti-shutdown-%x", sha256.Sum256([]byte(c.Address+" "+c.Listen)))
}

// announceShutdown makes successors wait until releaseSuccessors.
func (n *Node) announceShutdown() {
	if hasAbstractSockets && n.Listen == nil {
		n.shutdownSocket, _ = net.Listen("unix", n.Config.getShutdownSocketName()) // Without it, an early successor fails.
	}
}

func (n *Node) releaseSuccessors() {
	if n.shutdownSocket != nil {
		_ = n.shutdownSocket.Close()
	}
}

// waitForPredecessor returns when no process at the node's address is shutting down, or ctx ends.
func (n *Node) waitForPredecessor(ctx context.Context) {
	if n.Listen != nil {
		return
	}
	conn, err := net.Dial("unix", n.Config.getShutdownSocketName())
	if err != nil {
		return
	}
	defer conn.Close()
	n.Logger.Info("waiting for the previous process at this address to finish its shutdown")
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_, _ = io.Copy(io.Discard, conn) // Closing a listener resets the connections in its backlog.
}
