package reclaim

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

// eraseQuarantinedCopies removes those of deleted files, and offers the others for repairs.
func (s *Service) eraseQuarantinedCopies(ctx context.Context, d *replica.Disk) error {
	quarantined, err := d.Quarantine().CleanAndListCopies()
	for _, kept := range quarantined {
		isDeleted, err := s.isDeletedFromOwnVolume(ctx, d, kept.Volume, kept.Key)
		if err == nil && isDeleted {
			keys := []uint32{kept.Key}
			err = removeQuarantinedCopy(d, kept, retention.Evidence{Keys: keys, Deleted: bitmap.New(keys)})
		} else if err == nil {
			err = s.offerQuarantinedCopy(ctx, &protocol.DisplacedCopyOffer{Volume: kept.Volume, Key: kept.Key, Digest: kept.KeyedDigest, Address: s.session.Address()})
		}
		if err != nil {
			return err
		}
	}
	return err
}

// isDeletedFromOwnVolume reports whether the file that d has under a volume id and a key is deleted.
func (s *Service) isDeletedFromOwnVolume(ctx context.Context, d *replica.Disk, volume, key uint32) (bool, error) {
	record, err := s.session.LookupFile(ctx, protocol.PackFile(volume, key))
	if err != nil || record.State != protocol.FileState_FILE_STATE_DELETED {
		return false, err
	}
	volumes, err := s.session.FindVolumes(ctx, []uint32{volume})
	return s.manager.MatchesCatalog(d, volumes[volume]), err
}
