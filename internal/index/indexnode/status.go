package indexnode

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// GetStatus describes the node. It does no I/O.
func (n *Node) GetStatus() *indexrpc.NodeStatus {
	status := &indexrpc.NodeStatus{
		ClusterId:             n.config.formatIndexID(),
		NodeIndex:             uint32(n.config.NodeIndex),
		FetchedCommandCount:   n.fetchedCommandCount.Load(),
		CopiedCheckpointCount: n.copiedCheckpointCount.Load(),
		DeletedFileCount:      n.deletedFileCount.Load(),
		SecretKeyFingerprint:  n.config.SecretKey.computeFingerprint(),
		Version:               version.Get(),
		Zone:                  n.config.Zone,
	}
	r := n.replica.Load()
	if r == nil {
		if n.isCopying.Load() {
			status.Phase = indexrpc.NodeStatus_COPYING
		}
		if err := n.diskProblem.Load(); err != nil {
			status.Problem = (*err).Error()
		}
		return status
	}
	logStatus := r.log.Status()
	status.Incarnation = new(r.log.GetIncarnation())
	switch {
	case !logStatus.Voting || !logStatus.Intact:
		status.Phase = indexrpc.NodeStatus_JOINING
	case logStatus.Downloading || r.progress.isLagging(time.Now()):
		status.Phase = indexrpc.NodeStatus_LAGGING
	case !r.hasMajority() || !r.isConfirmed():
		status.Phase = indexrpc.NodeStatus_ISOLATED
	default:
		status.Phase = indexrpc.NodeStatus_SERVING
	}
	status.IsIntact, status.Problem, status.DigestSamples = logStatus.Intact, logStatus.Problem, r.digests.listSamples()
	_, status.AppliedSequence = r.progress.getSequences()
	status.FirstJournalSequence, _ = r.journal.GetRange()
	for _, member := range logStatus.Members {
		if !member.Reachable && member.Index != n.config.NodeIndex {
			status.SilentPeers = append(status.SilentPeers, uint32(member.Index))
		}
	}
	r.archiveStatus.fillStatus(status)
	status.GarbageLagMs = r.garbageLagMs.Load()
	return status
}

func (n *Node) serveStatus(ctx context.Context, request *indexrpc.StatusRequest) (*indexrpc.NodeStatus, error) {
	status := n.GetStatus()
	if request.ReadinessTimeoutMs > 0 {
		ctx, cancel := context.WithTimeout(ctx, time.Duration(request.ReadinessTimeoutMs)*time.Millisecond)
		defer cancel()
		status.AuditProblem = n.config.Audit.DescribeProblem()
		err := n.CheckReady(ctx)
		if r := n.replica.Load(); err == nil && r != nil {
			err = r.fillStoredStatus(status)
		}
		if err != nil {
			status.NotReady = err.Error()
		}
	}
	return status, nil
}

// fillStoredStatus sets the fields that need a read of the store.
func (r *replica) fillStoredStatus(status *indexrpc.NodeStatus) error {
	state, err := r.readState()
	if err != nil {
		return err
	}
	if watermarks := r.watermarks.Load(); watermarks != nil {
		status.GarbageWatermarks = *watermarks
	}
	status.IsLoading = state.IsLoading
	status.UndecryptableAccessKeys, err = pebblestore.Read(r.store, r.node.config.SecretKey.listUndecryptableKeys)
	return err
}

// CheckReady returns nil if the node votes, reaches a majority, has caught up with it, and its log is confirmed.
func (n *Node) CheckReady(ctx context.Context) error {
	r := n.replica.Load()
	if r == nil {
		return *cmp.Or(n.diskProblem.Load(), &errNotRunning)
	}
	if r.log.IsHalted() {
		return rpc.Errorf(rpc.Unavailable, "the node has halted, because a peer, a gateway, a volume server or the archive has seen commands that its log lacks; %s", haltAdvice)
	}
	if status := r.log.Status(); status.Problem == replog.ProblemNoRecoverySource {
		return rpc.Errorf(rpc.Unavailable, "this index node's disk is empty, corrupt or outdated, and it reaches no majority to recover from; "+
			"start the other nodes or, if no majority of their disks is intact, %s", restoreAdvice)
	} else if status.Problem != "" || !status.Voting {
		return rpc.Errorf(rpc.Unavailable, "%s", cmp.Or(status.Problem, `the node does not vote yet: it recovers from a majority of its peers, or lacks "smalti bootstrap" in a new index`))
	}
	if err := n.clockProblem.Load(); err != nil {
		return *err
	}
	return r.waitForWrites(ctx, nil)
}

// listAddresses returns the current address of each node.
func (n *Node) listAddresses() []string {
	addresses := slices.Clone(n.config.Addresses)
	if log := n.lastLog.Load(); log != nil {
		for _, member := range log.Status().Members {
			addresses[member.Index] = member.Address
		}
	}
	return addresses
}

type peer struct {
	client *rpc.Client
	status *indexrpc.NodeStatus
}

// removeForeignPeers keeps the peers with the incarnation of replog.SelectIncarnation, and those of release 0.4.0.
func (n *Node) removeForeignPeers(peers []peer) []peer {
	var own uint64
	if log := n.lastLog.Load(); log != nil {
		own = log.GetIncarnation()
	} else {
		own = replog.ReadIncarnation(n.config.newLogConfig(nil))
	}
	announced := make([]*uint64, len(peers))
	for index, p := range peers {
		announced[index] = p.status.Incarnation
	}
	selected := replog.SelectIncarnation(own, announced, len(n.config.Addresses))
	return slices.DeleteFunc(peers, func(p peer) bool { return p.status.Incarnation != nil && *p.status.Incarnation != selected })
}

// listPeers returns the other nodes of this node's bootstrap that answer and are intact, the most advanced first.
func (n *Node) listPeers(ctx context.Context) []peer {
	addresses := n.listAddresses()
	ctx, cancel := context.WithTimeout(ctx, timeouts.Request)
	defer cancel()
	peers := make([]peer, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		if index == n.config.NodeIndex {
			continue
		}
		calls.Go(func() {
			client := n.config.Peers.BulkClient(address)
			status, err := indexrpc.GetStatus.Call(ctx, client, &indexrpc.StatusRequest{})
			if err == nil && status.ClusterId == n.config.formatIndexID() && status.IsIntact {
				peers[index] = peer{client, status}
			}
		})
	}
	calls.Wait()
	peers = slices.DeleteFunc(peers, func(p peer) bool { return p.status == nil })
	peers = n.removeForeignPeers(peers)
	slices.SortStableFunc(peers, func(a, b peer) int { return cmp.Compare(b.status.AppliedSequence, a.status.AppliedSequence) })
	return peers
}
