package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/session"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// MayHaveLostCommits reports whether both this server and a majority of the metadata nodes have restarted while the
// volume was open. If the log lost its last commits in that outage, no process and no position remembers them.
func (r *Replica) MayHaveLostCommits() bool {
	volume := r.Volume()
	return volume.KeepsUncommitted && volume.Import == nil && r.hasFencedEarlierVotes()
}

// ListInterruptedUploads returns the uncommitted keys from before this server's start for which another replica has the
// same content, so that they may have got 201. With an error, it returns those that it has found.
func (r *Replica) ListInterruptedUploads(ctx context.Context) (interrupted storage.Bitmap, err error) {
	states, err := r.LoadStates(ctx)
	if err != nil {
		return nil, err
	}
	stored, _, err := listEvidenceKeys(r.store)
	if err != nil { // A read fault may hide keys. The others need not wait for its end.
		var listErr error
		if stored, _, listErr = r.store.ListKeys(); listErr != nil {
			return nil, listErr
		}
	}
	volume, keyFloor, isSkipped := r.Volume(), r.getKeyFloor(), map[uint32]bool{r.id: true}
	for key := range stored.Subtract(states.Committed).Subtract(states.Deleted).Keys() {
		if key >= keyFloor {
			break
		}
		local, localErr := identifyCopy(r.digestScheme, r.store, key)
		if errors.Is(localErr, storage.ErrUnreadable) {
			err = cmp.Or(err, localErr)
		}
		hasSameContent := func(member *protocol.VolumeMember) bool {
			if isSkipped[member.Id] {
				return false
			}
			ctx, cancel := context.WithTimeout(ctx, session.RequestTimeout)
			defer cancel()
			response, callErr := protocol.ListStoredDigests.Call(ctx, r.manager.config.Peers.BulkClient(member.Location.GetAddress()), &protocol.ListStoredDigestsRequest{
				Disk: member.Disk, Volume: volume.Id, Replica: member.Id, Keys: []uint32{key}, Format: volume.Format, Secret: volume.Secret,
			})
			err, isSkipped[member.Id] = cmp.Or(err, callErr), callErr != nil
			return slices.EqualFunc(response.GetDigests(), [][]byte{local}, bytes.Equal)
		}
		if localErr == nil && slices.ContainsFunc(volume.Replicas, hasSameContent) {
			interrupted.Add(key)
		}
	}
	return interrupted, err
}
