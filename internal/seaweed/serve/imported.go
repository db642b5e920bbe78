// Package serve serves the ids of SeaweedFS at a volume server. Until the cutover of a volume, it
// forwards their reads and deletes to the old cluster. Afterwards it translates them, with the
// volume's map, to the ids of ordinary files. docs/imports.md has the protocol.
package serve

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/proxy"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// Metadata is the import volume of *metaclient.Session that a Service uses.
type Metadata interface {
	LookupImport(ctx context.Context, request *protocol.LookupImportRequest) (*protocol.LookupImportResponse, error)
	ChangeImport(ctx context.Context, request *protocol.ChangeImportRequest) (*protocol.ChangeImportResponse, error)
	SuspendImport(ctx context.Context, suspendsCutovers bool) error
	GetImportSettings() *protocol.ImportSettings
	MayRefuseCutovers() bool
}

// Files reaches the files of import volumes by their ordinary ids.
type Files interface {
	// WaitForBarrier returns the barrier for the files that one request opens. They reflect the deletes that preceded it.
	WaitForBarrier(ctx context.Context) (*metaclient.Barrier, error)
	OpenFile(ctx context.Context, barrier *metaclient.Barrier, id fileid.ID, expected blobapi.Range) (blobapi.File, error)
	// OpenInternally opens a map or a superseded file. No client delays its closing, so it may take memory that downloads may not.
	OpenInternally(ctx context.Context, barrier *metaclient.Barrier, id fileid.ID) (blobapi.File, error)
	// DeleteFile fails with errDeleted if the import volume is dropped or lost.
	DeleteFile(ctx context.Context, id fileid.ID) (size int64, err error)
	// GetLocalState returns the state that this server's replica of part has, or nil without one.
	GetLocalState(part uint32) *protocol.ImportState
	// RequireLocal fails with Misdirected unless this server has a replica of part.
	RequireLocal(ctx context.Context, part uint32) error
	// RequireDropped looks an import volume up for protocol.CheckPartDropped.
	RequireDropped(ctx context.Context, part uint32) error
}

// Service is safe for concurrent use.
type Service struct {
	metadata Metadata
	files    Files
	buffers  *bufferpool.Budget
	old      *proxy.Client
	// volumes has a *mappedVolume by reserved id, for those of which this server had an import volume.
	volumes sync.Map
	// appliedDeletes has the result of DeleteRecordedFiles by reserved id.
	appliedDeletes sync.Map
	// checkedFiles has the last checkedFiles by reserved id.
	checkedFiles sync.Map
	leases       protocol.LeaseObserver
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

// Open is blobapi.Backend.OpenFile. authorize decides whether the caller may read the files of a class.
func (s *Service) Open(
	ctx context.Context, needle fileid.Needle, expected blobapi.Range, authorize func(*protocol.VolumeClass) error,
) (file blobapi.File, err error) {
	err = s.getLocalRouter().followRoute(ctx, needle, func(r route) (isFinal bool, err error) {
		if err := authorize(r.class); err != nil {
			return true, err
		}
		if r.isDeleted {
			return true, errDeleted
		}
		action, err := r.Decide(importphase.Read)
		if err != nil {
			return true, err
		}
		if action == importphase.UseMap {
			file, err = r.mapped.open(ctx, needle, expected)
			// A later map may have replaced this one, or the file.
			return rpc.CodeOf(err) != rpc.NotFound && !mayBeOutdated(err) || errors.Is(err, errNotInMap), err
		}
		// The old cluster may have lost the volume after its cutover.
		file, err = s.openForwarded(ctx, r.oldMasters, needle, expected)
		if errors.Is(err, proxy.ErrCookieUnchecked) {
			if copied := s.openEmptyCopy(ctx, needle); copied != nil {
				file, err = copied, nil
			}
		}
		return err == nil, err
	})
	if rpc.CodeOf(err) == rpc.NotFound && !strings.HasSuffix(err.Error(), rpc.DeletedMarker) && !s.metadata.GetImportSettings().GetIsFinished() {
		err = fmt.Errorf("%w; %s", err, rpc.ImportableMarker)
	}
	return file, err
}

func (s *Service) openForwarded(ctx context.Context, masters []string, needle fileid.Needle, expected blobapi.Range) (blobapi.File, error) {
	return openBuffered(s.buffers, 2*proxy.BufferSize, bufferpool.ShareStream, func() (source, error) {
		return s.old.Open(ctx, masters, needle, expected)
	})
}

// openEmptyCopy returns the file that a pass has saved under needle, or nil unless that is empty. It proves the cookie
// of an empty forwarded file. A map proves no cookie wrong, since SeaweedFS may have used the key again after the pass.
func (s *Service) openEmptyCopy(ctx context.Context, needle fileid.Needle) blobapi.File {
	r, response, err := s.lookUpVolume(ctx, needle, 0)
	if err != nil || r.isDeleted || r.CheckResumed() != nil || response.State.GetMapFile() == 0 {
		return nil
	}
	file, err := newMappedVolume(s.files, response).open(ctx, needle, blobapi.Range{})
	if err != nil {
		return nil
	} else if file.GetInfo().Size != 0 {
		file.Close()
		return nil
	}
	return file
}
