package read

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

// A quarantined copy, or one that a retired replica still stores, may be the last intact one of a saved file. Its server offers it to the volume's replicas. A repair uses it if it has the
// saved digest and no replica can supply the content, and storage then checks the result against the file's checksum.

// OfferInterval is how often a server must repeat its offers.
const OfferInterval = 30 * time.Second

const offerLifetime = 3 * OfferInterval

// errOfferedForStripe is the cause of a repair that copies a file to the store of an index replica, unless its stripe supplies it.
var errOfferedForStripe = fmt.Errorf("%w: a retired replica has found the file unreadable in the stripe", storage.ErrCorrupt)

// offerSet has the offers of other servers.
type offerSet struct {
	mutex     sync.Mutex
	offers    map[offeredContent]copyOffer
	pruneTime time.Time
}

type offeredContent struct {
	file uint64
	// digest is zero for the committed content, whatever its digest.
	digest storage.Digest
}

type copyOffer struct {
	address    string
	content    copystate.ContentID
	expiryTime time.Time
}

func (s *Service) recordOffer(_ context.Context, offer *protocol.DisplacedCopyOffer) (*protocol.Empty, error) {
	r := s.manager.Get(offer.Volume)
	if r == nil || len(offer.Digest) < copystate.DigestSize || !offer.IsCommitted && (r.GetMissingCount() == 0 || r.DigestScheme().IsWeak()) {
		return new(protocol.Empty), nil
	}
	set, now := &s.offers, time.Now()
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.offers == nil {
		set.offers = map[offeredContent]copyOffer{}
	}
	if now.Sub(set.pruneTime) > offerLifetime {
		maps.DeleteFunc(set.offers, func(_ offeredContent, offer copyOffer) bool { return now.After(offer.expiryTime) })
		set.pruneTime = now
	}
	content := offeredContent{protocol.PackFile(offer.Volume, offer.Key), storage.Digest(offer.Digest)}
	set.offers[content] = copyOffer{strings.Clone(offer.Address), bytes.Clone(offer.Digest), now.Add(offerLifetime)}
	if offer.IsCommitted {
		set.offers[offeredContent{file: content.file}] = set.offers[content]
		if r.IsIndex() { // Only the offer says that the stripe may be unable to supply the file.
			r.RequestRepair(offer.Key, errOfferedForStripe)
		}
	}
	return new(protocol.Empty), nil
}

func (s *offerSet) findOffer(content offeredContent) (offer copyOffer, isValid bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	offer = s.offers[content]
	return offer, !time.Now().After(offer.expiryTime)
}

// OpenCommittedOffer returns the committed content of key at a retired replica, or nil if none is offered or this replica has evidence against it.
func (r Reader) OpenCommittedOffer(ctx context.Context, key uint32, throttle storage.Throttle) *File {
	offer, isValid := r.service.offers.findOffer(offeredContent{file: r.PackFile(key)})
	if !isValid || !bytes.HasPrefix(offer.content, r.GetPinned(key)) || r.ContradictsMark(key, offer.content.Digest()) || slices.Contains(r.Volume().DisputedKeys, key) {
		return nil
	}
	response := r.service.readOfferedCopy(ctx, &protocol.ReadCopyRequest{Volume: r.VolumeID(), Key: key, Digest: offer.content[:copystate.DigestSize]})
	if len(response.GetDigest()) != copystate.DigestSize {
		return nil
	}
	file := r.newRemoteFile(key, response, true)
	// The keyed digest also excludes a file of another volume with this id.
	if sum, err := file.ComputeSum(ctx, throttle); err != nil || !bytes.HasSuffix(offer.content, sum.Keyed[:]) {
		return nil
	}
	return file
}

// readOfferedCopy returns a response with a prefix of the range of request, or nil.
func (s *Service) readOfferedCopy(ctx context.Context, request *protocol.ReadCopyRequest) *protocol.ReadCopyResponse {
	offer, isValid := s.offers.findOffer(offeredContent{protocol.PackFile(request.Volume, request.Key), storage.Digest(request.Digest)})
	if !isValid {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, copyTimeout)
	defer cancel()
	response, _ := protocol.ReadDisplacedCopy.Call(ctx, s.config.Peers.BulkClient(offer.address), request) // The caller reports the replicas' error.
	return response
}
