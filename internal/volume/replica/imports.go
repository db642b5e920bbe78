package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

const missedImportRetryDelay = 5 * time.Second

// ErrReserved is Resolve's error for a volume id that is reserved for imports. Only an upload ends with it.
var ErrReserved = rpc.Errorf(rpc.InvalidArgument, "the id is one of SeaweedFS, which can be read and deleted but not uploaded to: assign a new one")

func (m *Manager) persistImport(ctx context.Context, request *protocol.PersistImportRequest) (*protocol.PersistResponse, error) {
	deadline := time.Now().Add(metaclient.RequestTimeout)
	for {
		part, err := m.Resolve(ctx, request.Part)
		if err == nil {
			err = part.CheckExpectedDisk(request.ExpectedDisk)
		}
		if err != nil {
			return nil, err
		}
		// The catalog gets a volume before the replica does.
		if state := part.Volume().Import; state.GetMapVersion() >= request.MapVersion && state.GetRevision() >= request.Revision {
			ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
			defer cancel()
			return NewPersistResponse(part), part.disk.WaitForCatalogSync(ctx)
		}
		if _, err := m.session.WaitForBarrier(ctx, deadline); err != nil {
			return nil, err
		}
		if time.Now().After(deadline) || !async.Sleep(ctx, time.Millisecond) {
			return nil, rpc.Errorf(rpc.Unavailable, "the server has not learned of map version %d in part %d", request.MapVersion, request.Part)
		}
	}
}

// SettleMissedImports passes each catalog.Entry.MissedImports to settle until that succeeds. It returns nil when ctx ends.
func (m *Manager) SettleMissedImports(ctx context.Context, settle func(context.Context, *protocol.ImportState) error) error {
	for async.SleepUntilTick(ctx, metaclient.HeartbeatInterval) {
		var lastErr error
		for _, d := range m.ListLoadedDisks() {
			for part, states := range d.catalog.ListMissedImports() {
				for _, state := range states {
					if err := settle(ctx, state); err != nil {
						lastErr = fmt.Errorf("volume %d: %w", state.Source, err)
					} else {
						d.catalog.RemoveMissedImport(part, state)
					}
				}
			}
		}
		if lastErr != nil && async.Sleep(ctx, missedImportRetryDelay) {
			m.config.Logger.Warn("apply the state of an import that a rebuild by release 0.3.0 missed", "error", lastErr)
		}
	}
	return nil
}

// checkMissedImports fails while a disk has an unsettled state, or an import volume that the metadata lacks.
func (m *Manager) checkMissedImports(ctx context.Context, _ *protocol.Empty) (*protocol.Empty, error) {
	// A server that has yet to register lists no disk.
	if _, err := m.session.WaitForBarrier(ctx, time.Now().Add(metaclient.RequestTimeout)); err != nil {
		return nil, err
	}
	for _, d := range m.ListLoadedDisks() {
		var parts []uint32
		for _, store := range d.ListReplicas() {
			if id := store.ID().Volume; m.Get(id) == nil && d.catalog.GetVolume(id).GetImport() != nil {
				parts = append(parts, id)
			}
		}
		slices.Sort(parts)
		volumes, err := m.session.FindVolumes(ctx, parts)
		if err != nil {
			return nil, err
		}
		parts = slices.DeleteFunc(parts, func(id uint32) bool { return volumes[id] != nil })
		if parts = slices.AppendSeq(parts, maps.Keys(d.catalog.ListMissedImports())); len(parts) > 0 {
			return nil, rpc.Errorf(rpc.Conflict, `a rebuild by release 0.3.0 missed import volume %d in %s: rebuild again with this server ("smalti admin recover"). `+
				`If this error remains, stop the server, run "smalti admin recover --declare-loss", and repeat the application's deletes`, parts[0], d.Directory())
		}
	}
	return new(protocol.Empty), nil
}
