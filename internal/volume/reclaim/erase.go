package reclaim

import (
	"fmt"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/quarantine"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
	"github.com/mosaic-lens/smalti/internal/volume/retention"
)

// Every erasure of this package is in this file.

// removeCopies passes evidence.Keys to remove, if evidence permits that.
func removeCopies(evidence retention.Evidence, remove func(keys []uint32) error) error {
	if !retention.CanErase(evidence) {
		return fmt.Errorf("remove %d copies: %w", len(evidence.Keys), retention.ErrRefused)
	}
	return remove(evidence.Keys)
}

// discardUploads removes copies that must not reappear after a crash.
func discardUploads(store *storage.ReplicaStore, evidence retention.Evidence) error {
	return removeCopies(evidence, store.Discard)
}

func discardCopies(store *storage.ReplicaStore, evidence retention.Evidence) error {
	return removeCopies(evidence, store.DiscardCopies)
}

// deleteCopies leaves a tombstone for each copy.
func deleteCopies(store *storage.ReplicaStore, evidence retention.Evidence) error {
	return removeCopies(evidence, store.Delete)
}

// eraseStore takes all keys of store in evidence.Keys.
func eraseStore(store *storage.ReplicaStore, evidence retention.Evidence, storeEvidence retention.Store) error {
	evidence.Store = &storeEvidence
	return removeCopies(evidence, func([]uint32) error { return store.Erase() })
}

func removeQuarantinedCopy(d *replica.Disk, kept quarantine.Copy, evidence retention.Evidence) error {
	return removeCopies(evidence, func([]uint32) error { return d.Guard().Remove(kept.Path) })
}
