package features

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
)

type volumeDetail struct {
	ID            int
	State         string
	LiveFileCount int
	Replicas      []replicaDetail
	Stripe        *struct {
		Number int
		Shards []struct {
			Index     int
			Disk      string
			IsLearner bool
		}
	}
}

type replicaDetail struct{ IsIndex bool }

// stripeObserver follows the output of `smalti admin volumes`.
type stripeObserver struct {
	mutex sync.Mutex
	// hasOnlyShards is keyed by volume id, and shardDisks by volume, stripe and shard.
	hasOnlyShards               map[string]bool
	shardDisks                  map[[3]int]string
	stripeCount, shardMoveCount int
}

// isEncoded reports whether the file's volume had no full replica in the last listing.
func (o *stripeObserver) isEncoded(fileID string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	volume, _, _ := strings.Cut(fileID, ",")
	return o.hasOnlyShards[volume]
}

func (o *stripeObserver) observeVolumes(volumes []volumeDetail) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.hasOnlyShards = map[string]bool{}
	if o.shardDisks == nil {
		o.shardDisks = map[[3]int]string{}
	}
	for _, volume := range volumes {
		if volume.Stripe == nil {
			continue
		}
		o.hasOnlyShards[fmt.Sprint(volume.ID)] = !slices.Contains(volume.Replicas, replicaDetail{IsIndex: false})
		for _, shard := range volume.Stripe.Shards {
			if shard.IsLearner {
				continue
			}
			key := [3]int{volume.ID, volume.Stripe.Number, shard.Index}
			if disk, isKnown := o.shardDisks[key]; !isKnown && shard.Index == 0 {
				o.stripeCount++
			} else if isKnown && disk != shard.Disk {
				o.shardMoveCount++
			}
			o.shardDisks[key] = shard.Disk
		}
	}
}

// CountStripeChanges returns the numbers of stripes that were activated so far, and of shards that moved to another disk.
func (l *Load) CountStripeChanges() (stripeCount, shardMoveCount int) {
	l.stripes.mutex.Lock()
	defer l.stripes.mutex.Unlock()
	return l.stripes.stripeCount, l.stripes.shardMoveCount
}

// sealAndObserveVolumes seals a volume of any collection, so that it is encoded.
func (s *scenario) sealAndObserveVolumes() {
	var listing struct{ Volumes []volumeDetail }
	if output, _ := s.runCommand("admin", "volumes", "--json"); json.Unmarshal([]byte(output), &listing) != nil {
		return
	}
	s.stripes.observeVolumes(listing.Volumes)
	candidates := slices.DeleteFunc(listing.Volumes, func(v volumeDetail) bool { return v.LiveFileCount < 20 || strings.HasSuffix(v.State, "SEALED") })
	if len(candidates) > 0 && s.drawOneIn(3) {
		s.runCommand("admin", "seal", "--immediate", fmt.Sprint(pickElement(s, candidates).ID))
	}
}
