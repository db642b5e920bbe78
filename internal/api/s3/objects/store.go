// Package objects has S3's operations on buckets, objects and multipart uploads, without HTTP. Each refusal
// is an error of package s3error. After any other error, a write may or may not take effect.
//
// A small PUT or GET calls the index once, because access keys and bucket ids are cached. Two rules keep
// that linearizable: the index validates the cached rows on which a call depends, and no request is
// refused because of a cached row.
package objects

import (
	"context"
	"io"
	"time"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/base/bufferpool"
	"github.com/mosaic-lens/smalti/internal/index/content"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

// maxAttemptCount bounds the repetitions of an operation whose rows keep changing.
const maxAttemptCount = 8

var errContended = s3error.SlowDown.Errorf("concurrent writes made %d attempts of the request obsolete", maxAttemptCount)

// Index is an *indexclient.Client.
type Index interface {
	RunQuery(context.Context, *schema.Query) (*schema.QueryResult, error)
	ApplyOperations(context.Context, ...*schema.Operation) ([]indexclient.Result, error)
}

// Files is a *content.Store.
type Files interface {
	SaveFile(context.Context, io.Reader) (content.File, error)
	RunLimited(ctx context.Context, write func() error) error
	RunLimitedDelete(ctx context.Context, keyCount int, write func(beginWait func() func()) error) error
	ReleaseFile(content.File)
	OpenRange(ctx context.Context, fileID []byte, offset, length int64) (io.ReadCloser, error)
}

// Config has the dependencies of a Store.
type Config struct {
	Index Index
	Files Files
	// UploadBuffers bounds the memory of the content that is being saved, and of the cached configurations of buckets.
	UploadBuffers *bufferpool.Budget
	// IndexTimeout bounds each call of the index, with its retries.
	IndexTimeout time.Duration
	// Audit may be nil.
	Audit *audit.Log
}

// Store is safe for concurrent use.
type Store struct {
	config     Config
	accessKeys rowCache[schema.AccessKey]
	buckets    bucketCache
}

// NewStore returns a store with empty caches.
func NewStore(config Config) *Store {
	return &Store{config: config, buckets: bucketCache{budget: config.UploadBuffers, entries: map[string]*bucketEntry{}}}
}

func (s *Store) queryIndex(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	ctx, cancel := context.WithTimeout(ctx, s.config.IndexTimeout)
	defer cancel()
	result, err := s.config.Index.RunQuery(ctx, query)
	if err != nil {
		return nil, err
	}
	return result, convertStatus(result.Status, 0)
}

func (s *Store) updateIndex(ctx context.Context, operations ...*schema.Operation) ([]indexclient.Result, error) {
	ctx, cancel := context.WithTimeout(ctx, s.config.IndexTimeout)
	defer cancel()
	results, err := s.config.Index.ApplyOperations(ctx, operations...)
	if rpc.CodeOf(err) == rpc.InvalidArgument {
		return nil, s3error.InvalidArgument.Errorf("%v", err)
	}
	return results, err
}
