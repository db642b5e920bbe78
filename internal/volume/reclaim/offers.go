package reclaim

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/copies"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

func (s *Service) offerQuarantinedCopy(ctx context.Context, offer *protocol.DisplacedCopyOffer) error {
	volumes, err := s.session.FindVolumes(ctx, []uint32{offer.Volume})
	s.sendOffer(volumes[offer.Volume], offer)
	return err
}

// offerUnheldCopies calls offerUnidentifiedCopies for those keys of unheld whose copy in the retired store is known to be saved.
func (s *Service) offerUnheldCopies(d *replica.Disk, store *storage.ReplicaStore, volume *protocol.Volume, unheld bitmap.Bitmap) {
	scheme := digest.NewScheme(volume.FormatVersion(), volume.Secret)
	for keys := range slices.Chunk(slices.Collect(unheld.Keys()), replica.ComparisonPageLength) {
		local := map[uint32]copystate.ContentID{}
		for _, key := range keys {
			found, err := copies.Identify(scheme, store, key)
			if err == nil && d.IsSavedContent(store, key, found.Digest()) {
				local[key] = found
			}
		}
		if err := s.offerUnidentifiedCopies(volume, local, comparisonTimeout); err != nil && !errors.Is(err, errUnidentifiedCopies) {
			return // A replica has not answered. The caller keeps the store, and retries.
		}
	}
}

func (s *Service) sendOffer(volume *protocol.Volume, offer *protocol.DisplacedCopyOffer) {
	for _, member := range volume.GetReplicas() {
		protocol.OfferDisplacedCopy.Send(s.config.Peers.Client(member.Location.GetAddress()), offer)
	}
}

func (s *Service) serveOfferedCopy(_ context.Context, request *protocol.ReadCopyRequest) (*protocol.ReadCopyResponse, error) {
	err := fs.ErrNotExist
	for _, d := range s.manager.ListLoadedDisks() {
		if response := readStoredCopy(d, request); response != nil {
			return response, nil
		}
		var content []byte
		if content, err = d.Quarantine().ReadRange(request.Volume, request.Key, request.Digest, int64(request.Offset), min(request.Length, protocol.MaxInlineSize)); err == nil {
			return &protocol.ReadCopyResponse{Content: content}, nil
		}
	}
	return nil, rpc.Errorf(rpc.Misdirected, "read the quarantined copy of key %d of volume %d: %v", request.Key, request.Volume, err)
}

// readStoredCopy returns the attributes and a prefix of the range of request from any store with that content, or nil.
func readStoredCopy(d *replica.Disk, request *protocol.ReadCopyRequest) *protocol.ReadCopyResponse {
	for _, store := range d.ListReplicas() {
		if store.ID().Volume != request.Volume {
			continue
		}
		reader, err := store.Open(request.Key)
		if err != nil {
			continue
		}
		response := copies.Describe(reader.Info())
		if request.Length > 0 {
			response.Content, err = reader.Next(int64(request.Offset), int64(min(request.Length, protocol.MaxInlineSize)))
			response.Content = bytes.Clone(response.Content)
		}
		reader.Close()
		if err == nil && bytes.Equal(response.Digest, request.Digest) {
			return response
		}
	}
	return nil
}

var errUnidentifiedCopies = errors.New("the replica is kept until another one has fetched the files that only it can supply")

// offerUnidentifiedCopies fails with errUnidentifiedCopies if no replica of volume can identify its own copy of a key of local. That
// takes an intact header or, under a weak scheme, intact content. Without it, a repair could not use a quarantined copy.
func (s *Service) offerUnidentifiedCopies(volume *protocol.Volume, local map[uint32]copystate.ContentID, timeout time.Duration) error {
	err := s.removeMatchedCopies(volume, local, false, timeout, func(found, _ []byte) bool { return len(found) > 0 })
	if len(local) == 0 {
		return nil
	}
	if err == nil || !volume.IsRebuilt() { // A rebuild may have chosen the other content of a replica that has not answered.
		s.offerStoredCopies(volume, local, true)
	}
	return cmp.Or(err, errUnidentifiedCopies)
}

func (s *Service) offerStoredCopies(volume *protocol.Volume, local map[uint32]copystate.ContentID, isCommitted bool) {
	for key, found := range local {
		s.sendOffer(volume, &protocol.DisplacedCopyOffer{Volume: volume.Id, Key: key, Digest: found, Address: s.session.Address(), IsCommitted: isCommitted})
	}
}
