package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// ScrubManifests has the damaged manifest files of d written again, and removes those without a store. It is for a disk worker.
func (m *Manager) ScrubManifests(ctx context.Context, d *Disk) error {
	names, err := d.Guard().ReadDir(d.Directory())
	stores := d.ListReplicas() // A store is created before its manifest.
	for _, name := range names {
		var id storage.ReplicaID
		if _, scanErr := fmt.Sscanf(name, "%d-%d", &id.Volume, &id.Replica); scanErr != nil || name != id.String()+stripeclient.ManifestSuffix {
			continue
		}
		if !slices.ContainsFunc(stores, func(store *storage.ReplicaStore) bool { return store.ID() == id }) && ctx.Err() == nil && d.Err() == nil {
			err = errors.Join(err, d.RemoveManifest(id))
		} else if r := m.Get(id.Volume); r != nil && r.disk == d && r.id == id.Replica {
			err = errors.Join(err, r.scrubManifest(ctx))
		}
	}
	return err
}

func (r *Replica) scrubManifest(ctx context.Context) error {
	loaded, placement := r.stripe.loaded.Load(), r.Volume().Stripe
	if loaded == nil || loaded.unwritten != nil || loaded.ID != stripeclient.GetID(placement) || r.disk.ReadManifest(r.store.ID(), placement) != nil {
		return nil
	}
	encoded, err := r.manager.config.Stripes.FetchDescriptor(ctx, placement, placement.DescriptorDigest)
	if err == nil && r.stripe.loaded.CompareAndSwap(loaded, &loadedStripe{Stripe: loaded.Stripe, unwritten: encoded}) {
		r.SetRepairHint() // The comparison writes the file.
	}
	return err
}
