package controller

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// filePageSize ids take about a millisecond to sign.
const filePageSize = 32 << 10

func (c *Controller) listFiles(ctx context.Context, request *protocol.ListFilesRequest) (*protocol.ListFilesResponse, error) {
	if err := c.catchUp(ctx); err != nil {
		return nil, err
	}
	startVolume, startKey := protocol.UnpackFile(request.Start)
	response, remainingCount := &protocol.ListFilesResponse{OmitsHeldFiles: request.OmitsHeldFiles}, filePageSize
	volumes := c.state.ListVolumes(max(startVolume, 1)-1, volumePageSize)
	response.AwaitsConfirmation = c.config.IsHistoryConfirmed != nil && !c.config.IsHistoryConfirmed()
	response.MayLackVolumes = c.state.HasUnseenVolumes() || response.AwaitsConfirmation
	response.IsRestoring = c.state.IsRestoring()
	for _, volume := range volumes {
		if !collection.IsListed(volume.Class.Collection, request) {
			continue
		}
		if status, found := c.state.GetVolumeStatus(volume.ID); found && (volume.MayLackFiles || !c.state.IsVolumeConfirmed(status)) {
			response.UncertainVolumes = append(response.UncertainVolumes, volume.ID)
			response.AwaitsConfirmation = response.AwaitsConfirmation || !c.state.IsVolumeConfirmed(status)
		}
		if volume.Import != nil {
			continue // Only its map has the ids of its files.
		}
		if !request.OmitsHeldFiles && volume.IsRebuilt() && len(c.state.ListKeysWithoutHolder(volume.ID, 0, 1)) > 0 {
			response.UndecidedVolumes = append(response.UndecidedVolumes, volume.ID)
		}
		if volume.ID != startVolume {
			startKey = 0
		}
		listKeys := c.state.ListKeysWithoutHolder
		if !request.OmitsHeldFiles || request.IncludesUndecodableFiles && len(c.listLostShards(volume)) > 0 {
			listKeys = c.state.ListLiveKeys
		}
		keys := listKeys(volume.ID, startKey, remainingCount)
		if len(keys) == 0 {
			continue
		}
		listed, signer := &protocol.ListedFiles{Volume: volume.ID, Keys: keys, Macs: make([]uint64, len(keys))}, fileid.NewSigner(volume.ID, volume.Secret[:])
		for index, key := range keys {
			id := signer.Sign(key, 1)
			listed.Macs[index] = id.MAC
			if _, isDisputed := slices.BinarySearch(volume.DisputedKeys, key); isDisputed && !volume.IsWaived {
				response.DisputedIds = append(response.DisputedIds, id.String())
			}
		}
		response.Volumes = append(response.Volumes, listed)
		remainingCount -= len(keys)
		if remainingCount == 0 {
			response.NextStart = protocol.PackFile(volume.ID, keys[len(keys)-1]+1)
			return response, nil
		}
	}
	if len(volumes) == volumePageSize {
		response.NextStart = protocol.PackFile(volumes[len(volumes)-1].ID+1, 0)
	}
	return response, nil
}
