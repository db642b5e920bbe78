package replica

import (
	"bytes"
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// Release 0.2.0 left a replaced record valid, so an index that is rebuilt from a damaged log can refer to it again. A rebuild
// of the metadata under cluster version 2 loses the pin that refutes it. Its displaced copy still shows that it was replaced.

// displacedDigests has the keyed digests of a volume's displaced copies, by key.
type displacedDigests map[uint32][][]byte

func (d *disk) loadDisplacedDigests() (map[uint32]displacedDigests, error) {
	names, err := d.Guard().ReadDir(d.Directory())
	byVolume := map[uint32]displacedDigests{}
	for _, name := range names {
		if volume, key, keyedDigest, isValid := parseDisplacedName(name); isValid {
			if byVolume[volume] == nil {
				byVolume[volume] = displacedDigests{}
			}
			byVolume[volume][key] = append(byVolume[volume][key], keyedDigest)
		}
	}
	return byVolume, err
}

// getDisplacedDigests returns nil if no earlier release can have replaced a copy of this replica.
func (r *Replica) getDisplacedDigests() displacedDigests {
	if r.hasMarks() || !replicaset.IsInitial(r.id) {
		return nil
	}
	return r.disk.displacedDigests[r.volumeID]
}

// checkReplacedCopies returns the held keys without a pin whose local copy may have displaced content. It adds the others to replacements.
func (r *Replica) checkReplacedCopies(states *protocol.GetFileStatesResponse) (unproven bitmap.Bitmap) {
	for key, keyedDigests := range r.getDisplacedDigests() {
		isPinned := slices.ContainsFunc(states.PinnedDigests, func(pin *protocol.PinnedDigest) bool { return pin.Key == key })
		if isPinned || !bitmap.Bitmap(states.Held).Contains(key) || r.wasVerified(key) {
			continue
		}
		local, err := identifyCopy(r.digestScheme, r.store, key)
		if err != nil || slices.ContainsFunc(keyedDigests, func(keyed []byte) bool { return bytes.Equal(keyed, local.getKeyed()) || bytes.Equal(keyed, local) }) {
			unproven.Add(key)
			continue
		}
		r.mutex.Lock()
		if r.replacements == nil {
			r.replacements = map[uint32]storage.Digest{}
		}
		r.replacements[key] = local.getDigest()
		r.mutex.Unlock()
	}
	return unproven
}

// pinReplacedCopy follows a comparison in which the local copy had the content of source. If its key
// has a displaced copy, only a pin lets the next process serve it without another replica.
func (r *Replica) pinReplacedCopy(ctx context.Context, source *File, throttle storage.Throttle) error {
	if r.getDisplacedDigests()[source.key] == nil || r.getPinned(source.key) != nil {
		return nil
	}
	saved, err := source.identify(ctx, throttle)
	if err != nil {
		return err
	}
	return r.pinDigest(ctx, source.key, saved)
}
