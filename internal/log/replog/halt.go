package replog

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// haltFileName is the file in a generation that keeps the node halted across restarts. It holds the cause.
const haltFileName = "halted"

// ErrHalted fails every request of a node whose log may be wrong.
var ErrHalted = rpc.Errorf(rpc.Unavailable, "this metadata node has halted")

const recoveryAdvice = "keep all disks as they are, and run smalti admin recover"

var errMajorityHalted = fmt.Errorf("%w: a majority of the metadata nodes has halted; %s", ErrUnavailable, recoveryAdvice)

// checkHalt returns why no request can succeed, or nil.
func (n *Node) checkHalt() error {
	if n.haltReason == nil && n.isMajorityHalted() {
		return errMajorityHalted
	}
	return n.haltReason
}

func (n *Node) isMajorityHalted() bool {
	return n.comparisons.countPeers(func(peer peerComparison) bool { return peer.isHalted }) > n.config.NodeCount/2
}

// Halt permanently stops the node's votes and answers. It still announces its position, which halts
// the nodes on the other side of a divergence.
func (n *Node) Halt(cause string) {
	if n.haltReason != nil {
		return
	}
	n.setHaltReason(cause)
	path := filepath.Join(n.disk.directory, haltFileName)
	n.startJob(JobBackground, func() error { return vfs.WriteFileAtomic(n.config.FS, path, []byte(cause)) }, func() {})
}

func (n *Node) setHaltReason(cause string) {
	n.haltReason = fmt.Errorf("%w: %s; %s", ErrHalted, cause, recoveryAdvice)
	n.config.Logger.Error("halted", "reason", n.haltReason)
}

func (n *Node) loadHaltReason() error {
	cause, err := vfs.ReadFile(n.config.FS, filepath.Join(n.disk.directory, haltFileName))
	if err == nil {
		n.setHaltReason(string(cause))
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
