package keypool

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// maxRangeCount bounds the remainders that batches leave in a holding.
const maxRangeCount = 64

// Target is what an assign needs to know about a volume. It is immutable.
type Target struct {
	Volume uint32
	Signer fileid.Signer

	// routes has one element for each replica that may coordinate uploads.
	routes    []Route
	epoch     uint64
	available uint8
	replicas  []metadata.ReplicaPlacement
	// spansHosts is set if the routes start on more than one host.
	spansHosts bool
}

// isCurrent reports whether volume, which may be nil, has changed at most by grants. Those with an expiry change the epoch.
func (t *Target) isCurrent(volume *metadata.Volume) bool {
	return volume != nil && (volume.Epoch == t.epoch || volume.Class.TTLSeconds != 0 && volume.State == metadata.Writable && slices.Equal(volume.Replicas, t.replicas))
}

// Route is an order of a volume's replicas, the available ones first. Clients
// upload to the first, which coordinates the others.
type Route struct {
	Locations []*protocol.Location
	// EncodedLocations is the result of Config.EncodeLocations.
	EncodedLocations []byte
}

// keyRange is the keys from first up to, but excluding, end.
type keyRange struct{ first, end uint32 }

// holding is the unused keys of one volume, in increasing order.
type holding struct {
	target *Target
	ranges []keyRange
	// backlogs has an element for each of target.routes.
	backlogs [replicaset.VoterCount]backlog
	// routeIndex is that of the last run.
	routeIndex int
	// committedCount is the volume's at the last refresh.
	committedCount uint32
	// So are expiryMarks. The keys below firstFreshKey expire soon, and are used only until others are granted.
	expiryMarks   collection.Marks
	firstFreshKey uint32
}

func (h *holding) countBacklog() (idCount uint32) {
	for index := range h.backlogs {
		idCount += h.backlogs[index].idCount
	}
	return idCount
}

// chooseRoute selects the route in [first, end) with the smallest backlog. Ties are broken round-robin.
func (h *holding) chooseRoute(first, end int) *Route {
	routeCount, previous := end-first, h.routeIndex
	h.routeIndex = first + (previous+1)%routeCount
	for offset := 2; offset <= routeCount; offset++ {
		if index := first + (previous+offset)%routeCount; h.backlogs[index].idCount < h.backlogs[h.routeIndex].idCount {
			h.routeIndex = index
		}
	}
	return &h.target.routes[h.routeIndex]
}

func (h *holding) add(added keyRange) {
	if last := len(h.ranges) - 1; last >= 0 && h.ranges[last].end == added.first {
		h.ranges[last].end = added.end
		return
	}
	if len(h.ranges) == maxRangeCount {
		shortest := slices.MinFunc(h.ranges, func(a, b keyRange) int { return int(a.end-a.first) - int(b.end-b.first) })
		h.ranges = slices.DeleteFunc(h.ranges, func(r keyRange) bool { return r == shortest })
	}
	h.ranges = append(h.ranges, added)
}

// take removes up to idCount consecutive batches that start below keyLimit.
func (h *holding) take(idCount, batchCount, keyLimit uint32) (firstKey, takenCount uint32) {
	for position := range h.ranges {
		r := &h.ranges[position]
		if r.first >= keyLimit {
			break
		}
		takenCount = min(idCount, (r.end-r.first)/batchCount, (keyLimit-r.first+batchCount-1)/batchCount)
		if takenCount == 0 {
			continue
		}
		firstKey = r.first
		h.backlogs[h.routeIndex].add(firstKey, takenCount)
		r.first += takenCount * batchCount
		if r.first == r.end {
			h.ranges = slices.Delete(h.ranges, position, position+1)
		}
		return firstKey, takenCount
	}
	return 0, 0
}

func (h *holding) hasKeyBelow(keyLimit uint32) bool {
	return len(h.ranges) > 0 && h.ranges[0].first < keyLimit
}

// countKeys returns the number of fresh keys below keyLimit that are in whole batches.
// The receiver may be nil.
func (h *holding) countKeys(keyLimit uint32, batchCount int) (keyCount int) {
	if h == nil {
		return 0
	}
	for _, r := range h.ranges {
		if first, end := max(r.first, h.firstFreshKey), min(r.end, keyLimit); first < end {
			keyCount += int(end-first) / batchCount * batchCount
		}
	}
	return keyCount
}

func (h *holding) discardBelow(keyFloor uint32) {
	h.ranges = slices.DeleteFunc(h.ranges, func(r keyRange) bool { return r.end <= keyFloor })
	if len(h.ranges) > 0 {
		h.ranges[0].first = max(h.ranges[0].first, keyFloor)
	}
}
