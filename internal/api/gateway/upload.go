package gateway

import (
	"context"
	"errors"
	"io"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// unlimitedSize leaves the limit on a file's size to the volume servers.
	unlimitedSize = 1 << 60
	// maxBufferedSize is the largest content that the client hedges.
	maxBufferedSize = 8 << 20
	// minBufferingTime applies to an upload that has no token, or starts near its expiry.
	minBufferingTime = time.Second
	// submitBufferingTime is long, because the id is assigned afterwards.
	submitBufferingTime = time.Hour
	// requestMemory covers the goroutine and the call of a request.
	requestMemory = 8 << 10
	// streamMemory covers the client's buffer and connection.
	streamMemory = bufferpool.SegmentSize + 64<<10
)

// uploader passes the content of requests to the client, in bounded memory.
type uploader struct {
	buffers *bufferpool.Budget
}

// SaveFile implements blobapi.Backend.
func (s *Server) SaveFile(ctx context.Context, upload *blobapi.Upload) (blobapi.FileInfo, error) {
	token, err := s.getUploadToken(ctx, upload)
	if err == nil {
		err = s.checkAssignedClass(ctx, upload)
	}
	if err != nil {
		return blobapi.FileInfo{}, err
	}
	// A routine seal waits only for the uploads that a replica knows of, and none has a request while the gateway buffers
	// the content or reads a form's fields. The delay does not depend on the id's expiry, since this clock may be slow.
	defer s.client.StartAnnouncements(context.Background(), client.Assignment{ID: upload.ID.String(), Token: token.text}, minBufferingTime, token.renew)()
	bufferingTime := max(time.Until(auth.GetExpiry(upload.Token))-httpapi.StallTimeout, minBufferingTime)
	buffering := context.Background()
	if hasEncodedBody(upload.Request) {
		// A replica would take the pauses of the decoded content for a stall. The stream must still start while the token is accepted.
		bufferingTime = s.extendBufferingTime(bufferingTime, auth.GetExpiry(upload.Token))
	}
	if !s.canRenewTokens() && hasEncodedBody(upload.Request) {
		streamDeadline := auth.GetExpiry(upload.Token).Add(auth.MaxClockSkew - httpapi.StallTimeout)
		upload.FileDeadline = streamDeadline.Add(-httpapi.StallTimeout) // The last read before it can block for that long.
		// bufferingTime starts at the first byte of the file, so slow fields could move its end past that of the token.
		var cancel context.CancelFunc
		buffering, cancel = context.WithTimeout(buffering, max(time.Until(streamDeadline), minBufferingTime))
		defer cancel()
	}
	info, err := s.uploader.forwardContent(buffering, upload, bufferingTime, func(content io.Reader, attributes client.Attributes) (client.FileInfo, error) {
		return s.client.PutWithRenewal(ctx, client.Assignment{ID: upload.ID.String(), Token: token.text}, content, attributes, token.renew)
	})
	if errors.Is(err, blobapi.ErrFileDeadline) {
		return s.forwardRawForm(ctx, upload, token)
	}
	return info, err
}

func (a *authorizer) canRenewTokens() bool {
	ownToken := *a.ownToken.Load()
	return !a.isSecured || ownToken != "" && rpc.CodeOf(auth.CheckStatedScope(ownToken, auth.ScopeAssign)) != rpc.PermissionDenied
}

// extendBufferingTime returns the buffering time of an encoded body. A gateway without
// an assign token of its own cannot renew the upload token, which ends auth.MaxClockSkew after expiry.
func (a *authorizer) extendBufferingTime(bufferingTime time.Duration, expiry time.Time) time.Duration {
	extended := bufferingTime + auth.MaxClockSkew/2
	if a.canRenewTokens() {
		return extended
	}
	return max(bufferingTime, min(extended, time.Until(expiry.Add(auth.MaxClockSkew-httpapi.StallTimeout))))
}

// SubmitFile implements blobapi.Submitter.
func (s *Server) SubmitFile(ctx context.Context, upload *blobapi.Upload) (info blobapi.FileInfo, publicAddress string, err error) {
	if err = s.authorizeAssign(upload.Request, upload.Class.Collection); err != nil {
		return info, "", err
	}
	info, err = s.uploader.forwardContent(context.Background(), upload, submitBufferingTime, func(content io.Reader, attributes client.Attributes) (client.FileInfo, error) {
		return selectClass(s.client, upload.Class).Upload(ctx, content, attributes)
	})
	return info, s.getLocation(upload.Request).PublicURL, attributeRefusal(err)
}

type saveFunc func(io.Reader, client.Attributes) (client.FileInfo, error)

// forwardContent buffers the content if it can, which lets the client hedge it, and streams it otherwise.
func (u uploader) forwardContent(buffering context.Context, upload *blobapi.Upload, bufferingTime time.Duration, save saveFunc) (info blobapi.FileInfo, err error) {
	if err := u.buffers.Reserve(requestMemory, bufferpool.ShareRequest); err != nil {
		return info, err
	}
	defer u.buffers.Unreserve(requestMemory)
	content, err := upload.OpenContent()
	if err != nil {
		return info, err
	}
	content.ReadsTrailerInSteps = true
	attributes := client.Attributes{Name: content.Attributes.Name, ContentType: content.Attributes.ContentType}
	if content.StatedTime > 0 {
		attributes.Timestamp = time.Unix(content.StatedTime, 0)
	}
	saved, err := u.bufferOrStream(buffering, content, bufferingTime, func(source io.Reader) (client.FileInfo, error) { return save(source, attributes) })
	if err != nil {
		return info, err
	}
	info = convertInfo(&saved)
	info.ID, err = fileid.Parse(saved.ID)
	return info, err
}

// bufferOrStream calls save once, at the latest after bufferingTime, or when buffering ends.
func (u uploader) bufferOrStream(buffering context.Context, content *blobapi.Content, bufferingTime time.Duration, save func(io.Reader) (client.FileInfo, error)) (client.FileInfo, error) {
	prefix := u.buffers.NewContent(content.SizeHint)
	defer prefix.Release()
	var (
		source    pendingReader
		streaming sync.WaitGroup
		info      client.FileInfo
		streamErr error
	)
	saveStream := func() {
		defer streaming.Done()
		if streamErr = u.buffers.Reserve(streamMemory, bufferpool.ShareStream); streamErr == nil {
			defer u.buffers.Unreserve(streamMemory)
			info, streamErr = save(newStream(&source, content))
		}
	}
	source.ready.Add(1)
	streaming.Add(1)
	// A read of the request can block past the deadline, so the stream starts on the timer's goroutine.
	timer := time.AfterFunc(bufferingTime, saveStream)
	if buffering.Done() != nil {
		defer context.AfterFunc(buffering, func() {
			if timer.Stop() {
				saveStream()
			}
		})()
	}
	err := u.fillPrefix(buffering, prefix, content, time.Now().Add(bufferingTime))
	buffered := io.NewSectionReader(prefix, 0, int64(prefix.Size()))
	isStreaming := !timer.Stop()
	if !isStreaming && errors.Is(err, io.EOF) {
		return save(buffered)
	} else if !isStreaming && err != nil {
		return info, err
	}
	source.reader = io.MultiReader(buffered, content) // content repeats its io.EOF or its error.
	source.ready.Done()
	if !isStreaming {
		saveStream()
	}
	streaming.Wait()
	return info, streamErr
}

// pendingReader blocks until ready is done, and then reads from reader.
type pendingReader struct {
	ready  sync.WaitGroup
	reader io.Reader
}

func (r *pendingReader) Read(buffer []byte) (int, error) {
	r.ready.Wait()
	return r.reader.Read(buffer)
}

// fillPrefix returns io.EOF if prefix has the whole content, and nil if that is too long or too slow, or if memory is short.
func (u uploader) fillPrefix(buffering context.Context, prefix *bufferpool.Content, content *blobapi.Content, deadline time.Time) error {
	if content.SizeHint > maxBufferedSize {
		return nil
	}
	source := &deadlineReader{content, deadline, buffering}
	for {
		err := prefix.Fill(source, prefix.Size()+bufferpool.SegmentSize)
		if errors.Is(err, errPastDeadline) {
			return nil
		}
		if err != nil || prefix.Size() > maxBufferedSize || !u.buffers.HasRoom(bufferpool.ShareOptional) {
			return err
		}
	}
}

var errPastDeadline = errors.New("the deadline has passed")

// deadlineReader starts no read of source after deadline, and leaves source usable.
type deadlineReader struct {
	source   io.Reader
	deadline time.Time
	// buffering has the effect of the deadline when it ends.
	buffering context.Context
}

func (r *deadlineReader) Read(buffer []byte) (int, error) {
	if time.Until(r.deadline) < 0 || r.buffering.Err() != nil {
		return 0, errPastDeadline
	}
	return r.source.Read(buffer)
}

// stream is content that the client must not keep in memory.
type stream struct {
	io.Reader
	content *blobapi.Content
}

// formStream lets the client pass on the progress of the fields after the file.
type formStream struct{ stream }

func (s formStream) TrailerSize() int64 { return s.content.GetTrailerSize() }

// GetFormPathName returns a name with a directory, which a server would remove in a form. Only a name from the URL can have one.
func (s formStream) GetFormPathName() string {
	if name := s.content.Attributes.Name; strings.ContainsAny(name, `/\`) {
		return name
	}
	return ""
}

func newStream(source io.Reader, content *blobapi.Content) io.Reader {
	if content.IsForm() {
		return formStream{stream{source, content}}
	}
	return stream{source, content}
}

func (s stream) ContentLength() int64 {
	if s.content.Size <= maxBufferedSize {
		return -1
	}
	return s.content.Size
}

func (s stream) ExpectedLength() int64 { return s.content.SizeHint }

func convertInfo(info *client.FileInfo) blobapi.FileInfo {
	checksum, _ := strconv.ParseUint(info.ETag, 16, 32) // A volume server has formatted it.
	return blobapi.FileInfo{
		Attributes: blobapi.Attributes{Name: info.Name, ContentType: info.ContentType, ModifiedAt: info.ModifiedAt.Unix()},
		Size:       info.Size, Checksum: uint32(checksum), CacheControl: info.CacheControl,
	}
}
