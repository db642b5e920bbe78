package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A displaced copy, or one that a retired replica still stores, may be the last intact one of a saved file. Its server offers it to the volume's replicas. A repair uses it if it has the
// saved digest and no replica can supply the content, and storage then checks the result against the file's checksum.

const offerLifetime = 3 * erasureRetryInterval

type offeredContent struct {
	file uint64
	// digest is zero for the committed content, whatever its digest.
	digest storage.Digest
}

type copyOffer struct {
	address    string
	content    contentID
	expiryTime time.Time
}

func (m *Manager) offerDisplacedCopy(ctx context.Context, offer *protocol.DisplacedCopyOffer) error {
	volumes, err := m.session.FindVolumes(ctx, []uint32{offer.Volume})
	m.sendOffer(volumes[offer.Volume], offer)
	return err
}

// offerUnheldCopies calls offerUnidentifiedCopies for those keys of unheld whose copy in the retired store is known to be saved.
func (m *Manager) offerUnheldCopies(d *disk, store *storage.ReplicaStore, volume *protocol.Volume, unheld bitmap.Bitmap) {
	scheme := digest.NewScheme(volume.FormatVersion(), volume.Secret)
	for keys := range slices.Chunk(slices.Collect(unheld.Keys()), comparisonPageLength) {
		local := map[uint32]contentID{}
		for _, key := range keys {
			found, err := identifyCopy(scheme, store, key)
			if err == nil && d.isSavedContent(store, key, found.getDigest()) {
				local[key] = found
			}
		}
		if err := m.offerUnidentifiedCopies(volume, local, comparisonTimeout); err != nil && !errors.Is(err, errUnidentifiedCopies) {
			return // A replica has not answered. The caller keeps the store, and retries.
		}
	}
}

func (m *Manager) sendOffer(volume *protocol.Volume, offer *protocol.DisplacedCopyOffer) {
	for _, member := range volume.GetReplicas() {
		protocol.OfferDisplacedCopy.Send(m.config.Peers.Client(member.Location.GetAddress()), offer)
	}
}

func (m *Manager) recordOffer(_ context.Context, offer *protocol.DisplacedCopyOffer) (*protocol.Empty, error) {
	r := m.Get(offer.Volume)
	if r == nil || len(offer.Digest) < digestSize || !offer.IsCommitted && (r.getMissingCount() == 0 || r.digestScheme.IsWeak()) {
		return new(protocol.Empty), nil
	}
	repairs, now := &m.repairs, time.Now()
	repairs.mutex.Lock()
	defer repairs.mutex.Unlock()
	if repairs.offers == nil {
		repairs.offers = map[offeredContent]copyOffer{}
	}
	if now.Sub(repairs.offerPruneTime) > offerLifetime {
		maps.DeleteFunc(repairs.offers, func(_ offeredContent, offer copyOffer) bool { return now.After(offer.expiryTime) })
		repairs.offerPruneTime = now
	}
	content := offeredContent{protocol.PackFile(offer.Volume, offer.Key), storage.Digest(offer.Digest)}
	repairs.offers[content] = copyOffer{strings.Clone(offer.Address), bytes.Clone(offer.Digest), now.Add(offerLifetime)}
	if offer.IsCommitted {
		repairs.offers[offeredContent{file: content.file}] = repairs.offers[content]
	}
	return new(protocol.Empty), nil
}

func (s *repairSet) findOffer(content offeredContent) (offer copyOffer, isValid bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offer = s.offers[content]
	return offer, !time.Now().After(offer.expiryTime)
}

// openCommittedOffer returns the committed content of key at a retired replica, or nil if none is offered or this replica has evidence against it.
func (r *Replica) openCommittedOffer(ctx context.Context, key uint32, throttle storage.Throttle) *File {
	offer, isValid := r.manager.repairs.findOffer(offeredContent{file: r.packFile(key)})
	if !isValid || !bytes.HasPrefix(offer.content, r.getPinned(key)) || r.contradictsMark(key, offer.content.getDigest()) || slices.Contains(r.Volume().DisputedKeys, key) {
		return nil
	}
	response := r.manager.readOfferedCopy(ctx, &protocol.ReadCopyRequest{Volume: r.volumeID, Key: key, Digest: offer.content[:digestSize]})
	if len(response.GetDigest()) != digestSize {
		return nil
	}
	file := r.newRemoteFile(key, response, true)
	// The keyed digest also excludes a file of another volume with this id.
	if sum, err := file.computeSum(ctx, throttle); err != nil || !bytes.HasSuffix(offer.content, sum.Keyed[:]) {
		return nil
	}
	return file
}

// readOfferedCopy returns a response with a prefix of the range of request, or nil.
func (m *Manager) readOfferedCopy(ctx context.Context, request *protocol.ReadCopyRequest) *protocol.ReadCopyResponse {
	offer, isValid := m.repairs.findOffer(offeredContent{protocol.PackFile(request.Volume, request.Key), storage.Digest(request.Digest)})
	if !isValid {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	response, _ := protocol.ReadDisplacedCopy.Call(ctx, m.config.Peers.BulkClient(offer.address), request) // The caller reports the replicas' error.
	return response
}

func (m *Manager) readDisplacedCopy(_ context.Context, request *protocol.ReadCopyRequest) (*protocol.ReadCopyResponse, error) {
	name := fmt.Sprintf(displacedNameFormat, request.Volume, request.Key, request.Digest)
	err := fs.ErrNotExist
	for _, d := range m.listLoadedDisks() {
		if response := d.readStoredCopy(request); response != nil {
			return response, nil
		}
		var content []byte
		if content, err = d.readFileRange(name, int64(request.Offset), min(request.Length, protocol.MaxInlineSize)); err == nil {
			return &protocol.ReadCopyResponse{Content: content}, nil
		}
	}
	return nil, rpc.Errorf(rpc.Misdirected, "read %s: %v", name, err)
}

// readStoredCopy returns the attributes and a prefix of the range of request from any store with that content, or nil.
func (d *disk) readStoredCopy(request *protocol.ReadCopyRequest) *protocol.ReadCopyResponse {
	for _, store := range d.ListReplicas() {
		if store.ID().Volume != request.Volume {
			continue
		}
		reader, err := store.Open(request.Key)
		if err != nil {
			continue
		}
		response := describeCopy(reader.Info())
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

func (d *disk) readFileRange(name string, offset int64, length uint64) ([]byte, error) {
	file, err := d.Guard().OpenRemovableFile(filepath.Join(d.Directory(), name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content := make([]byte, length)
	count, err := file.ReadAt(content, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return content[:count], err
}
