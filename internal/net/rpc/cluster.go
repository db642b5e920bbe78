package rpc

import (
	"context"
	"sync/atomic"
	"time"
)

// seedTimeout is how long the other seeds are awaited after the first has answered, unless a majority agrees sooner.
const seedTimeout = 500 * time.Millisecond

// learnedCluster is the cluster of a Pool. Its successive dialers share it.
type learnedCluster struct {
	id atomic.Pointer[string]

	// selectionDone is closed once selectionErr is set. Unlike sync.Once, a channel lets simulated time pass during the wait.
	selectionDone atomic.Pointer[chan struct{}]
	selectionErr  error
}

// selectCluster learns the cluster to which most of the seeds belong. It fails if two have equally many.
func (d *Dialer) selectCluster(ctx context.Context) error {
	if done := make(chan struct{}); len(d.Seeds) >= 2 && d.learned.selectionDone.CompareAndSwap(nil, &done) {
		var selectedID string
		var maxCount int
		seedsByCluster := d.groupSeedsByCluster(ctx)
		for id, seeds := range seedsByCluster {
			if len(seeds) > maxCount {
				selectedID, maxCount, d.learned.selectionErr = id, len(seeds), nil
			} else if len(seeds) == maxCount {
				d.learned.selectionErr = Errorf(InvalidArgument, "the metadata addresses belong to different clusters: %v", seedsByCluster)
			}
		}
		if selectedID != "" {
			d.learned.id.Store(&selectedID)
		}
		close(done)
	}
	if done := d.learned.selectionDone.Load(); done != nil {
		<-*done
	}
	return d.learned.selectionErr
}

// groupSeedsByCluster omits the seeds that do not answer in time.
func (d *Dialer) groupSeedsByCluster(ctx context.Context) map[string][]string {
	type answer struct {
		address, clusterID string
		err                error
	}
	answers := make(chan answer, len(d.Seeds))
	for _, address := range d.Seeds {
		go func() {
			probe := *d
			probe.Seeds, probe.learned = nil, new(learnedCluster)
			conn, err := probe.dial(ctx, address, "")
			if err == nil {
				_ = conn.Close()
			}
			answers <- answer{address, probe.getClusterID(), err}
		}()
	}
	seedsByCluster := map[string][]string{}
	defer delete(seedsByCluster, "")
	var timeout <-chan time.Time
	for range d.Seeds {
		select {
		case result := <-answers:
			if result.err != nil {
				continue
			}
			seeds := append(seedsByCluster[result.clusterID], result.address)
			if seedsByCluster[result.clusterID] = seeds; 2*len(seeds) > len(d.Seeds) {
				return seedsByCluster
			}
			if timeout == nil {
				timeout = time.After(seedTimeout)
			}
		case <-timeout:
			return seedsByCluster
		}
	}
	return seedsByCluster
}

func (d *Dialer) getClusterID() string {
	if learned := d.learned.id.Load(); learned != nil {
		return *learned
	}
	return d.ClusterID
}

// learnClusterID takes the id in a node's reply, which is empty before release 0.3.0. It
// fails if a concurrent handshake has reached another cluster first.
func (d *Dialer) learnClusterID(id string) error {
	if id == "" {
		return Errorf(Unavailable, `the node runs a release before 0.3.0; stop the cluster, upgrade every node, and start "smalti metadata" with --migrate`)
	}
	d.learned.id.CompareAndSwap(nil, &id)
	return CheckClusterID(d.getClusterID(), id)
}

// CheckClusterID returns a Misdirected error unless expectedID is empty or a node's actualID.
func CheckClusterID(expectedID, actualID string) error {
	if expectedID != "" && expectedID != actualID {
		return Errorf(Misdirected, "this node belongs to cluster %s, not to cluster %q", actualID, expectedID)
	}
	return nil
}
