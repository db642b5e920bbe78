package metaserver

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// Below cluster version 5, a node refuses an import volume if release 0.4.0 has corrupted the collection's name in its memory.
// Another node, or a replay, creates it. Their logs stay equal, but their counters of volume ids differ from then on.

// The interval doubles up to its maximum, since each comparison adds a line to the audit log of every node.
const minDivergenceCheckInterval, maxDivergenceCheckInterval = time.Second, 16 * time.Second

// runDivergenceCheck halts the node if a majority has applied the same log with another result. It returns at cluster version 5.
func (s *Server) runDivergenceCheck(ctx context.Context) error {
	for interval := minDivergenceCheckInterval; s.state.ClusterVersion() < version.Cluster5; interval = min(2*interval, maxDivergenceCheckInterval) {
		if s.hasImportWithCollection() {
			if cause := findDivergence(ctx, s.readNextVolumeID, s.countPeersByNextVolumeID, len(s.listMembers())); cause != "" {
				return s.log.Halt(cause)
			}
		}
		if !async.Sleep(ctx, interval) {
			break
		}
	}
	return nil
}

func (s *Server) hasImportWithCollection() bool {
	return slices.ContainsFunc(s.state.ListImportSources(0, math.MaxInt), func(source uint32) bool {
		state, _ := s.state.GetImport(source)
		return state.GetClass().GetCollection() != ""
	})
}

// findDivergence returns the cause for a halt, or "". All reads are linearizable, and the counter only grows,
// so a node with this one's state reports a value between the two results of readLocal.
func findDivergence(
	ctx context.Context, readLocal func(context.Context) (uint32, error), countPeers func(context.Context) map[uint32]int, memberCount int,
) (cause string) {
	before, err := readLocal(ctx)
	if err != nil {
		return ""
	}
	peerCounts := countPeers(ctx)
	after, err := readLocal(ctx)
	if err != nil {
		return ""
	}
	for nextVolumeID, peerCount := range peerCounts {
		if (nextVolumeID < before || nextVolumeID > after) && 2*peerCount > memberCount {
			return fmt.Sprintf("this node's next volume id is %d, and that of %d of %d metadata nodes is %d, since they disagree on an import volume of release 0.4.0; "+
				"start this node with an empty directory, unless most nodes have halted", after, peerCount, memberCount, nextVolumeID)
		}
	}
	return ""
}

func (s *Server) readNextVolumeID(ctx context.Context) (uint32, error) {
	err := s.catchUpConfirmed(ctx)
	return s.state.NextVolumeID(), err
}

// countPeersByNextVolumeID asks all members, and counts those whose logs continue this node's.
func (s *Server) countPeersByNextVolumeID(ctx context.Context) map[uint32]int {
	var mutex sync.Mutex
	peerCounts, position := map[uint32]int{}, s.log.History().GetPosition()
	checkNodes(ctx, s.listMembers(), func(ctx context.Context, address string) error {
		description, err := protocol.DescribeCluster.Call(ctx, s.environment.Peers.Client(address), &protocol.DescribeClusterRequest{EarlierPosition: position})
		if err == nil && !description.HasDiverged {
			mutex.Lock()
			defer mutex.Unlock()
			peerCounts[description.NextVolume]++
		}
		return nil
	})
	return peerCounts
}
