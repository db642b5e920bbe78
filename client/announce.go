package client

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// putAnnouncementDelay is within the margin between the expiry of an id and the seal of its volume.
	putAnnouncementDelay = time.Second
	// maxPutAnnouncementTime bounds how long a blocked reader delays a seal.
	maxPutAnnouncementTime = 5 * time.Minute
	// After maxPutBufferingTime, Put streams its content, since an upload token ends 5 minutes after its id expires.
	// Content under minStreamedSize stays in the buffer: a replica could refuse it as too slow.
	maxPutBufferingTime = 4 * time.Minute
	minStreamedSize     = 512 << 10
)

// StartAnnouncements is for the packages of this module. It keeps the volume of an upload that no replica has yet from a routine seal,
// from delay on until ctx ends or stop is called. renewToken may be nil.
func (c *Client) StartAnnouncements(
	ctx context.Context, assignment Assignment, delay time.Duration, renewToken func(context.Context) (string, error),
) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	timer := time.AfterFunc(delay, func() {
		for ctx.Err() == nil {
			// The upload itself reports any lasting failure.
			if err := c.AnnounceUpload(ctx, assignment); rpc.CodeOf(err) == rpc.Unauthenticated && renewToken != nil {
				assignment.Token, _ = renewToken(ctx) // The next round tries again.
			}
			async.Sleep(ctx, protocol.UploadAnnouncementLifetime/3)
		}
	})
	return func() {
		timer.Stop()
		cancel()
	}
}

// AnnounceUpload is for the packages of this module. It tells a replica of an upload whose content cannot be sent yet.
func (c *Client) AnnounceUpload(ctx context.Context, assignment Assignment) error {
	id, err := parseID(assignment.ID)
	if err != nil {
		return err
	}
	return c.callReplicas(ctx, callUnguarded, id, func(replicas []*rpc.Client) error {
		_, err := protocol.AnnounceUpload.CallHedged(ctx, &c.getHedger, replicas, &protocol.PutRequest{Id: protocol.EncodeFileID(id), Token: assignment.Token})
		return err
	})
}

// newAnnouncedSource is newSource for an id that may expire while slow content is buffered.
func (c *Client) newAnnouncedSource(ctx context.Context, assignment Assignment, content io.Reader) (*source, error) {
	return c.newSourceWith(ctx, content, func(buffer *bufferpool.Content, stream io.Reader, size int) error {
		ctx, cancel := context.WithTimeout(ctx, maxPutAnnouncementTime)
		defer cancel()
		defer c.StartAnnouncements(ctx, assignment, putAnnouncementDelay, nil)()
		if err := buffer.Fill(&bufferingReader{stream: stream, deadline: time.Now().Add(maxPutBufferingTime)}, size); !errors.Is(err, errBufferingEnded) {
			return err
		}
		return nil
	})
}

var errBufferingEnded = errors.New("the buffering time has passed")

// bufferingReader starts no read of stream after deadline, if the earlier ones have returned minStreamedSize bytes.
type bufferingReader struct {
	stream    io.Reader
	deadline  time.Time
	readBytes int
}

func (r *bufferingReader) Read(buffer []byte) (int, error) {
	isLate := time.Now().After(r.deadline)
	if isLate && r.readBytes >= minStreamedSize {
		return 0, errBufferingEnded
	}
	count, err := r.stream.Read(buffer)
	if !isLate {
		r.readBytes += count
	}
	return count, err
}
