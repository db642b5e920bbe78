package indexnode

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/names"
)

const (
	// Every node samples the state digest at the multiples of digestSpacing.
	digestSpacing      = 256
	maxDigestSamples   = 16
	comparisonInterval = 5 * time.Second
)

type digestSamples struct {
	mutex   sync.Mutex
	samples []*indexrpc.DigestSample
}

func (d *digestSamples) sampleState(getter names.Getter, sequence uint64) error {
	if sequence%digestSpacing != 0 {
		return nil
	}
	sampled, err := names.ReadState(getter)
	if err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.samples = append(d.samples, &indexrpc.DigestSample{Sequence: sequence, Digest: sampled.Digest})
	d.samples = d.samples[max(len(d.samples)-maxDigestSamples, 0):]
	return nil
}

func (d *digestSamples) listSamples() []*indexrpc.DigestSample {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Clone(d.samples)
}

// compareDigests stops a node that has applied a command differently from the majority. That takes a
// bug or faulty memory, so the state is kept for diagnosis.
func (r *replica) compareDigests(ctx context.Context) error {
	config := &r.node.config
	for async.SleepUntilTick(ctx, comparisonInterval) {
		peers := r.node.listPeers(ctx)
		if sequence := findDivergence(r.digests.listSamples(), peers, len(config.Addresses)); sequence > 0 {
			return fmt.Errorf("the state after index command %d differs from that of a majority; move %s away and restart the node, which then copies a peer's state",
				sequence, config.Directory)
		}
	}
	return nil
}

// findDivergence returns a sequence at which a majority of nodeCount shares a digest that differs from that in samples, or 0.
func findDivergence(samples []*indexrpc.DigestSample, peers []peer, nodeCount int) uint64 {
	for _, own := range samples {
		peerCounts := map[uint64]int{}
		for _, peer := range peers {
			for _, other := range peer.status.DigestSamples {
				if other.Sequence != own.Sequence || other.Digest == own.Digest {
					continue
				}
				if peerCounts[other.Digest]++; peerCounts[other.Digest] > nodeCount/2 {
					return own.Sequence
				}
			}
		}
	}
	return 0
}
