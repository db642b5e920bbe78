package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// acceptsRepeats reports whether a majority of the metadata nodes has restarted while volume was open, and it still takes commits.
func acceptsRepeats(volume *protocol.Volume) bool {
	return volume.KeepsUncommitted && volume.Import == nil && volume.State == protocol.VolumeState_VOLUME_STATE_DRAINING
}

// MayHaveLostCommits reports whether the replica may have saved files whose commits the log has lost, and can repeat their uploads.
func (r *Replica) MayHaveLostCommits() bool {
	return acceptsRepeats(r.Volume()) && replicaset.IsInitial(r.id) && (r.manager.session.GetRestartCount() > 0 || r.hasFencedEarlierVotes())
}

// HasListedInterruptedUploads reports whether ListInterruptedUploads has read all keys since the last restart of a majority.
func (r *Replica) HasListedInterruptedUploads() bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.confirmation.interruptedRestartCount >= r.manager.session.GetRestartCount()
}

// ListInterruptedUploads returns the uncommitted keys that may have got 201: those that this replica has seen saved, those of which
// a silent replica may have the second copy and, after a restart of this server, those for which another has the same
// content. With an error, it returns those that it has found.
func (r *Replica) ListInterruptedUploads(ctx context.Context) (interrupted bitmap.Bitmap, err error) {
	// The keys are listed first, so that few uploads in flight are among them.
	stored, _, readErr := listEvidenceKeys(r.store)
	if readErr != nil { // A read fault may hide keys. The others need not wait for its end.
		if stored, _, err = r.store.ListKeys(); err != nil {
			return nil, err
		}
	}
	states, err := r.LoadStates(ctx)
	if err != nil {
		return nil, err
	}
	volume, isSkipped := r.Volume(), map[uint32]bool{r.id: true}
	var peerErr error
	for key := range stored.Subtract(states.Committed).Subtract(states.Deleted).Keys() {
		if states.RestartCount == 0 && key >= r.getKeyFloor() {
			break // The log may lack the grant.
		}
		local, localErr := copies.Identify(r.digestScheme, r.store, key)
		if errors.Is(localErr, storage.ErrUnreadable) {
			readErr = cmp.Or(readErr, localErr)
		}
		hasSameContent := func(member *protocol.VolumeMember) bool {
			if isSkipped[member.Id] || !replicaset.IsInitial(member.Id) {
				return false
			}
			ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
			defer cancel()
			response, callErr := protocol.ListStoredDigests.Call(ctx, r.manager.config.Peers.BulkClient(member.Location.GetAddress()), &protocol.ListStoredDigestsRequest{
				Disk: member.Disk, Volume: volume.Id, Replica: member.Id, Keys: []uint32{key}, Format: volume.Format, Secret: volume.Secret,
			})
			peerErr, isSkipped[member.Id] = cmp.Or(peerErr, callErr), callErr != nil
			return slices.EqualFunc(response.GetDigests(), [][]byte{local}, bytes.Equal)
		}
		if localErr == nil && (r.WasVerified(key) || r.disk.catalog.GetMark(r.volumeID, key) == catalog.ComputeMark(local) ||
			slices.ContainsFunc(volume.Replicas, func(member *protocol.VolumeMember) bool {
				return hasSameContent(member) && !r.origin.isOpenSinceCreation.Load()
			}) ||
			peerErr != nil && states.RestartCount > 0) {
			interrupted.Add(key)
		}
	}
	if readErr == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.confirmation.interruptedRestartCount = states.RestartCount
	}
	return interrupted, cmp.Or(readErr, peerErr)
}

// LogRepeatFailure reports that an interrupted upload keeps failing with err.
func (r *Replica) LogRepeatFailure(err error) {
	r.manager.config.Logger.Warn("repeat an interrupted upload", "volume", r.volumeID, "error", err)
}
