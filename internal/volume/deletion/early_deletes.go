package deletion

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// earlyDeleteLoader serves protocol.PersistEarlyDeletes.
type earlyDeleteLoader struct {
	service *Service
	mutex   sync.Mutex
	// nextVolumes has the lowest id whose tombstones the catalog of a disk may lack.
	nextVolumes map[*replica.Disk]uint32
}

func newEarlyDeleteLoader(s *Service) *earlyDeleteLoader {
	return &earlyDeleteLoader{service: s, nextVolumes: map[*replica.Disk]uint32{}}
}

// persistDeletes fails with the code Misdirected, so that the caller does not count this server as unresponsive.
func (l *earlyDeleteLoader) persistDeletes(ctx context.Context, request *protocol.PersistEarlyDeletesRequest) (*protocol.PersistEarlyDeletesResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, replica.PersistCatalogsTimeout)
	defer cancel()
	loadDeadline := time.Now().Add(replica.PersistCatalogsTimeout / 2)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	response := new(protocol.PersistEarlyDeletesResponse)
	for _, id := range request.Disks {
		pendingCount, err := l.persistDisk(ctx, id, loadDeadline)
		if err != nil {
			return nil, rpc.Errorf(rpc.Misdirected, "disk %016x: %v", id, err)
		}
		response.PendingVolumeCount += pendingCount
	}
	return response, nil
}

func (l *earlyDeleteLoader) persistDisk(ctx context.Context, id uint64, loadDeadline time.Time) (pendingCount uint64, err error) {
	s := l.service
	d, err := s.waitUntilDiskIsUsable(ctx, id)
	if err != nil {
		return 0, err
	}
	ids := map[uint32]bool{}
	for _, entry := range d.Catalog().ListEntries() {
		ids[entry.Volume.Id] = true
	}
	for _, store := range d.ListReplicas() {
		ids[store.ID().Volume] = true
	}
	volumes, err := s.session.FindVolumes(ctx, slices.Sorted(maps.Keys(ids)))
	if err != nil {
		return 0, err
	}
	for _, volumeID := range slices.Sorted(maps.Keys(volumes)) {
		volume := replica.CopyVolume(volumes[volumeID])
		if volumeID < l.nextVolumes[d] || !s.manager.MatchesCatalog(d, volume) {
			continue
		}
		switch s.manager.PutVolume(d, volume); {
		case volume.IsDropped() || volume.FormatVersion() >= version.Cluster3:
		case time.Now().After(loadDeadline):
			pendingCount++
		default:
			states, err := s.session.GetFileStates(ctx, volumeID, 0)
			if err != nil {
				return 0, err
			}
			d.Catalog().AddTombstones(volumeID, slices.Collect(bitmap.Bitmap(states.Deleted).Keys()))
			l.nextVolumes[d] = volumeID + 1
		}
	}
	return pendingCount, d.WaitForCatalogSync(ctx)
}

func (s *Service) waitUntilDiskIsUsable(ctx context.Context, id uint64) (*replica.Disk, error) {
	for {
		if d := s.manager.FindLoadedDisk(id); d != nil {
			if _, isUsable := s.manager.ListClosedStores(d); isUsable {
				return d, nil
			}
		}
		if !async.Sleep(ctx, replica.SettingsPollInterval) {
			return nil, fmt.Errorf("the disk is not open: %w", ctx.Err())
		}
	}
}
