package client

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxCachedVolumes bounds the location cache to about 100 MB.
const maxCachedVolumes = 1 << 20

// Location is a volume server, as host:port.
type Location struct {
	Address string
	// PublicAddress is the address for URLs that are given to browsers.
	PublicAddress string
}

func newLocations(locations []*protocol.Location) []Location {
	converted := make([]Location, len(locations))
	for index, location := range locations {
		converted[index] = Location{Address: location.GetAddress(), PublicAddress: location.GetPublicHost()}
	}
	return converted
}

// Lookup returns the replicas of a saved file, or ErrNotFound. It is linearizable.
func (c *Client) Lookup(ctx context.Context, id string) ([]Location, error) {
	parsed, err := parseID(id)
	if err != nil {
		return nil, exportError("lookup", err)
	}
	return c.findLocations(ctx, id, parsed.Key(), &protocol.LookupRequest{Volume: parsed.Volume, FileId: id})
}

// LookupVolume returns the replicas of a volume, or ErrNotFound. It is linearizable.
func (c *Client) LookupVolume(ctx context.Context, volume uint32) ([]Location, error) {
	return c.findLocations(ctx, "volume", 0, &protocol.LookupRequest{Volume: volume})
}

func (c *Client) findLocations(ctx context.Context, subject string, key uint32, request *protocol.LookupRequest) ([]Location, error) {
	var response *protocol.LookupResponse
	// All lookups need the same nodes, but one can fail for its file alone.
	scope := callScope{kind: callLookup, fileKey: request.Volume<<16 ^ key}
	err := c.retry(ctx, scope, func() (err error) {
		response, err = c.lookUp(ctx, request)
		return err
	})
	if err != nil {
		return nil, exportError("lookup "+subject, err)
	}
	return newLocations(response.Locations), nil
}

// errVolumeDropped is a NotFound that Delete can tell from an id that never existed.
var errVolumeDropped = rpc.Errorf(rpc.NotFound, "the volume was dropped, so "+rpc.DeletedMarker)

func (c *Client) lookUp(ctx context.Context, request *protocol.LookupRequest) (*protocol.LookupResponse, error) {
	response, err := protocol.Lookup.CallAny(ctx, c.metadata, request)
	if err == nil && response.Dropped {
		return nil, errVolumeDropped
	}
	return response, err
}

// unresponsiveEntryLifetime is how long a cached list is used while one of its servers is unresponsive.
const unresponsiveEntryLifetime = 5 * time.Second

// slowCallDelay leaves time for a lookup and another call within the promised second.
const slowCallDelay = 600 * time.Millisecond

// maxRefreshCount bounds the lookups in progress that replace a list which may still be right. Without it, a zone's outage or
// slow metadata nodes would add a lookup to most reads. See journal/two-thousand-servers.md.
const maxRefreshCount = 4

// locationCache maps volume ids to replicas. A server without the volume answers Misdirected,
// but one that was drained and stopped does not answer, so its entries expire.
type locationCache struct {
	mutex        sync.RWMutex
	volumes      map[uint32]locationEntry
	refreshCount atomic.Int32

	hotFiles hotFiles
}

type locationEntry struct {
	// repeated has the list twice in a row, so that every rotation is a subslice.
	repeated []*rpc.Client
	storedAt time.Time
	// hasFailed is set after a call to these replicas has failed.
	hasFailed bool
}

func (e locationEntry) isSuspect() bool {
	return e.hasFailed || slices.ContainsFunc(e.repeated, func(replica *rpc.Client) bool { return !replica.IsResponsive() }) &&
		time.Since(e.storedAt) > unresponsiveEntryLifetime
}

// get returns nil unless a list is cached, and is not suspect.
func (l *locationCache) get(volume uint32) []*rpc.Client {
	if entry := l.getEntry(volume); !entry.isSuspect() {
		return entry.repeated
	}
	return nil
}

func (l *locationCache) getEntry(volume uint32) locationEntry {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.volumes[volume]
}

// refresh returns the result of locate, or the list of entry if too many refreshes are in progress.
func (l *locationCache) refresh(entry locationEntry, locate func() ([]*rpc.Client, error)) ([]*rpc.Client, error) {
	if entry.repeated == nil {
		return locate()
	}
	defer l.refreshCount.Add(-1)
	if l.refreshCount.Add(1) > maxRefreshCount {
		return entry.repeated, nil
	}
	return locate()
}

func (l *locationCache) markFailed(volume uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if entry, found := l.volumes[volume]; found {
		entry.hasFailed = true
		l.volumes[volume] = entry
	}
}

func (l *locationCache) set(volume uint32, replicas []*rpc.Client) []*rpc.Client {
	sorted := slices.SortedFunc(slices.Values(replicas), func(a, b *rpc.Client) int { return strings.Compare(a.Address(), b.Address()) })
	repeated := slices.Repeat(sorted, 2)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.volumes == nil || len(l.volumes) >= maxCachedVolumes {
		l.volumes = map[uint32]locationEntry{}
	}
	l.volumes[volume] = locationEntry{repeated: repeated, storedAt: time.Now()}
	return repeated
}

func (l *locationCache) remove(volume uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.volumes, volume)
}

func (c *Client) connect(locations []Location) []*rpc.Client {
	replicas := make([]*rpc.Client, len(locations))
	for index, location := range locations {
		replicas[index] = c.pool.Client(location.Address)
	}
	return replicas
}

// orderReplicas rotates a list from the location cache. The key picks the first replica, which spreads the load.
// The list is sorted by address, so all clients pick the same one, and that has a new photo in its page cache.
func orderReplicas(repeated []*rpc.Client, id fileid.ID) []*rpc.Client {
	count := len(repeated) / 2
	return repeated[int(id.Key())%max(count, 1):][:count]
}

// watchLocations returns a context that ends if a call is slow, and a lookup then shows replicas that it does not
// know. The others may have been replaced while nothing used the volume. The caller calls stop.
func (c *Client) watchLocations(ctx context.Context, volume uint32, replicas []*rpc.Client) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(slowCallDelay, func() {
		entry := c.locations.getEntry(volume)
		current := entry.repeated
		if time.Since(entry.storedAt) >= slowCallDelay {
			if repeated, err := c.locations.refresh(entry, func() ([]*rpc.Client, error) { return c.locateForRead(ctx, volume) }); err == nil {
				current = repeated
			}
		}
		if slices.ContainsFunc(current, func(replica *rpc.Client) bool { return !slices.Contains(replicas, replica) }) {
			cancel()
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel()
	}
}

// callReplicas retries attempt with the replicas of a file, and looks them up again after each failure.
func (c *Client) callReplicas(ctx context.Context, kind callKind, id fileid.ID, attempt func([]*rpc.Client) error) error {
	return c.transferToReplicas(ctx, newFileScope(kind, id), id, &sendHistory{}, attempt)
}

// transferToReplicas is callReplicas for an attempt that records its transfers in sends. The key of id selects the first replica.
func (c *Client) transferToReplicas(ctx context.Context, scope callScope, id fileid.ID, sends *sendHistory, attempt func([]*rpc.Client) error) error {
	return c.retryTransfer(ctx, scope, sends, isTransient, func() error {
		entry := c.locations.getEntry(id.Volume)
		repeated := entry.repeated
		if repeated == nil || entry.isSuspect() {
			locate := c.locateForRead
			if scope.kind == callUpload || scope.kind == callDelete { // These need the metadata nodes anyway.
				locate = c.lookUpReplicas
			}
			var err error
			if repeated, err = c.locations.refresh(entry, func() ([]*rpc.Client, error) { return locate(ctx, id.Volume) }); err != nil {
				return err
			}
		}
		err := attempt(orderReplicas(repeated, id))
		if rpc.CodeOf(err) == rpc.Misdirected {
			c.locations.remove(id.Volume)
		} else if isTransient(err) && (rpc.CodeOf(err) != rpc.Overloaded || rpc.IsDialError(err)) {
			c.locations.markFailed(id.Volume)
		}
		return err
	})
}
