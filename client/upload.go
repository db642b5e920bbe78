package client

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// attemptsPerID is how often Upload tries the replicas of one id before it
// treats the failure as specific to the volume, and assigns a new id.
const attemptsPerID = 2

// maxQueuedIDAge is the age at which Upload replaces an id that it has not sent. An id expires after a minute.
const maxQueuedIDAge = 20 * time.Second

// Upload saves content under a new id. When it returns without an error, the
// file is fsynced on two replicas and its metadata is committed.
//
// Content that implements io.ReaderAt and io.Seeker, such as a file, is sent from
// its current offset, and sent again after a failure. Of any other reader, the
// first 8 MiB are kept in memory for that purpose, and the rest in a temporary
// file. If that file cannot be written, a failure of the receiving server is an error.
// A reader with the method ContentLength() int64 keeps nothing in memory if that
// returns more than 8 MiB, or -1 for a long stream of unknown length.
//
// The offset of an io.Seeker is the same after the call, and a *bytes.Buffer is emptied only on
// success, so a failed call can be repeated with them. Any other reader is consumed, also by a failed call.
// If ctx ends while a Read of such a reader blocks, the call returns and discards what that Read yields,
// unless the reader has a method HasReadTimeout() bool that returns true.
func (c *Client) Upload(ctx context.Context, content io.Reader, attributes Attributes) (FileInfo, error) {
	return c.upload(ctx, c, content, attributes)
}

// idSource supplies the ids of an upload. The last one that it returns gets the file.
type idSource interface {
	assign(context.Context) (target, error)
	assignAhead(context.Context) (target, error)
	// shouldPrefetch reports whether the first id of body comes from assignAhead.
	shouldPrefetch(body *source) bool
	// discardVolume drops the prefetched ids of a volume that has failed an upload.
	discardVolume(volume uint32)
	abandon(id fileid.ID, token string, body *source, replicas ...*rpc.Client)
	// getDependencyName selects the circuit breaker.
	getDependencyName() string
}

func (c *Client) getDependencyName() string { return c.class.getName() }

func (c *Client) shouldPrefetch(body *source) bool { return body.isInline() }

func (c *Client) discardVolume(volume uint32) { c.prefetcher.discardVolume(volume) }

func (c *Client) upload(ctx context.Context, ids idSource, content io.Reader, attributes Attributes) (FileInfo, error) {
	body, err := c.newSource(ctx, content)
	if err != nil {
		return FileInfo{}, exportError("upload", err)
	}
	defer body.close()
	var (
		info         FileInfo
		current      target
		attemptsLeft int
		// isSent is set once current has been sent.
		isSent bool
		// isAssignRefused is set if the last attempt got no id for lack of space.
		isAssignRefused bool
	)
	assign := ids.assign
	if ids.shouldPrefetch(body) {
		assign = ids.assignAhead
	}
	isRetryable := func(err error) bool {
		if isAssignRefused && c.outages != nil && c.outages.isLowOnMemory(body.getCallKind()) {
			return false // Uploads to other collections need the memory of body.
		}
		return isTransient(err) || needsNewID(err) && !strings.HasSuffix(err.Error(), protocol.QuotaMarker)
	}
	attempt := func() (err error) {
		if attemptsLeft == 0 {
			current, err = assign(ctx)
			if isAssignRefused = rpc.CodeOf(err) == rpc.NoSpace; err != nil {
				return err
			}
			attemptsLeft, isSent = attemptsPerID, false
		}
		// The assign is outside the limit, which would take its latency for a queue at the replicas.
		err = c.limitUpload(ctx, body, func() (err error) {
			if !isSent && time.Since(current.assignedAt) > maxQueuedIDAge {
				fresh, err := ids.assign(ctx)
				if err != nil {
					return err
				}
				current = fresh
			}
			isSent = true
			info, err = c.put(ctx, current, body, attributes)
			return err
		})
		if err == nil || errors.Is(err, errOverloaded) || !isSent {
			return err
		}
		if rpc.CodeOf(err) == rpc.Unauthenticated {
			// The token is new, so the clock of its issuer or of the replica is wrong.
			c.metadata.Rotate()
			err = rpc.Errorf(rpc.Sealed, "a new upload token was refused: %w", err)
		}
		if rpc.CodeOf(err) == rpc.Conflict {
			attemptsLeft = 0 // Restored metadata has issued the id twice, so a delete would erase another upload.
			return err
		}
		attemptsLeft--
		// Long content starts from its first byte anyway, and a new id avoids a volume that fails only at the commit.
		if attemptsLeft == 0 || needsNewID(err) || body.sends.failureCount > 0 {
			attemptsLeft, assign = 0, ids.assign
			ids.discardVolume(current.id.Volume)
			if rpc.CodeOf(err) == rpc.Unavailable && ctx.Err() == nil {
				c.failedVolumes.addVolume(current.id.Volume)
			}
			ids.abandon(current.id, current.getAbandonToken(), body, current.replicas...)
		}
		return err
	}
	scope := callScope{kind: body.getCallKind(), dependency: dependency{name: ids.getDependencyName()}}
	err = c.retryTransfer(ctx, scope, &body.sends, isRetryable, attempt)
	if err != nil && attemptsLeft > 0 && isSent {
		ids.abandon(current.id, current.getAbandonToken(), body, current.replicas...)
	}
	if code := rpc.CodeOf(err); code == rpc.Sealed || code == rpc.Gone {
		err = rpc.Errorf(rpc.Unavailable, "no assigned id was usable: %w", err)
	}
	consumeBuffer(content, err)
	return info, exportError("upload", err)
}

func (s *source) getCallKind() callKind {
	if s.isHedgeable() {
		return callUpload
	}
	return callStream
}

// limitUpload exempts streamed content, whose latency depends on its size and its source.
func (c *Client) limitUpload(ctx context.Context, body *source, attempt func() error) error {
	if !body.isHedgeable() {
		return attempt()
	}
	window, countLimiter, timeout := &c.photoWindow, &c.photoLimiter, c.config.RetryTimeout
	if body.isInline() {
		window, countLimiter, timeout = &c.putWindow, &c.putLimiter, c.config.QueueTimeout
	}
	return c.runWindowed(ctx, window, countLimiter, timeout, body, attempt)
}

// limitPut is limitUpload, with limits of their own for the volumes that are failing. A congested link needs the one window.
func (c *Client) limitPut(ctx context.Context, scope callScope, body *source, attempt func() error) error {
	if !body.isHedgeable() || !c.breakers[scope.kind].isDependencyFailing(scope) || c.pool.GetLink().IsCongested() {
		return c.limitUpload(ctx, body, attempt)
	}
	return deferIfRefused(c.runWindowed(ctx, &c.failingPutWindow, &c.failingPutLimiter, failingQueueTimeout, body, attempt))
}

func (c *Client) runWindowed(
	ctx context.Context, window *sendWindow, countLimiter *limiter, timeout time.Duration, body *source, attempt func() error,
) error {
	if body.size <= maxUnwindowedSize {
		return c.runLimited(ctx, countLimiter, timeout, attempt)
	}
	return c.requeueWhileCongested(timeout, func() error {
		return window.run(ctx, body.size, timeout, func() error { return c.runLimited(ctx, countLimiter, timeout, attempt) })
	})
}

func (c *Client) runLimited(ctx context.Context, countLimiter *limiter, timeout time.Duration, attempt func() error) error {
	return c.requeueWhileCongested(timeout, func() error { return countLimiter.run(ctx, timeout, attempt) })
}

// requeueWhileCongested repeats a call that was refused after timeout in a queue, if the link is
// congested and delivers: the cluster is then not overloaded. An explicit QueueTimeout is final.
func (c *Client) requeueWhileCongested(timeout time.Duration, call func() error) error {
	for {
		startTime := time.Now()
		if err := call(); !errors.Is(err, errRefused) || c.putWindow.hasFixedTimeout || time.Since(startTime) < timeout || !c.pool.GetLink().IsCongested() {
			return err
		}
	}
}

func needsNewID(err error) bool {
	code := rpc.CodeOf(err)
	return (code == rpc.Sealed || code == rpc.NoSpace || code == rpc.Gone) && !errors.Is(err, errNotRepeatable)
}

// Put saves content under an assigned id, with the guarantees of Upload. It may
// be repeated with the same content; other content gets ErrConflict.
func (c *Client) Put(ctx context.Context, assignment Assignment, content io.Reader, attributes Attributes) (FileInfo, error) {
	return c.PutWithRenewal(ctx, assignment, content, attributes, nil)
}

// PutWithRenewal is for the packages of this module. It is Put, except that it continues with
// the result of renewToken, unless that is nil, when the replicas refuse the upload token.
func (c *Client) PutWithRenewal(
	ctx context.Context, assignment Assignment, content io.Reader, attributes Attributes, renewToken func(context.Context) (string, error),
) (FileInfo, error) {
	id, err := parseID(assignment.ID)
	if err != nil {
		return FileInfo{}, exportError("put", err)
	}
	body, err := c.newAnnouncedSource(ctx, assignment, content)
	if err != nil {
		return FileInfo{}, exportError("put "+assignment.ID, err)
	}
	defer body.close()
	var info FileInfo
	var history writeHistory
	scope := newFileScope(body.getCallKind(), id)
	err = c.transferToReplicas(ctx, scope, id, &body.sends, func(replicas []*rpc.Client) error {
		err := c.limitPut(ctx, scope, body, func() (err error) {
			info, err = c.put(ctx, target{id, assignment.Token, &destination{replicas: replicas}}, body, attributes)
			return err
		})
		history.recordAttempt(err)
		if !hasRefusedToken(err) || renewToken == nil || !body.isRepeatable() {
			return err
		}
		token, renewalErr := renewToken(ctx)
		if renewalErr != nil && isTransient(err) {
			return err // The replica that failed may still accept the token.
		} else if renewalErr != nil {
			return renewalErr
		}
		assignment.Token = token
		return rpc.Errorf(rpc.Unavailable, "the upload token was refused: %s", err.Error())
	})
	if errors.Is(err, errVolumeDropped) {
		err = rpc.Errorf(rpc.Sealed, "volume %d was dropped: %s", id.Volume, rpc.SealedMarker)
	} else if isRefusalPartial(err, body, assignment.Token) {
		err = rpc.Errorf(rpc.Sealed, "another attempt may have stored the content: %s (%s)", rpc.SealedMarker, err.Error())
	}
	err = history.convertRefusal(err)
	consumeBuffer(content, err)
	return info, exportError("put "+assignment.ID, err)
}

// isRefusalPartial reports whether err refuses body for its size, although another request may have stored it.
func isRefusalPartial(err error, body *source, token string) bool {
	if code := rpc.CodeOf(err); code != rpc.TooLarge {
		return code == rpc.NoSpace && (body.requestCount.Load() > 1 || errors.Is(err, rpc.ErrHedged))
	}
	if maxSize := auth.GetLimits(token).MaxSize; 0 < maxSize && maxSize < body.size {
		return false // Every replica enforces the limit of the token.
	}
	return body.requestCount.Load() > body.rejectedCount.Load()
}

// put offers the content to each replica at most once.
func (c *Client) put(ctx context.Context, to target, body *source, attributes Attributes) (FileInfo, error) {
	// An index node orders histories by the times of their archive files, so those must not depend on the uploader's clock.
	if c.class.collection != protocol.IndexCollection {
		body.recordAttempt(to.id)
	}
	if !body.isInline() || c.config.HTTPOnly {
		return c.putOverHTTP(ctx, to, body, attributes)
	}
	buffer := bufferpool.Get(int(body.size))
	defer buffer.Release()
	content := buffer.Bytes
	if _, err := io.ReadFull(&sourceReader{source: body}, content); err != nil {
		return FileInfo{}, err
	}
	body.requestCount.Add(1)
	firstAttempt := body.describeFirstAttempt()
	info, err := protocol.Put.CallHedged(ctx, &c.putHedger, to.replicas, &protocol.PutRequest{
		Id: protocol.EncodeFileID(to.id), Token: to.token, FirstAttemptStartUnix: firstAttempt.StartUnix, FirstAttemptAgeSeconds: firstAttempt.AgeSeconds,
		Name: attributes.Name, ContentType: attributes.ContentType, ModifiedAtUnix: attributes.getUnixTimestamp(), Content: content,
	})
	if rpc.CodeOf(err) == rpc.TooLarge && !errors.Is(err, rpc.ErrHedged) {
		body.rejectedCount.Add(1)
	}
	if err != nil {
		return FileInfo{}, err
	}
	return newFileInfo(to.id.String(), info), nil
}
