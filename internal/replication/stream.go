package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/internal/bufferpool"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/rpc"
	"github.com/mosaic-lens/smalti/internal/storage"
)

// A stream carries uploads one after another. Each frame is a little-endian
// 32-bit length and that many bytes:
//
//	coordinator   │ ReplicateRequest │ content │ ... │ content │ empty │ digest │
//	replica                                                  │ ReplicateResponse │
//
// The replica answers early if it cannot store the content; the coordinator
// then closes the stream. Closing it before the digest aborts the upload.
// Between content frames, the length probeLength is a probe, which the replica echoes.
const (
	lengthSize  = 4
	probeLength = math.MaxUint32
	// maxMessageSize bounds the frames other than content.
	maxMessageSize = 16 << 10

	maxIdleStreams    = 64
	idleStreamTimeout = 30 * time.Second
	// replicaTimeout is how long a replica may take to accept a chunk, or to vote.
	replicaTimeout = 30 * time.Second
	// coordinatorTimeout is how long a replica waits for a frame. The coordinator
	// enforces a much shorter limit on its client.
	coordinatorTimeout = 10 * time.Minute

	// writerMemory is what a storage.Writer buffers.
	writerMemory = storage.MaxAppendSize
)

func appendFrame(buffer, payload []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(payload))), payload...)
}

func encodeFrame(message rpc.Message) []byte {
	payload := make([]byte, message.SizeVT())
	_, _ = message.MarshalToSizedBufferVT(payload) // Fails only for a buffer of another size.
	return appendFrame(nil, payload)
}

func readLength(conn net.Conn) (uint32, error) {
	var raw [lengthSize]byte
	_, err := io.ReadFull(conn, raw[:])
	return binary.LittleEndian.Uint32(raw[:]), err
}

// errProbe is what readMessage returns for the echo of a probe.
var errProbe = errors.New("unexpected probe")

func readMessage(conn net.Conn, message rpc.Message) error {
	length, err := readLength(conn)
	if err != nil {
		return err
	}
	if length == probeLength {
		return errProbe
	}
	if length > maxMessageSize {
		return fmt.Errorf("message of %d bytes exceeds the limit of %d", length, maxMessageSize)
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(conn, payload); err != nil {
		return err
	}
	return message.UnmarshalVTUnsafe(payload)
}

// stream is the coordinator's end. It is always being read, so an idle stream
// notices when its peer restarts.
type stream struct {
	conn net.Conn
	// ballots ends with the error that closed the stream.
	ballots chan ballot
	echoes  chan struct{}
	// earlyBallot is the one that writeFrame took from ballots.
	earlyBallot *ballot
}

// takeStream returns an idle stream to the peer, or a new one.
func (p *peer) takeStream(ctx context.Context) (*stream, error) {
	p.mutex.Lock()
	if count := len(p.idleStreams); count > 0 {
		idle := p.idleStreams[count-1]
		p.idleStreams = p.idleStreams[:count-1]
		p.mutex.Unlock()
		return idle, idle.conn.SetReadDeadline(time.Time{})
	}
	p.mutex.Unlock()
	conn, err := protocol.ReplicateStream.Open(ctx, p.client)
	if err != nil {
		return nil, err
	}
	opened := &stream{conn: conn, ballots: make(chan ballot, 2), echoes: make(chan struct{}, 1)}
	go p.readBallots(opened)
	return opened, nil
}

func (p *peer) returnStream(idle *stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.idleStreams) >= maxIdleStreams || idle.conn.SetReadDeadline(time.Now().Add(idleStreamTimeout)) != nil {
		idle.close()
		return
	}
	p.idleStreams = append(p.idleStreams, idle)
}

func (p *peer) readBallots(s *stream) {
	defer context.AfterFunc(p.replicator.ctx, s.close)()
	for {
		var response protocol.ReplicateResponse
		err := readMessage(s.conn, &response)
		p.countAnswer(err)
		if errors.Is(err, errProbe) {
			s.echoes <- struct{}{}
			continue
		}
		if err != nil {
			s.close()
			p.mutex.Lock()
			p.idleStreams = slices.DeleteFunc(p.idleStreams, func(idle *stream) bool { return idle == s })
			p.mutex.Unlock()
		}
		if s.ballots <- decodeBallot(&response, err); err != nil {
			return
		}
	}
}

// writeFrame fails if the replica has voted early. For a probe, it waits for the echo.
func (s *stream) writeFrame(frame []byte) error {
	if len(s.ballots) > 0 {
		return errAborted
	}
	if err := s.conn.SetWriteDeadline(time.Now().Add(replicaTimeout)); err != nil {
		return err
	}
	if _, err := s.conn.Write(frame); err != nil || !isProbe(frame) {
		return err
	}
	select {
	case <-s.echoes:
		return nil
	case early := <-s.ballots:
		s.earlyBallot = &early
		return errAborted
	}
}

// readBallot waits for the replica's vote, or for the stream to close.
func (s *stream) readBallot() ballot {
	if s.earlyBallot != nil {
		return *s.earlyBallot
	}
	return <-s.ballots
}

func (s *stream) close() { _ = s.conn.Close() }

// serveStream votes on the uploads of one stream.
func (r *Replicator) serveStream(ctx context.Context, conn net.Conn) {
	for {
		var request protocol.ReplicateRequest
		if conn.SetReadDeadline(time.Now().Add(coordinatorTimeout)) != nil || readMessage(conn, &request) != nil {
			return
		}
		content := &contentReader{conn: conn}
		result := r.receiveContent(ctx, &request, content)
		if _, err := conn.Write(encodeFrame(result.encode())); err != nil {
			return
		}
		if !content.isComplete {
			// Closing with unread data would reset the connection, and could discard the vote.
			_, _ = io.Copy(io.Discard, conn)
			return
		}
	}
}

func (r *Replicator) receiveContent(ctx context.Context, request *protocol.ReplicateRequest, content *contentReader) ballot {
	if err := r.buffers.Reserve(writerMemory, bufferpool.ShareStream); err != nil {
		return ballot{err: err}
	}
	defer r.buffers.Unreserve(writerMemory)
	local, err := r.resolveReplica(ctx, request)
	if err != nil {
		return ballot{err: err}
	}
	target := decodeTarget(local, request)
	return r.voteOnStream(&target, func(writer io.Writer) (storage.Digest, error) {
		_, err := io.Copy(writer, content)
		return content.digest, err
	})
}

// voteOnStream stores the content that receive writes, under the digest that it returns.
func (r *Replicator) voteOnStream(target *Target, receive func(io.Writer) (storage.Digest, error)) ballot {
	store := target.Replica.Store()
	if target.Replica.IsDeleted(target.Key) {
		return r.makeBallot(storage.ErrDeleted)
	}
	stored, err := store.Stat(target.Key)
	if err == nil {
		// The key is taken, so the content only needs to be compared.
		digest, err := receive(io.Discard)
		if err == nil && digest != stored.Digest {
			err = storage.ErrConflict
		}
		return r.makeBallot(err)
	}
	if target.Replica.GetUploadMode(target.Key) == storage.Confirm {
		return r.makeBallot(err)
	}
	writer := store.NewWriter()
	defer writer.Close()
	digest, err := receive(writer)
	if err == nil {
		_, err = writer.Commit(target.describeUpload(digest))
	}
	return r.makeBallot(err)
}

// contentReader reads the content frames of one upload, and then its digest.
type contentReader struct {
	conn           net.Conn
	remainingBytes uint32 // Of the current frame.
	digest         storage.Digest
	isComplete     bool
}

func (c *contentReader) Read(buffer []byte) (count int, err error) {
	if c.remainingBytes == 0 {
		err = c.startFrame()
	}
	if c.isComplete {
		return 0, io.EOF
	}
	if err == nil {
		count, err = c.conn.Read(buffer[:min(len(buffer), int(c.remainingBytes))])
		c.remainingBytes -= uint32(count)
	}
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return count, err
}

func (c *contentReader) startFrame() (err error) {
	for {
		if err := c.conn.SetReadDeadline(time.Now().Add(coordinatorTimeout)); err != nil {
			return err
		}
		if c.remainingBytes, err = readLength(c.conn); err != nil || c.remainingBytes != probeLength {
			break
		}
		if _, err := c.conn.Write(binary.LittleEndian.AppendUint32(nil, probeLength)); err != nil {
			return err
		}
	}
	if err != nil || c.remainingBytes > 0 {
		return err
	}
	var frame [lengthSize + len(c.digest)]byte
	if _, err := io.ReadFull(c.conn, frame[:]); err != nil {
		return err
	}
	c.digest, c.isComplete = storage.Digest(frame[lengthSize:]), true
	return nil
}
