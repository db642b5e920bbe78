package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var errVolumeClosed = errors.New("the volume lacks files, but a waiver or an earlier run has ended its restore")

// startInSlot waits for room in slots, and then runs task in group. ctx is that of group.
func startInSlot(ctx context.Context, group *errgroup.Group, slots chan struct{}, task func() error) {
	select {
	case slots <- struct{}{}:
		group.Go(func() error {
			defer func() { <-slots }()
			return task()
		})
	case <-ctx.Done():
		group.Go(ctx.Err)
	}
}

// startUpload passes the upload of the prefetched file to start. It runs that of a spooled file itself, so each segment has at most one.
func startUpload(ctx context.Context, file repository.File, start func(task func() error), upload func(repository.File) error) error {
	file, release, err := file.Prefetch()
	if err != nil {
		return err
	}
	if file.Size > repository.ChunkSize {
		defer release()
		return upload(file)
	}
	start(func() error { return upload(file) })
	return ctx.Err()
}

// uploadFiles saves the files with keys under their ids. It continues after a damaged or unreadable segment.
func (r *restore) uploadFiles(ctx context.Context, volume *repository.Volume, keys bitmap.Bitmap) error {
	var mutex sync.Mutex
	var damage error
	group, ctx := errgroup.WithContext(ctx)
	for _, segment := range volume.Segments {
		if !segment.HasAnyKey(keys) {
			continue
		}
		startInSlot(ctx, group, r.segmentSlots, func() error {
			err := r.skipDamage(volume.Description.Id, r.uploadSegment(ctx, volume, segment, keys))
			if !isDamage(err) && !errors.Is(err, repository.ErrUnreadable) {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			damage = cmp.Or(damage, err)
			return nil
		})
	}
	return cmp.Or(group.Wait(), damage)
}

func (r *restore) uploadSegment(ctx context.Context, volume *repository.Volume, segment *repository.StoredSegment, keys bitmap.Bitmap) error {
	var uploads errgroup.Group
	var token string
	signer, tokenEndKey := volume.NewSigner(), uint32(0)
	err := r.Repository.VisitFiles(ctx, segment, keys, func(file repository.File) (err error) {
		id := signer.Sign(file.Key, 1)
		if file.Key >= tokenEndKey {
			if token, err = r.issueToken(ctx, id); err != nil {
				return err
			}
			tokenEndKey = file.Key + fileid.MaxBatchCount
		}
		token := token
		return startUpload(ctx, file, func(task func() error) { startInSlot(ctx, &uploads, r.uploadSlots, task) },
			func(file repository.File) error { return r.uploadFile(ctx, id, token, file) })
	})
	return cmp.Or(uploads.Wait(), err)
}

func (r *restore) issueToken(ctx context.Context, id fileid.ID) (string, error) {
	response, err := clusterclient.Call(ctx, r.Cluster, protocol.IssueRestoreToken, &protocol.IssueRestoreTokenRequest{Volume: id.Volume, FirstKey: id.Key()})
	if rpc.CodeOf(err) == rpc.Sealed {
		return "", errVolumeClosed
	}
	return response.GetToken(), err
}

func getAttributes(file repository.File) client.Attributes {
	return client.Attributes{Name: file.Name, ContentType: file.ContentType, Timestamp: time.Unix(file.ModifiedAt, 0)}
}

func checkETag(info client.FileInfo, file repository.File) error {
	if expected := fmt.Sprintf("%08x", file.Checksum); info.ETag != expected {
		return fmt.Errorf("file %s was saved with the checksum %s, expected %s; delete it, and check this host's memory", info.ID, info.ETag, expected)
	}
	return nil
}

func (r *restore) uploadFile(ctx context.Context, id fileid.ID, token string, file repository.File) error {
	renewToken := func(ctx context.Context) (string, error) { return r.issueToken(ctx, id) }
	info, err := r.Cluster.PutWithRenewal(ctx, client.Assignment{ID: id.String(), Token: token}, file.Content, getAttributes(file), renewToken)
	if errors.Is(err, client.ErrDeleted) {
		return nil // It has expired, or was deleted during the restore.
	} else if errors.Is(err, client.ErrSealed) || errors.Is(err, client.ErrNoSpace) {
		// Full disks cause both, and the id can be used again. If the volume is really sealed, the next run gets no token.
		return rpc.Errorf(rpc.Unavailable, "too few replicas have stored a file; check the space of their disks: %s", err.Error())
	} else if err != nil {
		return err
	}
	r.Counters.AddFile(file.Size)
	return checkETag(info, file)
}
