// Package serve serves the ids of SeaweedFS at a volume server. Until a volume is switched, it
// forwards their reads and deletes to the old cluster. Afterwards it translates them, with the
// volume's map, to the ids of ordinary files. docs/imports.md has the protocol.
package serve

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/proxy"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// maxAttemptCount bounds how often a request follows a change of its volume.
const maxAttemptCount = 5

// errAwaitsImport marks the NotFound of a volume that an import may still bring.
var errAwaitsImport = errors.New("its import has not begun")

// Metadata is the part of *session.Session that a Service uses.
type Metadata interface {
	LookupImport(ctx context.Context, request *protocol.LookupImportRequest) (*protocol.LookupImportResponse, error)
	ChangeImport(ctx context.Context, request *protocol.ChangeImportRequest) (*protocol.ChangeImportResponse, error)
	GetClusterVersion() version.Cluster
	GetImportSettings() *protocol.ImportSettings
	HasMetadataNodeBelow(ctx context.Context, expected version.Cluster) bool
}

// Files reaches the files of parts by their ordinary ids.
type Files interface {
	// WaitForBarrier returns the barrier for the files that one request opens. They reflect the deletes that preceded it.
	WaitForBarrier(ctx context.Context) (*metaclient.Barrier, error)
	OpenFile(ctx context.Context, barrier *metaclient.Barrier, id fileid.ID, expected blobapi.Range) (blobapi.File, error)
	// OpenInternally opens a map or a guard. No client delays its closing, so it may take memory that downloads may not.
	OpenInternally(ctx context.Context, barrier *metaclient.Barrier, id fileid.ID) (blobapi.File, error)
	DeleteFile(ctx context.Context, id fileid.ID) (size int64, err error)
	// GetLocalState returns the state that this server's replica of part has, or nil without one.
	GetLocalState(part uint32) *protocol.ImportState
	// ReadStoredMap is replica.Manager.ReadStoredMap.
	ReadStoredMap(source uint32, mapFile uint64) []byte
	// RequireLocal fails with Misdirected unless this server has a replica of part.
	RequireLocal(ctx context.Context, part uint32) error
	// RequireDropped looks a part up for protocol.CheckPartDropped.
	RequireDropped(ctx context.Context, part uint32) error
}

// Service is safe for concurrent use.
type Service struct {
	metadata Metadata
	files    Files
	buffers  *bufferpool.Budget
	old      *proxy.Client
	// volumes has a *switchedVolume by reserved id, for those of which this server had a part.
	volumes sync.Map
	leases  protocol.LeaseObserver
	// refusedMaps has, by map file, the ImportState.Revision at which checkRestorable found garbage in it.
	refusedMaps sync.Map

	// versionMutex guards the last result of Metadata.HasMetadataNodeBelow.
	versionMutex     sync.Mutex
	versionCheckTime time.Time
	hasOlderNode     bool
}

// New returns a service that charges the reads from the old cluster to buffers. The caller closes it.
func New(metadata Metadata, files Files, buffers *bufferpool.Budget) *Service {
	return &Service{metadata: metadata, files: files, buffers: buffers, old: proxy.New()}
}

// Close closes the connections to the old cluster.
func (s *Service) Close() { s.old.Close() }

func (s *Service) lookUpImport(ctx context.Context, request *protocol.LookupImportRequest) (*protocol.LookupImportResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	return s.metadata.LookupImport(ctx, request)
}

func (s *Service) changeImport(ctx context.Context, request *protocol.ChangeImportRequest) error {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	_, err := s.metadata.ChangeImport(ctx, request)
	return err
}

// route says who serves a file. Exactly one of switched and forwarded is set.
type route struct {
	switched  *switchedVolume
	forwarded *protocol.LookupImportResponse
	// isDeleted is set if the delete of the file is recorded.
	isDeleted bool
}

func (r route) getState() *protocol.ImportState {
	if r.switched != nil {
		return r.switched.state
	}
	return r.forwarded.State
}

// isSame reports whether r and other give the same answers.
func (r route) isSame(other route) bool {
	if r.switched == nil || other.switched == nil {
		return r.switched == other.switched
	}
	return r.switched.state.MapVersion == other.switched.state.MapVersion && len(r.switched.signers) >= len(other.switched.signers)
}

// findRoute may return an outdated map. Its file is then deleted, so using it fails.
func (s *Service) findRoute(ctx context.Context, needle fileid.Needle) (route, error) {
	// Only the metadata nodes search the archives.
	if volume := s.getCachedVolume(needle.Volume); volume != nil && volume.state.ArchiveCount == 0 {
		return route{switched: volume, isDeleted: volume.state.HasDeleted(needle.Key, needle.Cookie)}, nil
	}
	return s.lookUpRoute(ctx, needle)
}

// getCachedVolume returns nil unless this server still has a part of the volume, and knows neither a later map
// nor a later recovery, which may have added recorded deletes.
func (s *Service) getCachedVolume(source uint32) *switchedVolume {
	if cached, found := s.volumes.Load(source); found {
		volume := cached.(*switchedVolume)
		if local := s.files.GetLocalState(volume.localPart); local != nil && local.MapVersion <= volume.state.MapVersion &&
			local.Revision/protocol.EpochsPerRecovery <= volume.state.Revision/protocol.EpochsPerRecovery {
			return volume
		}
		s.volumes.CompareAndDelete(source, cached)
	}
	return nil
}

// lookUpVolume is linearizable. It fails for a volume that is neither forwarded nor switched.
// A state with knownMapVersion lacks its deletes.
func (s *Service) lookUpVolume(ctx context.Context, needle fileid.Needle, knownMapVersion uint64) (*protocol.LookupImportResponse, error) {
	response, err := s.lookUpImport(ctx, &protocol.LookupImportRequest{
		Source: needle.Volume, NeedleKey: &needle.Key, Cookie: needle.Cookie, KnownMapVersion: knownMapVersion,
	})
	if err != nil {
		return nil, err
	}
	if response.AwaitsImport() {
		return nil, rpc.Errorf(rpc.NotFound, "volume id %d not found: it is reserved, and %w", needle.Volume, errAwaitsImport)
	}
	response.IsDeleted = response.IsDeleted || response.State.HasDeleted(needle.Key, needle.Cookie)
	return response, response.CheckServed(needle.Volume)
}

// lookUpRoute is linearizable.
func (s *Service) lookUpRoute(ctx context.Context, needle fileid.Needle) (route, error) {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	cached, knownMapVersion := s.getCachedVolume(needle.Volume), uint64(0)
	if cached != nil {
		knownMapVersion = cached.state.MapVersion
	}
	response, err := s.lookUpVolume(ctx, needle, knownMapVersion)
	if err != nil || response.IsForwarded() {
		return route{forwarded: response, isDeleted: response.GetIsDeleted()}, err
	}
	if cached != nil && knownMapVersion >= response.State.MapVersion {
		if cached.hasParts(response.Parts) {
			return route{switched: cached, isDeleted: response.IsDeleted}, nil
		}
		s.volumes.CompareAndDelete(needle.Volume, cached)
		return s.lookUpRoute(ctx, needle)
	}
	volume, err := newLocalVolume(ctx, s.files, response)
	if err == nil {
		s.volumes.Store(needle.Volume, volume)
	}
	return route{switched: volume, isDeleted: response.IsDeleted}, err
}

// router finds the route of a file at first, and again after an attempt.
type router struct {
	find, lookUp func(ctx context.Context, needle fileid.Needle) (route, error)
}

// getLocalRouter refuses a switched volume of which this server has no part.
func (s *Service) getLocalRouter() router { return router{s.findRoute, s.lookUpRoute} }

// followRoute calls attempt until it reports a final outcome, or the volume has the same route after the call as before.
func (r router) followRoute(ctx context.Context, needle fileid.Needle, attempt func(route) (isFinal bool, err error)) error {
	current, err := r.find(ctx, needle)
	if err != nil {
		return err
	}
	for range maxAttemptCount {
		isFinal, attemptErr := attempt(current)
		if isFinal {
			return attemptErr
		}
		next, err := r.lookUp(ctx, needle)
		if err != nil {
			return err
		} else if next.isSame(current) {
			return attemptErr
		}
		current = next
	}
	return rpc.Errorf(rpc.Unavailable, "the map of volume %d keeps changing", needle.Volume)
}

// Open is blobapi.Backend.OpenFile.
func (s *Service) Open(ctx context.Context, needle fileid.Needle, expected blobapi.Range) (file blobapi.File, err error) {
	err = s.getLocalRouter().followRoute(ctx, needle, func(r route) (isFinal bool, err error) {
		if r.isDeleted {
			return true, errDeleted
		}
		if r.switched != nil {
			file, err = r.switched.open(ctx, needle, expected)
			// A later map may have replaced this one, or the file.
			return rpc.CodeOf(err) != rpc.NotFound && !mayBeOutdated(err) || errors.Is(err, errNotInMap), err
		}
		// The old cluster may have lost the volume after a switch.
		file, err = s.openForwarded(ctx, r.forwarded, needle, expected)
		return err == nil, err
	})
	if rpc.CodeOf(err) == rpc.NotFound && !strings.HasSuffix(err.Error(), rpc.DeletedMarker) && !s.metadata.GetImportSettings().GetIsFinished() {
		err = fmt.Errorf("%w; %s", err, rpc.ImportableMarker)
	}
	return file, err
}

func (s *Service) openForwarded(ctx context.Context, volume *protocol.LookupImportResponse, needle fileid.Needle, expected blobapi.Range) (blobapi.File, error) {
	return openBuffered(s.buffers, 2*proxy.BufferSize, bufferpool.ShareStream, func() (source, error) {
		return s.old.Open(ctx, volume.Settings.OldMasters, needle, expected)
	})
}
