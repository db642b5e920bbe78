package importclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// maxUploadAttemptCount bounds the ids that one file tries. The client retries each of them.
	maxUploadAttemptCount = 6
	// minPartSize leaves room for a map.
	minPartSize = 1 << 20
)

func getPartSize(expectedBytes uint64) uint64 { return max(expectedBytes, minPartSize) }

// partWriter uploads files to the newest part of a volume, and adds a part when that takes no more. It is safe for concurrent use.
type partWriter struct {
	lease *lease
	// openedState is that of the volume at the start of the session.
	openedState *protocol.ImportState
	// remainingBytes is what the pass is still expected to save.
	remainingBytes atomic.Int64

	// mutex is held during a grant, which all uploads need.
	mutex  sync.Mutex
	part   uint32
	isFull bool
	// grants has the last grant for each expiry.
	grants map[int64]*grant
	// expiryMarks has those of each part.
	expiryMarks map[uint32]collection.Marks
}

type grant struct {
	// next is the next id, and is used up once its index reaches its count.
	next  fileid.ID
	token string
}

// upload returns the packed file. It calls abandon for each file whose upload failed but may be committed.
func (w *partWriter) upload(
	ctx context.Context, content *io.SectionReader, attributes Attributes, abandon func(file uint64),
) (file uint64, info client.FileInfo, err error) {
	for range maxUploadAttemptCount {
		id, token, grantErr := w.takeID(ctx, content.Size(), attributes.ExpiresAtUnix)
		if grantErr != nil {
			return 0, info, grantErr
		}
		file = protocol.PackFile(id.Volume, id.Key())
		info, err = w.lease.cluster.store.Put(ctx, client.Assignment{ID: id.String(), Token: token}, io.NewSectionReader(content, 0, content.Size()), attributes.Attributes)
		if err == nil {
			w.remainingBytes.Add(-content.Size())
			return file, info, nil
		}
		abandon(file)
		if ctx.Err() != nil || !dependsOnID(err) {
			break
		}
		w.discardGrant(id, errors.Is(err, client.ErrNoSpace))
	}
	return 0, info, err
}

func dependsOnID(err error) bool {
	for _, kind := range []error{client.ErrSealed, client.ErrNoSpace, client.ErrDeleted, client.ErrConflict, client.ErrUnauthorized, client.ErrUnavailable} {
		if errors.Is(err, kind) {
			return true
		}
	}
	return false
}

func (w *partWriter) discardGrant(failed fileid.ID, isFull bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isFull = w.isFull || isFull && failed.Volume == w.part
	maps.DeleteFunc(w.grants, func(_ int64, g *grant) bool {
		return failed.Volume == g.next.Volume && (isFull || failed.BaseKey == g.next.BaseKey)
	})
}

func (w *partWriter) takeID(ctx context.Context, size, expiresAtUnix int64) (id fileid.ID, token string, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if g := w.grants[expiresAtUnix]; g == nil || g.next.BatchIndex == g.next.BatchCount {
		if err := w.grantKeys(ctx, size, expiresAtUnix); err != nil {
			return id, "", fmt.Errorf("get keys for volume %d: %w", w.lease.volume, err)
		}
	}
	g := w.grants[expiresAtUnix]
	id = g.next
	g.next.BatchIndex++
	return id, g.token, nil
}

// checkAddedPart repeats a check that the metadata nodes of release 0.4.0 lack.
func (w *partWriter) checkAddedPart(ctx context.Context) error {
	if w.openedState.GetClass().GetCollection() == "" {
		return nil
	}
	description, err := callMetadata(ctx, w.lease.cluster, protocol.DescribeCluster, new(protocol.DescribeClusterRequest))
	if err != nil {
		return err
	}
	return collection.CheckAddedImportVolume(w.openedState, version.Cluster(description.ClusterVersion))
}

func (w *partWriter) grantKeys(ctx context.Context, size, expiresAtUnix int64) (err error) {
	for range maxUploadAttemptCount {
		var response *protocol.ChangeImportResponse
		if w.isFull {
			if err := w.checkAddedPart(ctx); err != nil {
				return err
			}
			response, err = w.lease.change(ctx, &protocol.ChangeImportRequest{
				Action: protocol.ChangeImportRequest_ADD_PART, Part: w.part, PartSizeBytes: getPartSize(uint64(max(w.remainingBytes.Load(), size))),
			})
			if err != nil {
				return err
			}
			w.part = response.LastPart
		}
		response, err = w.lease.change(ctx, &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_GRANT_KEYS, Part: w.part, ExpiresAtUnix: expiresAtUnix})
		if w.isFull = rpc.CodeOf(err) == rpc.Sealed; err == nil {
			err = w.addGrant(response, expiresAtUnix)
		}
		if !w.isFull {
			break
		}
	}
	return err
}
