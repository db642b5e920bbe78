package encoding

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/volume/stripeclient"
)

// fileCost is charged for each file besides its bytes, which covers the seek to its header.
const fileCost = 8 << 10

const retryTimeout = 30 * time.Second

// listLiveKeys returns the files that the stripe must have: all that are saved, apart from those whose tombstones two catalogs have synced.
// With pinsFiles, their copies outlast a later delete until release is called.
func (t *task) listLiveKeys(ctx context.Context, pinsFiles bool) (live bitmap.Bitmap, release func(), err error) {
	var pinned bitmap.Bitmap
	release = func() {
		for key := range pinned.Keys() {
			t.AddOpenCount(key, -1)
		}
	}
	states, err := t.loadFinalStates(ctx)
	if err == nil && pinsFiles {
		pinned = bitmap.Bitmap(states.Committed).Subtract(states.Deleted)
		for key := range pinned.Keys() {
			t.AddOpenCount(key, 1)
		}
		states, err = t.loadFinalStates(ctx) // These have each delete that has preceded its pin.
	}
	if err == nil {
		err = retryStep(ctx, func() error { return t.service.manager.PersistVolume(ctx, t.volume, states.Deleted) })
	}
	return bitmap.Bitmap(states.GetCommitted()).Subtract(states.GetDeleted()), release, err
}

// retryStep repeats a step that has no effect on the shards for up to retryTimeout, so that a short fault aborts no stripe.
func retryStep(ctx context.Context, step func() error) error {
	deadline, err := time.Now().Add(retryTimeout), step()
	for err != nil && time.Now().Before(deadline) && async.Sleep(ctx, time.Second) {
		err = step()
	}
	return err
}

func (t *task) loadFinalStates(ctx context.Context) (states *protocol.GetFileStatesResponse, err error) {
	err = retryStep(ctx, func() (err error) {
		states, err = t.LoadStates(ctx)
		return err
	})
	if err == nil && (states.Volume.GetState() != protocol.VolumeState_VOLUME_STATE_SEALED || states.IsDropped() || states.Volume.MayLackFiles) {
		err = fmt.Errorf("the files of volume %d are not final", t.volume.Id)
	}
	return states, err
}

// ownCopy is a replica's copy of a file, in its store or in its stripe. It is for one goroutine.
type ownCopy struct {
	info storage.FileInfo
	// next returns a prefix of the content from offset on, which is valid until the next call.
	next  func(offset int64) ([]byte, error)
	close func()
}

// openCopy fails unless the copy is known to be the saved content. It charges the disks that it reads.
func (t *task) openCopy(ctx context.Context, key uint32) (opened *ownCopy, err error) {
	active, err := t.FindStripe(ctx, key)
	if err != nil {
		return nil, err
	}
	if active != nil {
		opened, err = openEncodedCopy(ctx, active, key)
	} else {
		opened, err = t.openStoredCopy(ctx, key)
	}
	if err == nil && !t.VerifyCopy(ctx, key, opened.info.Digest) {
		opened.close()
		return nil, fmt.Errorf("the copy of key %d is not known to be the saved content", key)
	}
	return opened, err
}

func openEncodedCopy(ctx context.Context, active *stripeclient.Stripe, key uint32) (*ownCopy, error) {
	file, err := active.OpenFile(ctx, key, stripeclient.ForRepair, false)
	if err != nil {
		return nil, err
	}
	return &ownCopy{info: file.Info, close: file.Close, next: func(offset int64) ([]byte, error) {
		return file.Next(ctx, offset, file.Info.Size-offset, storage.MaxReadLength)
	}}, nil
}

func (t *task) openStoredCopy(ctx context.Context, key uint32) (*ownCopy, error) {
	if err := t.throttle(ctx, fileCost); err != nil {
		return nil, err
	}
	info, err := t.Store().Stat(key)
	if err != nil {
		t.RequestRepair(key, err)
		return nil, err
	}
	var reader *storage.Reader
	var chargedEnd int64
	next := func(offset int64) (content []byte, err error) {
		if offset >= chargedEnd { // The charge precedes the readahead.
			chargedEnd = min(offset+storage.ExtentSize, info.Size)
			if err := t.throttle(ctx, int(chargedEnd-offset)); err != nil {
				return nil, err
			}
		}
		if reader == nil {
			reader, err = t.Store().Open(key)
		}
		if err == nil {
			reader.Prefetch(offset, chargedEnd-offset)
			content, err = reader.Next(offset, chargedEnd-offset)
		}
		if err != nil {
			t.RequestRepair(key, err)
		}
		return content, err
	}
	return &ownCopy{info: info, next: next, close: func() {
		if reader != nil {
			reader.Close()
		}
	}}, nil
}

// computeSum reads the whole copy.
func (c *ownCopy) computeSum(scheme *digest.Scheme) (digest.Sum, error) {
	hasher := scheme.NewHasher()
	_, err := io.Copy(hasher, &copyReader{source: c})
	return hasher.Sum(), err
}

// copyReader is the content of a copy from offset on.
type copyReader struct {
	source *ownCopy
	offset int64
	unread []byte
}

func (r *copyReader) Read(output []byte) (count int, err error) {
	if r.offset >= r.source.info.Size {
		return 0, io.EOF
	}
	if len(r.unread) == 0 {
		if r.unread, err = r.source.next(r.offset); err != nil {
			return 0, err
		}
	}
	count = copy(output, r.unread)
	r.offset, r.unread = r.offset+int64(count), r.unread[count:]
	return count, nil
}

func (r *copyReader) Close() error {
	r.source.close()
	return nil
}
