package serve

import (
	"context"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/deletion"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
	"github.com/mosaic-lens/smalti/internal/volume/read"
	"github.com/mosaic-lens/smalti/internal/volume/replica"
)

// pageMemory covers the blocks of storage that a page of a map lies in.
const pageMemory = 32 << 10

// Parts implements Files. It relays the calls for an import volume on other servers, which only a volume with several import volumes has.
type Parts struct {
	// OpenDownload opens a local file, with the memory for sending it to a client.
	OpenDownload func(ctx context.Context, local *replica.Replica, key uint32, barrier *metaclient.Barrier) (blobapi.File, error)

	Manager *replica.Manager
	Reads   *read.Service
	Deletes *deletion.Service
	Session *metaclient.Session
	Peers   *rpc.Pool
	Buffers *bufferpool.Budget

	hedger rpc.Hedger
}

// GetLocalState implements Files.
func (p *Parts) GetLocalState(part uint32) *protocol.ImportState {
	if local := p.Manager.Get(part); local != nil {
		return local.Volume().Import
	}
	return nil
}

// RequireLocal implements Files.
func (p *Parts) RequireLocal(ctx context.Context, part uint32) error {
	_, err := p.Manager.Resolve(ctx, part)
	return err
}

// RequireDropped implements Files.
func (p *Parts) RequireDropped(ctx context.Context, part uint32) error {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	response, err := p.Session.LookupVolume(ctx, part)
	return protocol.CheckPartDropped(part, response, err)
}

// WaitForBarrier implements Files.
func (p *Parts) WaitForBarrier(ctx context.Context) (*metaclient.Barrier, error) {
	return p.Session.WaitForBarrier(ctx, time.Now().Add(metaclient.RequestTimeout))
}

// OpenFile implements Files.
func (p *Parts) OpenFile(ctx context.Context, barrier *metaclient.Barrier, id fileid.ID, expected blobapi.Range) (blobapi.File, error) {
	if local := p.Manager.Get(id.Volume); local != nil {
		return p.OpenDownload(ctx, local, id.Key(), barrier)
	}
	return openBuffered(p.Buffers, protocol.MaxInlineSize, bufferpool.ShareStream, func() (source, error) { return p.openRemote(ctx, id, expected) })
}

// OpenInternally implements Files.
func (p *Parts) OpenInternally(ctx context.Context, barrier *metaclient.Barrier, id fileid.ID) (blobapi.File, error) {
	return openBuffered(p.Buffers, pageMemory, bufferpool.ShareRequest, func() (source, error) {
		local := p.Manager.Get(id.Volume)
		if local == nil {
			return p.openRemote(ctx, id, blobapi.Range{})
		}
		file, err := p.Reads.NewReader(local).OpenAfter(ctx, id.Key(), barrier)
		return localFile{file}, err
	})
}

func (p *Parts) openRemote(ctx context.Context, id fileid.ID, expected blobapi.Range) (source, error) {
	replicas, err := p.locate(ctx, id.Volume)
	if err != nil {
		return nil, err
	}
	file := &remoteFile{hedger: &p.hedger, replicas: replicas, id: protocol.EncodeFileID(id)}
	return file, file.fetch(ctx, expected.Offset, expected.Length)
}

// DeleteFile implements Files.
func (p *Parts) DeleteFile(ctx context.Context, id fileid.ID) (size int64, err error) {
	if local := p.Manager.Get(id.Volume); local != nil {
		return p.Deletes.Delete(ctx, local, id.Key())
	}
	// The metadata cannot store the tombstone of an import volume that it lacks.
	replicas, err := p.locate(ctx, id.Volume)
	if rpc.CodeOf(err) == rpc.NotFound {
		return 0, errDeleted
	} else if err != nil {
		return 0, err
	}
	// A delete needs no replica, so it works without the size.
	if file, err := p.openRemote(ctx, id, blobapi.Range{}); err == nil {
		size = file.GetInfo().Size
		file.Close()
	}
	file, addresses := protocol.PackFile(id.Volume, id.Key()), make([]string, len(replicas))
	for index, server := range replicas {
		addresses[index] = server.Address()
	}
	if err := p.Session.Delete(ctx, file, new(protocol.DeleteCoordinator)); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	volumes, err := p.Session.FindVolumes(ctx, []uint32{id.Volume})
	if err != nil {
		return 0, err
	}
	return size, p.Deletes.ReplicateTombstone(ctx, file, volumes[id.Volume], addresses)
}

func (p *Parts) locate(ctx context.Context, part uint32) (replicas []*rpc.Client, err error) {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	response, err := p.Session.LookupVolume(ctx, part)
	if response.GetDropped() {
		return nil, errDeleted
	} else if err != nil {
		return nil, protocol.CheckPartDropped(part, response, err)
	}
	for _, location := range response.GetLocations() {
		replicas = append(replicas, p.Peers.BulkClient(location.Address))
	}
	return replicas, err
}

// localFile is a source of which only the size is described.
type localFile struct{ *read.File }

func (f localFile) GetInfo() blobapi.FileInfo { return blobapi.FileInfo{Size: f.Info.Size} }

// remoteFile is a source in an import volume on other servers.
type remoteFile struct {
	hedger   *rpc.Hedger
	replicas []*rpc.Client
	id       *protocol.FileID
	// last is the response for the range at lastOffset.
	last       *protocol.GetResponse
	lastOffset int64
}

func (f *remoteFile) fetch(ctx context.Context, offset, length int64) error {
	response, err := protocol.Get.CallHedged(ctx, f.hedger, f.replicas,
		&protocol.GetRequest{Id: f.id, Offset: uint64(offset), Length: uint64(min(length, protocol.MaxInlineSize))})
	if err == nil {
		f.last, f.lastOffset = response, offset
	} else if rpc.CodeOf(err) == rpc.Misdirected {
		err = rpc.Errorf(rpc.Unavailable, "import volume %d has moved: %v", f.id.Volume, err)
	}
	return err
}

func (f *remoteFile) GetInfo() blobapi.FileInfo {
	info := f.last.Info
	return blobapi.FileInfo{
		Attributes: blobapi.Attributes{Name: info.GetName(), ContentType: info.GetContentType(), ModifiedAt: info.GetModifiedAtUnix()},
		Size:       int64(info.GetSize()), Checksum: info.GetChecksum(), CacheControl: info.GetCacheControl(),
	}
}

func (f *remoteFile) Next(ctx context.Context, offset, length int64) ([]byte, error) {
	if offset < f.lastOffset || offset >= f.lastOffset+int64(len(f.last.Content)) {
		if err := f.fetch(ctx, offset, length); err != nil {
			return nil, err
		}
	}
	content := f.last.Content[offset-f.lastOffset:]
	return content[:min(int64(len(content)), length)], nil
}

func (*remoteFile) Close() {}
