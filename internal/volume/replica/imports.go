package replica

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// ErrReserved is Resolve's error for a volume id that is reserved for imports. Only an upload ends with it.
var ErrReserved = rpc.Errorf(rpc.InvalidArgument, "the id is one of SeaweedFS, which can be read and deleted but not uploaded to: assign a new one")

func (m *Manager) persistImport(ctx context.Context, request *protocol.PersistImportRequest) (*protocol.PersistResponse, error) {
	deadline := time.Now().Add(metaclient.RequestTimeout)
	for {
		part, err := m.Resolve(ctx, request.Part)
		if err == nil {
			err = part.checkExpectedDisk(request.ExpectedDisk)
		}
		if err != nil {
			return nil, err
		}
		// The catalog gets a volume before the replica does.
		if state := part.Volume().Import; state.GetMapVersion() >= request.MapVersion && state.GetRevision() >= request.Revision {
			ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
			defer cancel()
			return newPersistResponse(part), part.disk.tombstoneSyncs.waitForSync(ctx)
		}
		if _, err := m.session.WaitForBarrier(ctx, deadline); err != nil {
			return nil, err
		}
		if time.Now().After(deadline) || !async.Sleep(ctx, time.Millisecond) {
			return nil, rpc.Errorf(rpc.Unavailable, "the server has not learned of map version %d in part %d", request.MapVersion, request.Part)
		}
	}
}

// ReadStoredMap returns this server's copy of a published map of the reserved volume source, or nil without a readable one.
// The metadata need not have the file or its part.
func (m *Manager) ReadStoredMap(source uint32, mapFile uint64) []byte {
	part, key := protocol.UnpackFile(mapFile)
	for _, d := range m.listLoadedDisks() {
		if d.catalog.GetVolume(part).GetImport().GetSource() != source || d.catalog.ListTombstonesExcept(part, nil).Contains(key) {
			continue
		}
		for _, store := range d.ListReplicas() {
			if store.ID().Volume != part {
				continue
			}
			if content, err := readStoredFile(store, key); err == nil {
				return content
			}
		}
	}
	return nil
}

func readStoredFile(store *storage.ReplicaStore, key uint32) ([]byte, error) {
	reader, err := store.Open(key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(io.NewSectionReader(reader, 0, reader.Info().Size))
}

// RepeatMissedImports passes each catalog.Entry.MissedImports to repeat until that succeeds. It returns nil when ctx ends.
func (m *Manager) RepeatMissedImports(ctx context.Context, repeat func(ctx context.Context, part uint32, state *protocol.ImportState) error) error {
	for async.SleepUntilTick(ctx, metaclient.HeartbeatInterval) {
		var lastErr error
		for _, d := range m.listLoadedDisks() {
			for part, states := range d.catalog.ListMissedImports() {
				for _, state := range states {
					if err := repeat(ctx, part, state); err != nil {
						lastErr = fmt.Errorf("volume %d: %w", state.Source, err)
					} else {
						d.catalog.RemoveMissedImport(part, state)
					}
				}
			}
		}
		if lastErr != nil && async.Sleep(ctx, failedErasureDelay) {
			m.config.Logger.Warn("repeat the state of an import that a recovery missed", "error", lastErr)
		}
	}
	return nil
}
