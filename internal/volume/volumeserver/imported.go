package volumeserver

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// openImported is openFile for an id of SeaweedFS.
func (s *Server) openImported(ctx context.Context, id fileid.ID, access readAccess, expected blobapi.Range) (blobapi.File, error) {
	if err := checkReservedCollection(id, "", access.reservedCollection); err != nil {
		return nil, err
	}
	return s.imported.Open(ctx, id.Needle(), expected)
}
