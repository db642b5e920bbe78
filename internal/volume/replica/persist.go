package replica

import (
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	PersistCatalogsTimeout = 10 * time.Second
	SettingsPollInterval   = 10 * time.Millisecond
)

// persistCatalogs fails with the code Misdirected, so that the caller does not count this server as unresponsive.
func (m *Manager) persistCatalogs(ctx context.Context, request *protocol.PersistCatalogsRequest) (*protocol.Empty, error) {
	ctx, cancel := context.WithTimeout(ctx, PersistCatalogsTimeout)
	defer cancel()
	m.session.RequestHeartbeat()
	for m.config.Version.Get() < version.DecodeCluster(request.ClusterVersion) || m.witness.GetNewest() == nil || m.session.GetCollections().Revision() < request.CollectionRevision ||
		m.session.GetImportSettings().GetRevision() < request.ImportRevision || request.IsMigrated && m.witness.GetNewest().GetIsMigrating() {
		if !async.Sleep(ctx, SettingsPollInterval) {
			return nil, rpc.Errorf(rpc.Misdirected, "the server has not learned of cluster version %d, revision %d of the import settings and revision %d of the collections",
				request.ClusterVersion, request.ImportRevision, request.CollectionRevision)
		}
	}
	for m.witness.GetNewest().GetVolumeCeiling() < request.VolumeCeiling {
		if !async.Sleep(ctx, SettingsPollInterval) {
			return nil, rpc.Errorf(rpc.Misdirected, "the server has not learned of the ceiling %d on volume ids", request.VolumeCeiling)
		}
	}
	m.mutex.RLock()
	disks := m.listGrantedDisksLocked()
	m.mutex.RUnlock()
	if len(disks) == 0 && request.RequiresDisk {
		return nil, rpc.Errorf(rpc.Misdirected, "the server has no disk in service")
	}
	for _, d := range disks {
		_, err := async.Await(ctx, func(done func(struct{}, error)) {
			d.Tasks().Go(func() { done(struct{}{}, m.persistCatalog(d)) })
		})
		if err != nil {
			return nil, rpc.Errorf(rpc.Misdirected, "sync the catalog in %s: %v", d.Directory(), err)
		}
	}
	return new(protocol.Empty), nil
}

func (m *Manager) persistCatalog(d *Disk) error {
	position := d.getPosition()
	if position == nil || m.witness.GetNewest() == nil {
		return errors.New("the metadata nodes have not checked the history of a new disk")
	}
	return errors.Join(d.catalog.SyncPosition(position), m.SyncCatalog(d))
}
