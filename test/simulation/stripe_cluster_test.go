package simulation

import (
	"flag"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const (
	// One in stripeSeedPeriod seeds has enough servers to encode volumes.
	stripeSeedPeriod = 7
	encodeAfter      = 3 * time.Second
	// Eight servers get RS(4,2), and twelve in three zones RS(5,4).
	stripeServerCount        = 8
	stripeServerCountInZones = 12
)

var hasStripesInEverySeed = flag.Bool("stripes", false, "give every seed enough servers for erasure coding")

func (s *simulation) hasStripes() bool {
	return *hasStripesInEverySeed || harness.IsDeterministic && isStripeSeed(s.seed)
}

func isStripeSeed(seed uint64) bool { return seed%stripeSeedPeriod == 0 }

// getEncodeAfter returns 0 for a seed without stripes, whose replaced servers would otherwise count as hosts.
func (s *simulation) getEncodeAfter() time.Duration {
	if s.hasStripes() {
		return encodeAfter
	}
	return 0
}

// drawStripeServerCount also sets hasZones.
func (s *simulation) drawStripeServerCount() int {
	if s.hasZones = s.drawOneIn(4); s.hasZones {
		return stripeServerCountInZones
	}
	return stripeServerCount
}

// listEncodedVolumes returns those with live files.
func (s *simulation) listEncodedVolumes() []*protocol.VolumeDetail {
	volumes, _ := s.listVolumes()
	return filterElements(volumes, func(volume *protocol.VolumeDetail) bool { return volume.Stripe != nil && volume.LiveFileCount > 0 })
}
