package objects

import (
	"cmp"
	"context"
	"errors"
	"io"

	"github.com/mosaic-lens/smalti/internal/api/s3/payload"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

const (
	// maxBufferedSize is the largest content that the Go client hedges.
	maxBufferedSize = 8 << 20
	// streamMemory covers the Go client's buffer and connection.
	streamMemory = bufferpool.SegmentSize + 64<<10
)

// Write has the arguments that all writes of an object share. Only Path is required.
type Write struct {
	Path
	Condition *schema.Condition
	Metadata  *schema.Metadata
	Tags      []*schema.Pair
}

// PutObject saves body, and then evaluates the condition and names it in one step.
func (s *Session) PutObject(ctx context.Context, write Write, body *payload.Reader) (object Object, err error) {
	if err := checkKey(write.Key); err != nil {
		return object, err
	}
	if err := s.runInBucket(ctx, write.Bucket, permitWrite, func(*Bucket) error { return nil }); err != nil {
		return object, err
	}
	err = s.store.saveContent(ctx, body, func(saved *schema.Content) error {
		result, bucket, err := s.updateBucket(ctx, write.Bucket, func(bucketID uint64) *schema.Operation {
			return &schema.Operation{Kind: &schema.Operation_PutObject{PutObject: &schema.PutObject{
				BucketId: bucketID, Name: write.Key, Condition: write.Condition, Content: saved, Metadata: write.Metadata, Tags: write.Tags,
			}}}
		})
		object = Object{Path: write.Path, bucket: bucket, Object: &schema.Object{
			Version: result.GetVersion(), ModifyTimeMs: result.TimeMs, Size: saved.Size, Md5: saved.Md5, Checksum: saved.Checksum, Tags: write.Tags,
		}}
		return err
	})
	return object, err
}

// saveContent saves body as a claimed file, and passes it to nameContent. If that fails, the claim is released.
// It buffers the content if it can, which lets the client hedge it, and streams it otherwise.
func (s *Store) saveContent(ctx context.Context, body *payload.Reader, nameContent func(*schema.Content) error) (err error) {
	buffers := s.config.UploadBuffers
	prefix := buffers.NewContent(body.GetExpectedSize())
	defer prefix.Release()
	for isBuffering := body.GetExpectedSize() <= maxBufferedSize; isBuffering; {
		err = prefix.Fill(body, prefix.Size()+bufferpool.SegmentSize)
		isBuffering = err == nil && prefix.Size() <= maxBufferedSize && buffers.HasRoom(bufferpool.ShareOptional)
	}
	isComplete := body.GetContent() != nil
	if !isComplete && err != nil {
		return err
	}
	save := func() error {
		file, err := s.saveFile(ctx, prefix, body)
		if err != nil {
			return err
		}
		saved := body.GetContent()
		saved.FileId = file.ID
		if err = nameContent(saved); err != nil {
			s.config.Files.ReleaseFile(file)
		}
		return err
	}
	if isComplete && prefix.Size() <= protocol.MaxInlineSize {
		return runLimited(ctx, s.config.Files.RunLimited, save)
	}
	return save() // The memory limit admits too few of these to overload the index.
}

// runLimited counts an answer such as PreconditionFailed as a success, since the limit follows the rate of successes.
func runLimited(ctx context.Context, limit func(context.Context, func() error) error, write func() error) error {
	var answer error
	err := limit(ctx, func() error {
		answer = write()
		if _, isAnswer := errors.AsType[*s3error.Error](answer); isAnswer {
			return nil
		}
		return answer
	})
	return cmp.Or(err, answer)
}

// saveFile saves prefix, and the rest of body.
func (s *Store) saveFile(ctx context.Context, prefix *bufferpool.Content, body *payload.Reader) (content.File, error) {
	buffered := io.NewSectionReader(prefix, 0, int64(prefix.Size()))
	switch isComplete := body.GetContent() != nil; {
	case isComplete && prefix.Size() == 0:
		return content.File{}, nil
	case isComplete:
		return s.config.Files.SaveFile(ctx, buffered)
	}
	if err := s.config.UploadBuffers.Reserve(streamMemory, bufferpool.ShareStream); err != nil {
		return content.File{}, err
	}
	defer s.config.UploadBuffers.Unreserve(streamMemory)
	return s.config.Files.SaveFile(ctx, stream{io.MultiReader(buffered, body), body.GetExpectedSize()})
}

// stream is content that the Go client must not keep in memory. client.Client.Upload describes its methods.
type stream struct {
	io.Reader
	size int64
}

func (s stream) HasReadTimeout() bool  { return true }
func (s stream) ExpectedLength() int64 { return s.size }

func (s stream) ContentLength() int64 {
	if s.size <= maxBufferedSize {
		return -1
	}
	return s.size
}

// SetTags replaces the tags of an object.
func (s *Session) SetTags(ctx context.Context, path Path, tags []*schema.Pair) error {
	if err := checkKey(path.Key); err != nil {
		return err
	}
	_, _, err := s.updateBucket(ctx, path.Bucket, func(bucketID uint64) *schema.Operation {
		update := &schema.UpdateObject{BucketId: bucketID, Name: path.Key, ReplacesTags: true, Tags: tags}
		return &schema.Operation{Kind: &schema.Operation_UpdateObject{UpdateObject: update}}
	})
	return err
}

// Deletion is one key of DeleteObjects.
type Deletion struct {
	Key       string
	Condition *schema.Condition
	// Err is the outcome. A deletion that already has one is skipped.
	Err error
}

// DeleteObjects deletes each key independently. Deleting a key that does not exist succeeds.
func (s *Session) DeleteObjects(ctx context.Context, bucketName string, deletions ...*Deletion) error {
	var pending []*Deletion
	for _, deletion := range deletions {
		if deletion.Err == nil {
			deletion.Err = checkKey(deletion.Key)
		}
		if deletion.Err == nil {
			pending = append(pending, deletion)
		}
	}
	return s.runInBucket(ctx, bucketName, permitWrite, func(bucket *Bucket) error {
		events := make([]audit.Event, len(pending))
		for index, deletion := range pending {
			events[index] = audit.Event{Action: "DeleteObject", Bucket: bucketName, Key: deletion.Key}
		}
		if err := s.recordEvents(ctx, events...); err != nil {
			return err
		}
		var writeCtx context.Context
		limit := func(ctx context.Context, write func() error) error {
			return s.store.config.Files.RunLimitedDelete(ctx, len(pending), func(beginWait func() func()) error {
				writeCtx = indexclient.WithProbeObserver(ctx, beginWait)
				return write()
			})
		}
		return runLimited(ctx, limit, func() (err error) {
			pending, err = s.applyDeletions(writeCtx, bucket.Id, pending)
			return err
		})
	})
}

// applyDeletions returns those that the index refused for their access key, bucket or date, and that refusal.
// It fails the whole request, since SDKs do not repeat the failed keys of a 200.
func (s *Session) applyDeletions(ctx context.Context, bucketID uint64, deletions []*Deletion) (refused []*Deletion, refusal error) {
	operations := make([]*schema.Operation, len(deletions))
	for index, deletion := range deletions {
		kind := &schema.DeleteObject{BucketId: bucketID, Name: deletion.Key, Condition: deletion.Condition}
		operations[index] = &schema.Operation{Credential: s.getCredential(), Kind: &schema.Operation_DeleteObject{DeleteObject: kind}}
	}
	results, err := s.store.updateIndex(ctx, operations...)
	if err != nil {
		return nil, err
	}
	for index, result := range results {
		switch result.Status {
		case schema.Status_NO_SUCH_OBJECT:
		case schema.Status_NO_SUCH_ACCESS_KEY, schema.Status_NO_SUCH_BUCKET, schema.Status_SIGNED_EARLIER:
			refused, refusal = append(refused, deletions[index]), convertStatus(result.Status, 0)
		default:
			deletions[index].Err = convertStatus(result.Status, 0)
		}
	}
	return refused, refusal
}
