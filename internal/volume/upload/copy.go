package upload

import (
	"fmt"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// This file stores uploads in the local replica, for this coordinator or for another.

// streamMemory is what a stream holds besides the buffers that are counted by themselves.
const streamMemory = 64 << 10

func checkDigest(claimed, computed digest.Sum) error {
	if claimed.Digest != computed.Digest {
		return fmt.Errorf("the content has the digest %x, expected %x", computed.Digest, claimed.Digest)
	}
	return nil
}

// startVote stores content as one record. content must not change until done is called.
func (r *Replicator) startVote(target *Target, sum digest.Sum, content [][]byte, done func(vote)) {
	if err := target.Replica.CheckVote(target.Key); err != nil {
		done(target.makeVote(err))
		return
	}
	upload := target.describeUpload(sum)
	mode := upload.Mode
	target.Replica.StartAppend(upload, content, func(stored storage.FileInfo, err error) {
		if target.needsComparison(mode, err) {
			r.tasks.Go(func() {
				done(target.makeRepeatVote(sum, func(rewrite storage.Upload) (storage.FileInfo, error) {
					return target.Replica.Store().Append(rewrite, content...)
				}))
			})
			return
		}
		done(target.makeStoreVote(stored, err))
	})
}

// storeWhole is the blocking form of startVote.
func (r *Replicator) storeWhole(target *Target, sum digest.Sum, content [][]byte) vote {
	result := make(chan vote, 1)
	r.startVote(target, sum, content, func(v vote) { result <- v })
	return <-result
}

// localCopy is a copyWriter for a replica of this server.
type localCopy struct {
	replicator *Replicator
	target     *Target
	uploadID   uint64
	// writer is nil if the key already has a copy, and repeat then gets the content.
	writer      *storage.Writer
	repeat      streamRepeat
	endTracking func()
	isStored    bool
}

// openCopy refuses at once what it can tell without the content. Its error is one for makeVote.
func (r *Replicator) openCopy(target *Target, uploadID uint64, sizeHint int64) (*localCopy, error) {
	c := &localCopy{replicator: r, target: target, uploadID: uploadID, repeat: streamRepeat{target: target}}
	if err := target.Replica.CheckVote(target.Key); err != nil {
		return nil, err
	}
	if _, err := target.Replica.StatCopy(target.Key); err == nil || target.Replica.GetUploadMode(target.Key) == storage.Confirm {
		return c, err
	}
	if sizeHint > target.Replica.GetFreeBytes() {
		return nil, storage.ErrNoSpace
	}
	if err := r.buffers.Reserve(streamMemory, bufferpool.ShareStream); err != nil {
		return nil, err
	}
	c.writer, c.endTracking = target.Replica.NewWriter(), target.Replica.Store().TrackIncomingKeys(target.Key)
	r.writers.Store(uploadID, c.writer)
	if target.Replica.IsDeleted(target.Key) { // An inspection may have listed the incoming keys since CheckVote.
		c.close()
		return nil, storage.ErrDeleted
	}
	return c, nil
}

func (c *localCopy) write(content [][]byte) (refusal vote, isWritten bool) {
	if c.writer == nil {
		if err := c.repeat.writeContent(content); err != nil {
			return c.target.makeRewriteFailureVote(err), false
		}
		return vote{}, true
	}
	for _, segment := range content {
		if _, err := c.writer.Write(segment); err != nil {
			return c.target.makeVote(err), false
		}
	}
	if !c.replicator.buffers.HasRoom(bufferpool.ShareOptional) {
		c.writer.Flush()
	}
	return vote{}, true
}

func (c *localCopy) commit(sum digest.Sum) vote {
	if c.writer != nil {
		upload := c.target.describeUpload(sum)
		if stored, err := c.writer.Commit(upload); !c.target.needsComparison(upload.Mode, err) {
			c.isStored = err == nil
			return c.target.makeStoreVote(stored, err)
		}
		return c.target.makeRepeatVote(sum, c.writer.Commit)
	}
	return c.repeat.makeVote(sum)
}

// close leaves a stored copy readable for gracePeriod, for a replica that is still catching up.
func (c *localCopy) close() {
	if c.writer == nil {
		c.repeat.closeWriter()
		return
	}
	closeWriter := func() {
		c.replicator.writers.CompareAndDelete(c.uploadID, c.writer)
		c.writer.Close()
		c.endTracking()
		c.replicator.buffers.Unreserve(streamMemory)
	}
	if c.isStored {
		c.replicator.releaseLater(c.replicator.ctx, gracePeriod, closeWriter)
	} else {
		closeWriter()
	}
}

// GetStreamedBytes returns the content of the streamed uploads in progress that local replicas have written.
func (r *Replicator) GetStreamedBytes() (byteCount int64) {
	for _, writer := range r.writers.Range {
		byteCount += writer.(*storage.Writer).Size()
	}
	return byteCount
}

// readUpload fills buffer from the content that a local replica has written for an upload.
func (r *Replicator) readUpload(uploadID uint64, buffer []byte, offset int64) error {
	writer, found := r.writers.Load(uploadID)
	if !found {
		return rpc.Errorf(rpc.NotFound, "this server has no content of upload %016x", uploadID)
	}
	if count, err := writer.(*storage.Writer).ReadAt(buffer, offset); count < len(buffer) {
		return fmt.Errorf("read %d bytes at offset %d of upload %016x: %w", len(buffer), offset, uploadID, err)
	}
	return nil
}

func (r *Replicator) handleReadUpload(request *protocol.ReadUploadRequest, responder rpc.Responder[rpc.Bytes]) {
	r.tasks.Go(func() {
		buffer := r.buffers.Get(int(min(request.Length, bufferpool.SegmentSize)))
		defer buffer.Release()
		responder.Reply(new(rpc.Bytes(buffer.Bytes)), r.readUpload(request.UploadId, buffer.Bytes, int64(request.Offset)))
	})
}
