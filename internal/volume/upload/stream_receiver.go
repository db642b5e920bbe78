package upload

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
)

// frameTimeout is how long a replica waits for the next frame. A client at the
// lowest rate that the coordinator accepts takes over an hour for an extent.
const frameTimeout = 2 * time.Hour

// receiver is a replica's end of a stream, for the duration of one upload.
type receiver struct {
	replicator *Replicator
	source     quotaReader
	target     Target
	hasher     *digest.Hasher // nil unless the volume's scheme is weak.
}

// serveStream votes on the uploads of one stream.
func (r *Replicator) serveStream(ctx context.Context, conn net.Conn) {
	for {
		var request protocol.ReplicateRequest
		if conn.SetReadDeadline(time.Now().Add(frameTimeout)) != nil || readMessage(conn, &request) != nil {
			return
		}
		r.incoming.Begin()
		result := r.receiveUpload(ctx, conn, &request)
		err := writeAnswer(conn, encodeFrame(result.encode()))
		r.incoming.End()
		if err != nil || result.kind != protocol.Vote_VOTE_STORED {
			// Closing with unread data would reset the connection, and could discard the vote.
			_ = conn.SetReadDeadline(time.Now().Add(replicaTimeout))
			_, _ = io.Copy(io.Discard, conn)
			return
		}
	}
}

func writeAnswer(conn net.Conn, frame []byte) error {
	_ = conn.SetWriteDeadline(time.Now().Add(replicaTimeout)) // On a closed connection, the write fails too.
	_, err := conn.Write(frame)
	return err
}

func (r *Replicator) receiveUpload(ctx context.Context, conn net.Conn, request *protocol.ReplicateRequest) vote {
	local, err := r.resolveReplica(ctx, request)
	if err != nil {
		return vote{err: err}
	}
	stream := &receiver{replicator: r, source: quotaReader{ctx: ctx, conn: conn, quota: r.getDiskQuota(local.DiskID())}, target: decodeTarget(local, request)}
	if scheme := local.DigestScheme(); scheme.IsWeak() {
		stream.hasher = scheme.NewHasher()
	}
	if request.IsWhole {
		return stream.receiveWhole(request.SizeHint)
	}
	return stream.receiveExtents(request)
}

func (r *receiver) receiveWhole(sizeHint uint64) vote {
	r.target.blockChecksums, r.target.isCold = &storage.BlockChecksums{}, !r.target.isFirstToBeRead()
	content, release, err := r.reserveContent(int64(min(sizeHint, maxExtentSize)))
	if err != nil {
		return vote{err: err}
	}
	defer release()
	for {
		length, err := r.readContentLength()
		if err == nil {
			err = r.readContent(content, length)
		}
		if err != nil {
			return vote{err: err}
		}
		if length == 0 {
			break
		}
	}
	sum, err := r.readSum()
	if err != nil {
		return vote{err: err}
	}
	return r.replicator.storeWhole(&r.target, sum, content.Segments())
}

func (r *receiver) receiveExtents(request *protocol.ReplicateRequest) vote {
	local, err := r.replicator.openCopy(&r.target, request.UploadId, int64(request.SizeHint))
	if err != nil {
		return r.target.makeVote(err)
	}
	defer local.close()
	for {
		length, err := r.readContentLength()
		if err != nil {
			return vote{err: err}
		}
		if length == 0 {
			break
		}
		if refusal, isWritten := r.receiveExtent(local, length); !isWritten {
			return refusal
		}
	}
	sum, err := r.readSum()
	if err != nil {
		return vote{err: err}
	}
	return local.commit(sum)
}

func (r *receiver) receiveExtent(local *localCopy, length uint32) (refusal vote, isWritten bool) {
	content, release, err := r.reserveContent(min(int64(length), maxExtentSize))
	if err != nil {
		return vote{err: err}, false
	}
	defer release()
	if err := r.readContent(content, length); err != nil {
		return vote{err: err}, false
	}
	return local.write(content.Segments())
}

// readContentLength echoes the probes before the next frame.
func (r *receiver) readContentLength() (uint32, error) {
	for {
		length, err := readLength(&r.source)
		if err != nil || length != probeLength {
			return length, err
		}
		if err := writeAnswer(r.source.conn, appendLength(nil, probeLength)); err != nil {
			return 0, err
		}
	}
}

// reserveContent returns empty content once the disk's quota has room for size bytes.
// They wait in the socket meanwhile, so a busy disk slows its senders down.
func (r *receiver) reserveContent(size int64) (content *bufferpool.Content, release func(), err error) {
	if err := r.source.acquire(size); err != nil {
		return nil, nil, err
	}
	content = r.replicator.buffers.NewContent(size)
	content.Preallocate()
	return content, func() {
		content.Release()
		r.source.release()
	}, nil
}

// readContent appends the payload of a content frame to content.
func (r *receiver) readContent(content *bufferpool.Content, length uint32) error {
	size := int64(content.Size()) + int64(length)
	if size > maxExtentSize {
		return fmt.Errorf("extent of %d bytes exceeds the limit of %d", size, maxExtentSize)
	}
	source := io.Reader(&r.source)
	if r.hasher != nil {
		source = io.TeeReader(source, r.hasher)
	}
	if r.target.blockChecksums != nil {
		source = io.TeeReader(source, r.target.blockChecksums)
	}
	for content.Size() < int(size) {
		if err := content.Fill(source, min(content.Size()+bufferpool.SegmentSize, int(size))); err != nil {
			return err
		}
	}
	return nil
}

func (r *receiver) readSum() (digest.Sum, error) {
	claimed, err := readTrailer(&r.source)
	if err != nil || r.hasher == nil {
		return claimed, err
	}
	computed := r.hasher.Sum()
	return computed, checkDigest(claimed, computed)
}
