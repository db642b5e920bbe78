package deletion

import (
	"context"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// tombstonePageLength is the number of tombstones in a call of copyTombstonesTo. A full disk syncs for each.
const tombstonePageLength = 128

// CopyTombstones returns nil once a quorum of the voters of volume have synced the tombstones of keys.
func (s *Service) CopyTombstones(volume *protocol.Volume, keys bitmap.Bitmap) error {
	var files []uint64
	for key := range keys.Keys() {
		files = append(files, protocol.PackFile(volume.Id, key))
	}
	var failures []error
	for index, address := range volume.ListWitnessAddresses() {
		if err := s.copyTombstonesTo(address, volume.FindNewestDiskAt(address), files); err != nil {
			failures = append(failures, err)
		} else if volume.HasDeleteQuorum(index+1-len(failures), nil) {
			return nil
		}
	}
	return fmt.Errorf("the disk is full, and fewer than %d other replicas have synced them: %v", replicaset.Quorum, failures)
}

func (s *Service) copyTombstonesTo(address string, expectedDisk uint64, files []uint64) error {
	for page := range slices.Chunk(files, tombstonePageLength) {
		ctx, cancel := context.WithTimeout(s.ctx, metaclient.RequestTimeout)
		_, err := s.callPersistTombstones(ctx, address, &protocol.DeleteRequest{Files: page, ExpectedDisk: expectedDisk})
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}
