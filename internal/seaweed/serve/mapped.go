package serve

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

var (
	errDeleted = rpc.Errorf(rpc.NotFound, rpc.DeletedMarker)
	// errPartLost is errDeleted for a file whose import volume was declared lost.
	errPartLost = fmt.Errorf("its import volume is lost, so %w", errDeleted)
	// errNotInMap is also the error for a wrong cookie, so that a read reveals nothing about the key.
	errNotInMap = rpc.Errorf(rpc.NotFound, "the file is deleted, was never imported, or has another cookie")
	// errMapDeleted says nothing about the file: an importer deletes a map when it has published the next.
	errMapDeleted = rpc.Errorf(rpc.Unavailable, `the map of the imported volume is missing; if this lasts, finalize any upgrade, and run "smalti admin accept-loss --imports"`)
	// errPartUnknown says nothing about the file either: a later recovery may have found its import volume.
	errPartUnknown = rpc.Errorf(rpc.Unavailable, `the file is in an import volume that is unavailable (if its disks are lost, run "smalti admin recover --declare-loss")`)
)

// mayBeOutdated reports whether err may not occur with the present state of the volume.
func mayBeOutdated(err error) bool {
	return errors.Is(err, errMapDeleted) || errors.Is(err, errPartUnknown)
}

// mappedVolume is one version of the map of a volume.
type mappedVolume struct {
	files   Files
	state   *protocol.ImportState
	signers protocol.PartSigners
	// localPart had a replica on this server.
	localPart uint32
	index     atomic.Pointer[needlemap.Index]
}

func newMappedVolume(files Files, response *protocol.LookupImportResponse) *mappedVolume {
	return &mappedVolume{files: files, state: response.State, signers: protocol.NewPartSigners(response.Parts), localPart: response.MainPart}
}

// newLocalVolume fails with Misdirected if this server has no import volume of the volume.
func newLocalVolume(ctx context.Context, files Files, response *protocol.LookupImportResponse) (*mappedVolume, error) {
	v := newMappedVolume(files, response)
	for _, part := range response.Parts {
		if files.GetLocalState(part.Volume) != nil {
			v.localPart = part.Volume
		}
	}
	err := files.RequireLocal(ctx, v.localPart)
	if rpc.CodeOf(err) == rpc.NotFound {
		err = rpc.Errorf(rpc.Unavailable, "import volume %d of volume %d: %v", v.localPart, v.state.Source, err)
	}
	return v, err
}

func (v *mappedVolume) hasParts(parts []*protocol.ImportPart) bool {
	return !slices.ContainsFunc(parts, func(part *protocol.ImportPart) bool {
		_, found := v.signers[part.Volume]
		return !found
	})
}

// signFile returns the id of a packed file. It fails with errDeleted only if its import volume is dropped or lost.
func (v *mappedVolume) signFile(ctx context.Context, file uint64) (fileid.ID, error) {
	id, err := v.signers.Sign(file)
	if err == nil {
		return id, nil
	}
	part, _ := protocol.UnpackFile(file)
	if err := v.files.RequireDropped(ctx, part); errors.Is(err, protocol.ErrPartLost) {
		return id, errPartLost
	} else if err != nil {
		return id, fmt.Errorf("%w: %s", errPartUnknown, err.Error())
	}
	return id, errDeleted
}

func (v *mappedVolume) openInternally(ctx context.Context, barrier *metaclient.Barrier, file uint64) (blobapi.File, error) {
	id, err := v.signFile(ctx, file)
	if err != nil {
		return nil, err
	}
	return v.files.OpenInternally(ctx, barrier, id)
}

func (v *mappedVolume) readFile(ctx context.Context, file uint64) ([]byte, error) {
	barrier, err := v.files.WaitForBarrier(ctx)
	if err != nil {
		return nil, err
	}
	opened, err := v.openInternally(ctx, barrier, file)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	content, err := blobapi.ReadContiguous(ctx, opened, 0, opened.GetInfo().Size)
	return bytes.Clone(content), err
}

// find returns the entry of a key. That the map's file opens proves that no later map was completely published before barrier.
func (v *mappedVolume) find(ctx context.Context, barrier *metaclient.Barrier, key uint64) (entry needlemap.Entry, err error) {
	mapFile, err := v.openInternally(ctx, barrier, v.state.MapFile)
	if err == nil {
		defer mapFile.Close()
		entry, err = v.readEntry(ctx, mapFile, key)
	}
	if rpc.CodeOf(err) == rpc.NotFound && !errors.Is(err, errNotInMap) {
		err = errMapDeleted
	}
	return entry, err
}

func (v *mappedVolume) readEntry(ctx context.Context, mapFile blobapi.File, key uint64) (entry needlemap.Entry, err error) {
	read := func(offset, length int64) ([]byte, error) {
		return blobapi.ReadContiguous(ctx, mapFile, offset, length)
	}
	index := v.index.Load()
	if index == nil {
		if index, err = needlemap.ReadIndex(read, mapFile.GetInfo().Size); err != nil {
			return entry, err
		}
		v.index.Store(index)
	}
	entry, found, err := index.Find(read, key)
	if err == nil && !found {
		err = errNotInMap
	}
	return entry, err
}

func (v *mappedVolume) open(ctx context.Context, needle fileid.Needle, expected blobapi.Range) (blobapi.File, error) {
	barrier, err := v.files.WaitForBarrier(ctx)
	if err != nil {
		return nil, err
	}
	entry, err := v.find(ctx, barrier, needle.Key)
	if err != nil {
		return nil, err
	}
	if entry.File == 0 || entry.Cookie != needle.Cookie {
		return nil, errNotInMap
	}
	if entry.Superseded != 0 {
		superseded, err := v.openInternally(ctx, barrier, entry.Superseded)
		if err != nil {
			return nil, err
		}
		superseded.Close()
	}
	id, err := v.signFile(ctx, entry.File)
	if err != nil {
		return nil, err
	}
	return v.files.OpenFile(ctx, barrier, id, expected)
}

// delete reports whether the map has a file for the key, in an import volume that can store its tombstone. It returns the key's chunk list, or 0.
// It deletes the superseded file too, since a server with an earlier map may serve that.
func (v *mappedVolume) delete(ctx context.Context, needle fileid.Needle) (size int64, hasFile bool, chunkList uint64, err error) {
	barrier, err := v.files.WaitForBarrier(ctx)
	if err != nil {
		return 0, false, 0, err
	}
	entry, err := v.find(ctx, barrier, needle.Key)
	if err != nil || entry.File == 0 && entry.Cookie != needle.Cookie {
		return 0, false, 0, err
	}
	if entry.Cookie != needle.Cookie {
		return 0, true, 0, rpc.Errorf(rpc.InvalidArgument, "file id %s was never assigned: its cookie is wrong", needle)
	}
	if _, err = v.deleteFile(ctx, entry.Superseded); err == nil {
		size, hasFile, err = v.storeTombstone(ctx, entry.File)
	}
	return size, hasFile, entry.ChunkList, err
}

func (v *mappedVolume) deleteFile(ctx context.Context, file uint64) (size int64, err error) {
	size, _, err = v.storeTombstone(ctx, file)
	return size, err
}

// storeTombstone returns false without an error if file is 0, or its import volume is dropped or lost.
func (v *mappedVolume) storeTombstone(ctx context.Context, file uint64) (size int64, isStored bool, _ error) {
	if file == 0 {
		return 0, false, nil
	}
	id, err := v.signFile(ctx, file)
	if err == nil {
		size, err = v.files.DeleteFile(ctx, id)
	}
	if errors.Is(err, errDeleted) {
		return 0, false, nil
	}
	return size, err == nil, err
}
