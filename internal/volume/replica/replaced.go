package replica

import (
	"bytes"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

// Release 0.2.0 left a replaced record valid, so an index that is rebuilt from a damaged log can refer to it again. A rebuild
// of the metadata under cluster version 2 loses the pin that refutes it. Its quarantined copy still shows that it was replaced.

// quarantinedDigests has the keyed digests of a volume's quarantined copies, by key.
type quarantinedDigests map[uint32][][]byte

func (d *Disk) loadQuarantinedDigests() (map[uint32]quarantinedDigests, error) {
	quarantined, err := d.quarantine.ListCopies()
	byVolume := map[uint32]quarantinedDigests{}
	for _, kept := range quarantined {
		if byVolume[kept.Volume] == nil {
			byVolume[kept.Volume] = quarantinedDigests{}
		}
		byVolume[kept.Volume][kept.Key] = append(byVolume[kept.Volume][kept.Key], kept.KeyedDigest)
	}
	return byVolume, err
}

// getQuarantinedDigests returns nil if no earlier release can have replaced a copy of this replica.
func (r *Replica) getQuarantinedDigests() quarantinedDigests {
	if r.HasMarks() || !replicaset.IsInitial(r.id) {
		return nil
	}
	return r.disk.quarantinedDigests[r.volumeID]
}

// checkReplacedCopies returns the held keys without a pin whose local copy may have quarantined content. It adds the others to replacements.
func (r *Replica) checkReplacedCopies(states *protocol.GetFileStatesResponse) (unproven bitmap.Bitmap) {
	for key, keyedDigests := range r.getQuarantinedDigests() {
		isPinned := slices.ContainsFunc(states.PinnedDigests, func(pin *protocol.PinnedDigest) bool { return pin.Key == key })
		if isPinned || !bitmap.Bitmap(states.Held).Contains(key) || r.WasVerified(key) {
			continue
		}
		local, err := copies.Identify(r.digestScheme, r.store, key)
		if err != nil || slices.ContainsFunc(keyedDigests, func(keyed []byte) bool { return bytes.Equal(keyed, local.KeyedDigest()) || bytes.Equal(keyed, local) }) {
			unproven.Add(key)
			continue
		}
		r.mutex.Lock()
		r.states.Apply(copystate.Replaced{Key: key, Digest: local.Digest()})
		r.mutex.Unlock()
	}
	return unproven
}

// MayHaveReplacedCopy reports whether an earlier release may have replaced the copy of key.
func (r *Replica) MayHaveReplacedCopy(key uint32) bool { return r.getQuarantinedDigests()[key] != nil }
