package volumeserver

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/read"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// openImported is openFile for an id of SeaweedFS.
func (s *Server) openImported(ctx context.Context, id fileid.ID, access readAccess, expected blobapi.Range) (blobapi.File, error) {
	isPrivate := false
	file, err := s.imported.Open(ctx, id.Needle(), expected, func(class *protocol.VolumeClass) error {
		if isPrivate = class.GetIsPrivate(); isPrivate {
			if _, err := s.session.WaitForBarrier(ctx, time.Now().Add(timeouts.Request)); err != nil {
				return err
			}
		}
		_, err := s.authorizeRead(ctx, id, class, access, func(other fileid.ID) bool { return other.Needle() == id.Needle() })
		return err
	})
	if err == nil && isPrivate {
		return uncachedFile{file}, nil
	}
	return file, err
}

// uncachedFile is a private imported file.
type uncachedFile struct{ blobapi.File }

func (f uncachedFile) GetInfo() blobapi.FileInfo {
	info := f.File.GetInfo()
	info.CacheControl = privateNoStore
	return info
}

// openDownload is serve.Parts.OpenDownload.
func (s *Server) openDownload(ctx context.Context, local *replica.Replica, key uint32, barrier *metaclient.Barrier) (blobapi.File, error) {
	return s.reserveDownload(func() (*read.File, string, error) {
		return s.openUnexpired(ctx, s.reads.NewReader(local), key, barrier, time.Time{})
	})
}
