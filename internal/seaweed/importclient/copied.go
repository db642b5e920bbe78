package importclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

// ErrNotCopied is the error of OpenCopy for a file that the last published map lacks.
var ErrNotCopied = errors.New("the file is deleted or not imported")

// OpenCopy opens a file through the last published map of its volume. Unlike a read by its id, it works before the cutover.
func (c *Cluster) OpenCopy(ctx context.Context, needle fileid.Needle) (*client.File, error) {
	request := &protocol.LookupImportRequest{Source: needle.Volume, NeedleKey: &needle.Key, Cookie: needle.Cookie}
	for openErr := ErrNotCopied; ; {
		response, err := callMetadata(ctx, c, protocol.LookupImport, request)
		// The importer of a later map deletes the previous one, and the files that it replaced.
		if err != nil || response.IsDeleted || response.State.GetMapVersion() == request.KnownMapVersion {
			return nil, fmt.Errorf("open %s: %w", needle, cmp.Or(err, openErr))
		}
		file, err := c.openMapped(ctx, response, needle)
		if err == nil {
			return file, nil
		}
		request.KnownMapVersion, openErr = response.State.MapVersion, err
	}
}

func (c *Cluster) openMapped(ctx context.Context, volume *protocol.LookupImportResponse, needle fileid.Needle) (*client.File, error) {
	signers := protocol.NewPartSigners(volume.Parts)
	mapID, err := signers.Sign(volume.State.MapFile)
	if err != nil {
		return nil, err
	}
	entry, err := c.readEntry(ctx, mapID.String(), needle.Key)
	if err != nil || entry.File == 0 || entry.Cookie != needle.Cookie {
		return nil, cmp.Or(err, ErrNotCopied)
	}
	id, err := signers.Sign(entry.File)
	if err != nil {
		return nil, err
	}
	return c.store.Get(ctx, id.String())
}

// readEntry reads only the index and one page of a map. It returns a zero entry if the map lacks key.
func (c *Cluster) readEntry(ctx context.Context, mapID string, key uint64) (entry needlemap.Entry, err error) {
	read := func(offset, length int64) ([]byte, error) {
		file, err := c.store.GetRange(ctx, mapID, offset, length)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return io.ReadAll(file)
	}
	info, err := c.store.Stat(ctx, mapID)
	if err != nil {
		return entry, err
	}
	index, err := needlemap.ReadIndex(read, info.Size)
	if err == nil {
		entry, _, err = index.Find(read, key)
	}
	return entry, err
}
