package replica

import (
	"bytes"
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/storage"
	"github.com/mosaic-lens/smalti/internal/vfs"
)

// persistAllTombstones needs only the disk's catalog, so it also serves a replica without storage.
// With the code Misdirected, the caller does not count this server as unresponsive.
func (m *Manager) persistAllTombstones(ctx context.Context, request *protocol.GetFileStatesRequest) (*protocol.Empty, error) {
	states, err := m.session.GetFileStates(ctx, request.Volume, request.Replica)
	if err != nil {
		return nil, rpc.Errorf(rpc.Misdirected, "load the file states of volume %d: %v", request.Volume, err)
	}
	volume, deleted := states.Volume, storage.Bitmap(states.Deleted)
	if volume.GetState() != protocol.VolumeState_VOLUME_STATE_SEALED || storage.Bitmap(states.Committed).Subtract(deleted).Count() > 0 {
		return nil, rpc.Errorf(rpc.Misdirected, "the metadata nodes have not confirmed that volume %d is sealed and has no live file", request.Volume)
	}
	d := m.findLoadedDisk(volume.FindMember(request.Replica).GetDisk())
	if d == nil {
		return nil, rpc.Errorf(rpc.Misdirected, "no working disk has replica %d of volume %d", request.Replica, volume.Id)
	}
	// A later PutVolume would void the tombstones of new disputed keys.
	if recorded := d.catalog.GetVolume(volume.Id); !bytes.Equal(recorded.GetSecret(), volume.Secret) || !slices.Equal(recorded.GetDisputedKeys(), volume.DisputedKeys) {
		return nil, rpc.Errorf(rpc.Misdirected, "the catalog does not have the current state of volume %d", volume.Id)
	}
	d.catalog.AddTombstones(volume.Id, slices.Collect(deleted.Subtract(d.catalog.ListTombstonesExcept(volume.Id, nil)).Keys()))
	// A full disk needs the drop to free space.
	if err := d.tombstoneSyncs.waitForSync(ctx); err != nil && vfs.ClassifyError(err) != vfs.ClassNoSpace {
		return nil, rpc.Errorf(rpc.Misdirected, "sync the tombstones of volume %d: %v", volume.Id, err)
	}
	return new(protocol.Empty), nil
}
