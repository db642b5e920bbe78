package salvage

import (
	"errors"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// checkCatalog fails if a whole replica could be missing from d without a trace.
func (d disk) checkCatalog() error {
	if d.catalog.IsEmpty() && d.HasFirstFormat() {
		return errors.New("a disk of release 0.1.0 has no catalog, so nothing shows which replicas it had")
	}
	if d.catalog.HasDamage() || d.catalog.IsEmpty() {
		return errors.New(`the file "volumes" is missing or damaged, so nothing shows which replicas the disk had`)
	}
	return nil
}

// addIndexEvidence adds the keys that an index on d names.
func (v *volume) addIndexEvidence(d disk, evidence storage.ReplicaEvidence) {
	v.expectedKeys.AddAll(evidence.Stored)
	v.tombstones.AddAll(evidence.Deleted)
	v.addGap(d, evidence.Gap)
	if !d.catalog.HasVolume(v.id) && !d.HasFirstFormat() && d.checkCatalog() == nil {
		v.addGap(d, errors.New(`the file "volumes" lacks this volume, so it is truncated or older than the data files`))
	}
}

// addCatalogEvidence adds the keys that the catalog of d names. A retired replica has erased files whose marks remain.
func (v *volume) addCatalogEvidence(d disk, entry *catalog.Entry) {
	for _, member := range entry.Volume.Replicas {
		id := storage.ReplicaID{Volume: v.id, Replica: member.Id}
		evidence, hasFiles := d.evidence[id]
		switch {
		case !hasFiles && member.Disk != d.ID():
			continue
		case !hasFiles:
			v.addGap(d, fmt.Errorf("the catalog has replica %v, but all its files are missing", id))
		case member.IsIndex && entry.SavedKeys == nil:
			v.addGap(d, fmt.Errorf("index replica %v has not listed the files of its volume", id))
		case member.IsIndex:
			v.expectedKeys.AddAll(entry.SavedKeys.Bitmap)
		case entry.SavedKeys != nil && bitmap.Bitmap(entry.SavedKeys.Bitmap).Count() == 0: // A rebuild also seals the volumes without a file.
		case evidence.IsEmpty && entry.Volume.State == protocol.VolumeState_VOLUME_STATE_SEALED && !entry.Volume.GetImport().GetIsArchive():
			v.addGap(d, fmt.Errorf("replica %v of a sealed volume has neither a record nor an index", id))
		case d.isShutDown || entry.VerifiedReplica == member.Id || entry.Volume.GetImport().GetIsArchive():
		case entry.SavedKeys != nil:
			v.expectedKeys.AddAll(entry.SavedKeys.Bitmap)
		case evidence.Gap == nil: // Otherwise addIndexEvidence reports the replica.
			v.addGap(d, fmt.Errorf("the disk has no record of a clean shutdown, so nothing shows that replica %v has its last files", id))
		}
		v.expectedKeys.AddAll(bitmap.New(d.catalog.ListMarkedKeys(v.id)))
		for key := range entry.PinnedDigests {
			v.expectedKeys.Add(key)
		}
	}
}

func (v *volume) addGap(d disk, cause error) {
	if cause != nil {
		v.gaps = append(v.gaps, fmt.Sprintf("%s: %v", d.Directory(), cause))
	}
}
