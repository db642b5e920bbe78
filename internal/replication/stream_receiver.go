package replication

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/digest"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/storage"
)

const (
	// frameTimeout is how long a replica waits for the next frame. A client at the
	// lowest rate that the coordinator accepts takes over an hour for an extent.
	frameTimeout = 2 * time.Hour
	// segmentTimeout is how long it waits for each segment of a content frame. The
	// coordinator has those bytes in memory, and the frame holds a part of the disk's quota.
	segmentTimeout = 3 * time.Second
)

// receiver is a replica's end of a stream, for the duration of one upload.
type receiver struct {
	replicator *Replicator
	ctx        context.Context
	conn       net.Conn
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
		_, err := conn.Write(encodeFrame(result.encode()))
		r.incoming.End()
		if err != nil || result.vote != protocol.Vote_VOTE_STORED {
			// Closing with unread data would reset the connection, and could discard the vote.
			_ = conn.SetReadDeadline(time.Now().Add(replicaTimeout))
			_, _ = io.Copy(io.Discard, conn)
			return
		}
	}
}

func (r *Replicator) receiveUpload(ctx context.Context, conn net.Conn, request *protocol.ReplicateRequest) ballot {
	local, err := r.resolveReplica(ctx, request)
	if err != nil {
		return ballot{err: err}
	}
	stream := &receiver{replicator: r, ctx: ctx, conn: conn, target: decodeTarget(local, request)}
	if scheme := local.DigestScheme(); scheme.IsWeak() {
		stream.hasher = scheme.NewHasher()
	}
	if request.IsWhole {
		return stream.receiveWhole()
	}
	return stream.receiveExtents(request)
}

func (r *receiver) receiveWhole() ballot {
	r.target.blockChecksums = &storage.BlockChecksums{}
	length, err := readLength(r.conn)
	if err != nil {
		return ballot{err: err}
	}
	content, release, err := r.readContent(length)
	if err != nil {
		return ballot{err: err}
	}
	defer release()
	if length, err = readLength(r.conn); err != nil || length != 0 {
		return ballot{err: cmp.Or(err, errors.New("whole content has a second frame"))}
	}
	sum, err := r.readSum()
	if err != nil {
		return ballot{err: err}
	}
	return r.replicator.storeWhole(&r.target, sum, content)
}

func (r *receiver) receiveExtents(request *protocol.ReplicateRequest) ballot {
	local, err := r.replicator.openCopy(&r.target, request.UploadId, int64(request.SizeHint))
	if err != nil {
		return r.replicator.makeBallot(err)
	}
	defer local.close()
	for {
		length, err := r.readContentLength()
		if err != nil {
			return ballot{err: err}
		}
		if length == 0 {
			break
		}
		content, release, err := r.readContent(length)
		if err != nil {
			return ballot{err: err}
		}
		refusal, isWritten := local.write(content)
		release()
		if !isWritten {
			return refusal
		}
	}
	sum, err := r.readSum()
	if err != nil {
		return ballot{err: err}
	}
	return local.commit(sum)
}

// readContentLength echoes the probes before the next frame.
func (r *receiver) readContentLength() (uint32, error) {
	for {
		_ = r.conn.SetReadDeadline(time.Now().Add(frameTimeout)) // On a closed connection, the read fails too.
		length, err := readLength(r.conn)
		if err != nil || length != probeLength {
			return length, err
		}
		if _, err := r.conn.Write(appendLength(nil, probeLength)); err != nil {
			return 0, err
		}
	}
}

// readContent reads the payload of a content frame. It leaves it in the socket until
// the disk's quota has room, so a busy disk slows its senders down.
func (r *receiver) readContent(length uint32) (content *bufferpool.Content, release func(), err error) {
	if length > maxExtentSize {
		return nil, nil, fmt.Errorf("content frame of %d bytes exceeds the limit of %d", length, maxExtentSize)
	}
	ctx, cancel := context.WithTimeout(r.ctx, replicaTimeout)
	defer cancel()
	diskQuota := r.replicator.getDiskQuota(r.target.Replica)
	if diskQuota.Acquire(ctx, int64(length)) != nil {
		return nil, nil, fmt.Errorf("the disk's queue has been full for %v", replicaTimeout)
	}
	content = r.replicator.buffers.NewContent(int64(length))
	release = func() {
		content.Release()
		diskQuota.Release(int64(length))
	}
	source := io.Reader(r.conn)
	if r.hasher != nil {
		source = io.TeeReader(source, r.hasher)
	}
	if r.target.blockChecksums != nil {
		source = io.TeeReader(source, r.target.blockChecksums)
	}
	content.Preallocate()
	for content.Size() < int(length) {
		_ = r.conn.SetReadDeadline(time.Now().Add(segmentTimeout))
		if err := content.Fill(source, min(content.Size()+bufferpool.SegmentSize, int(length))); err != nil {
			release()
			return nil, nil, err
		}
	}
	return content, release, nil
}

func (r *receiver) readSum() (digest.Sum, error) {
	claimed, err := readTrailer(r.conn)
	if err != nil || r.hasher == nil {
		return claimed, err
	}
	computed := r.hasher.Sum()
	return computed, checkDigest(claimed, computed)
}
