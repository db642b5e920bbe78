package clusterfiles

import (
	"context"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// UnprovenArchive also reads the files that get 503 because no copy is known to be the saved content, as after a rebuild.
// An archiver uploads only committed commands, and one content for each id. So any copy proves those commands,
// whether or not its upload was acknowledged. No restore point may rest on such a copy.
type UnprovenArchive struct {
	archive.Storage
	Cluster *client.Client
	// Peers has the role of a node.
	Peers *rpc.Pool
}

// ListFiles names the unavailable files, and leaves their Err set. It stops at the first one without a copy, which fails a comparison.
func (a UnprovenArchive) ListFiles(ctx context.Context) ([]archive.File, error) {
	files, err := a.Storage.ListFiles(ctx)
	for index, file := range files {
		if file.Err == nil || file.Name != "" {
			continue
		}
		found, copyErr := a.findCopy(ctx, file.ID)
		if copyErr != nil {
			break
		}
		files[index] = archive.File{
			ID: file.ID, Name: found.info.Name, Size: int64(found.info.Size), ModifyTime: time.Unix(found.info.ModifiedAtUnix, 0), Err: file.Err,
		}
	}
	return files, err
}

// ReadFile falls back to any copy after statTimeout.
func (a UnprovenArchive) ReadFile(ctx context.Context, id fileid.ID) ([]byte, error) {
	readCtx, cancel := context.WithTimeout(ctx, statTimeout)
	defer cancel()
	content, err := a.Storage.ReadFile(readCtx, id)
	if err == nil {
		return content, nil
	}
	found, copyErr := a.findCopy(ctx, id)
	if copyErr != nil {
		return nil, err
	}
	request := found.request
	request.Digest, request.Length = found.info.Digest, protocol.MaxInlineSize
	for content = nil; uint64(len(content)) < found.info.Size; {
		request.Offset = uint64(len(content))
		page, err := protocol.ReadCopy.Call(ctx, found.server, request)
		if err != nil {
			return nil, err
		} else if len(page.Content) == 0 {
			return nil, fmt.Errorf("the copy at %s ends at offset %d, expected %d", found.server.Address(), request.Offset, found.info.Size)
		}
		content = append(content, page.Content...)
	}
	return content, nil
}

// unprovenCopy is a copy that server has described with info in reply to request.
type unprovenCopy struct {
	server  *rpc.Client
	request *protocol.ReadCopyRequest
	info    *protocol.ReadCopyResponse
}

func (a UnprovenArchive) findCopy(ctx context.Context, id fileid.ID) (unprovenCopy, error) {
	listCtx, cancel := context.WithTimeout(ctx, statTimeout)
	defer cancel()
	listed, err := protocol.ListVolumes.CallAny(listCtx, a.Cluster.MetadataNodes(), &protocol.ListVolumesRequest{Volumes: []uint32{id.Volume}})
	if err != nil {
		return unprovenCopy{}, err
	}
	for _, volume := range listed.Volumes {
		for _, member := range volume.Replicas {
			found := unprovenCopy{
				server:  a.Peers.Client(member.Location.GetAddress()),
				request: &protocol.ReadCopyRequest{Volume: id.Volume, Key: id.Key(), Holders: []uint32{member.Id}, AcceptsUnverified: true},
			}
			callCtx, cancel := context.WithTimeout(ctx, timeouts.Request)
			found.info, err = protocol.ReadCopy.Call(callCtx, found.server, found.request)
			if cancel(); err == nil {
				return found, nil
			}
		}
	}
	return unprovenCopy{}, fmt.Errorf("no replica has answered with a copy of file %s", id)
}
