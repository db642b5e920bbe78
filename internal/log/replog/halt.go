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

// Service describes the application of a log in the errors of a halt.
type Service struct{ Name, RecoveryAdvice string }

var metadataService = Service{Name: "metadata", RecoveryAdvice: "keep all disks as they are, and run smalti admin recover"}

func (n *Node) newMajorityHaltError() error {
	return fmt.Errorf("%w: a majority of the %s nodes has halted; %s", ErrUnavailable, n.config.Service.Name, n.config.Service.RecoveryAdvice)
}

// checkHalt returns why no request can succeed, or nil.
func (n *Node) checkHalt() error {
	if n.haltReason == nil && n.isMajorityHalted() {
		return n.newMajorityHaltError()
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
	n.haltReason = rpc.Errorf(rpc.Unavailable, "this %s node has halted: %s; %s", n.config.Service.Name, cause, n.config.Service.RecoveryAdvice)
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
