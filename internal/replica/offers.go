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
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// A displaced copy, or one that a retired replica still stores, may be the last intact one of a saved file. Its server offers it to the volume's replicas. A repair uses it if it has the
// saved digest and no replica can supply the content, and storage then checks the result against the file's checksum.

const offerLifetime = 3 * erasureRetryInterval

type offeredContent struct {
	file   uint64
	digest storage.Digest
}

type copyOffer struct {
	address    string
	expiryTime time.Time
}

func (m *Manager) offerDisplacedCopy(ctx context.Context, offer *protocol.DisplacedCopyOffer) error {
	volumes, err := m.session.FindVolumes(ctx, []uint32{offer.Volume})
	m.sendOffer(volumes[offer.Volume], offer)
	return err
}

func (m *Manager) sendOffer(volume *protocol.Volume, offer *protocol.DisplacedCopyOffer) {
	for _, member := range volume.GetReplicas() {
		protocol.OfferDisplacedCopy.Send(m.config.Peers.Client(member.Location.GetAddress()), offer)
	}
}

func (m *Manager) recordOffer(_ context.Context, offer *protocol.DisplacedCopyOffer) (*protocol.Empty, error) {
	if r := m.Get(offer.Volume); r == nil || r.getMissingCount() == 0 || r.digestScheme.IsWeak() || len(offer.Digest) != digestSize {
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
	repairs.offers[content] = copyOffer{strings.Clone(offer.Address), now.Add(offerLifetime)}
	return new(protocol.Empty), nil
}

// readOfferedCopy returns a prefix of the range of request, or nil.
func (m *Manager) readOfferedCopy(ctx context.Context, request *protocol.ReadCopyRequest) []byte {
	m.repairs.mutex.Lock()
	offer := m.repairs.offers[offeredContent{protocol.PackFile(request.Volume, request.Key), storage.Digest(request.Digest)}]
	m.repairs.mutex.Unlock()
	if time.Now().After(offer.expiryTime) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	response, _ := protocol.ReadDisplacedCopy.Call(ctx, m.config.Peers.BulkClient(offer.address), request) // The caller reports the replicas' error.
	return response.GetContent()
}

func (m *Manager) readDisplacedCopy(_ context.Context, request *protocol.ReadCopyRequest) (*protocol.ReadCopyResponse, error) {
	name := fmt.Sprintf(displacedNameFormat, request.Volume, request.Key, request.Digest)
	err := fs.ErrNotExist
	for _, d := range m.listLoadedDisks() {
		content := d.readStoredCopy(request)
		if content != nil {
			return &protocol.ReadCopyResponse{Content: content}, nil
		}
		if content, err = d.readFileRange(name, int64(request.Offset), min(request.Length, protocol.MaxInlineSize)); err == nil {
			return &protocol.ReadCopyResponse{Content: content}, nil
		}
	}
	return nil, rpc.Errorf(rpc.Misdirected, "read %s: %v", name, err)
}

// readStoredCopy returns a prefix of the range of request from any store with that content, or nil.
func (d *disk) readStoredCopy(request *protocol.ReadCopyRequest) (content []byte) {
	for _, store := range d.ListReplicas() {
		if store.ID().Volume != request.Volume || content != nil {
			continue
		}
		if reader, err := store.Open(request.Key); err == nil {
			info := reader.Info()
			if prefix, err := reader.Next(int64(request.Offset), int64(min(request.Length, protocol.MaxInlineSize))); err == nil && bytes.Equal(info.Digest[:], request.Digest) {
				content = bytes.Clone(prefix)
			}
			reader.Close()
		}
	}
	return content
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
