package storage

import (
	"context"
	"fmt"

	"github.com/mosaic-lens/smalti/internal/base/async"
)

const (
	defaultMaxQueuedBytes = 256 << 20
	// requestOverhead is what an append counts toward Options.MaxQueuedBytes besides its content.
	requestOverhead = 1024
)

// StartAppend stores the concatenation of content, at most MaxAppendSize bytes,
// without blocking. It calls done once: when the file is durable, or with the
// error. done must not block, and content must not change until then.
func (r *ReplicaStore) StartAppend(upload Upload, content [][]byte, done func(FileInfo, error)) {
	if size := sumLengths(content); size > MaxAppendSize {
		done(FileInfo{}, fmt.Errorf("%w: an append has %d bytes, more than %d", ErrTooLarge, size, MaxAppendSize))
		return
	}
	r.startStore(&upload, &headerFields{kind: kindFile, blockChecksums: upload.BlockChecksums}, content, done)
}

// Append is the blocking form of StartAppend.
func (r *ReplicaStore) Append(upload Upload, content ...[]byte) (FileInfo, error) {
	return async.Await(context.Background(), func(done func(FileInfo, error)) { r.StartAppend(upload, content, done) })
}

// startStore commits a file record. fields describe the content; the rest comes from upload.
func (r *ReplicaStore) startStore(upload *Upload, fields *headerFields, payload [][]byte, done func(FileInfo, error)) {
	fields.key, fields.attributes, fields.digest = upload.Key, upload.Attributes, upload.Digest
	h := encodeHeader(fields, payload...)
	queuedBytes := int64(h.payloadLength() + requestOverhead)
	err := upload.validate(h.getFinalChecksum())
	if err == nil {
		err = r.disk.admitAppend(queuedBytes)
	}
	if err != nil {
		done(FileInfo{}, err)
		return
	}
	q := &request{
		operation:   operationStore,
		mode:        upload.Mode,
		header:      h,
		payload:     payload,
		queuedBytes: queuedBytes,
		isCold:      upload.IsCold,
		info:        FileInfo{upload.Attributes, h.getFileSize(), h.getFinalChecksum(), upload.Digest},
		done:        done,
	}
	if upload.UsesReserve {
		q.spaceClass = forReserve
	}
	if upload.Mode == Replace || upload.Mode == Rewrite {
		r.invalidateAfterReplacement(q)
	}
	r.committer.submit(q)
}

// admitAppend counts byteCount as queued, unless the disk has failed or its queue is full.
func (d *Disk) admitAppend(byteCount int64) error {
	if err := d.Err(); err != nil {
		return err
	}
	if d.queuedBytes.Load() > d.options.MaxQueuedBytes {
		return ErrOverloaded
	}
	d.addQueuedBytes(byteCount)
	return nil
}

func (d *Disk) addQueuedBytes(delta int64) {
	d.queuedBytes.Add(delta)
	d.options.Metrics.queuedBytes.Add(float64(delta))
}

// StartDelete gives keys a tombstone, soon and without blocking. It works on a
// full disk and for keys that hold nothing. Tombstones cost no sync of their
// own: they become durable with the next append or checkpoint.
// After ReleaseTombstones, only GetStats may show them for up to maxTombstoneDeferral.
func (r *ReplicaStore) StartDelete(keys []uint32) {
	if len(keys) > 0 {
		r.committer.submitTombstones(keys)
	}
}

// Delete is like StartDelete, but waits until the tombstones are visible and,
// unless the disk is full, durable. After ErrOverloaded, they may still be pending.
func (r *ReplicaStore) Delete(keys []uint32) error {
	retryCount := r.committer.retryCount.Load()
	r.StartDelete(keys)
	err := r.committer.runBarrier(func() {})
	if err == nil && r.committer.retryCount.Load() != retryCount {
		return ErrOverloaded
	}
	return err
}
