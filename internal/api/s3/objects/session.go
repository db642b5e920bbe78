package objects

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// permission is what an operation needs on its bucket.
type permission int

const (
	// permitDownload is the only one that a public bucket grants to everyone.
	permitDownload permission = iota
	permitRead
	permitWrite
)

var errAnonymous = s3error.AccessDenied.Errorf("the request is not signed, and only downloads from a public bucket need no signature")

// Session performs the operations of one request, with the permissions of its access key.
type Session struct {
	// RemoteAddress is for the audit log.
	RemoteAddress string

	store *Store
	// accessKey and verifySecret are nil in an anonymous session.
	accessKey    *schema.AccessKey
	verifySecret func(secret string) error
	// isKeyCached is true unless the session has read accessKey from the index.
	isKeyCached bool
}

// NewAnonymousSession returns a session that can only download from public buckets.
func (s *Store) NewAnonymousSession() *Session { return &Session{store: s} }

// NewSession returns a session of the access key, if verifySecret accepts its secret.
func (s *Store) NewSession(ctx context.Context, accessKeyID string, verifySecret func(secret string) error) (*Session, error) {
	session := &Session{store: s, accessKey: s.accessKeys.getRow(accessKeyID), verifySecret: verifySecret, isKeyCached: true}
	if session.accessKey == nil || verifySecret(session.accessKey.Secret) != nil {
		if err := session.loadAccessKey(ctx, accessKeyID); err != nil {
			return nil, err
		}
	}
	return session, nil
}

// IsAnonymous reports whether the session has no access key.
func (s *Session) IsAnonymous() bool { return s.accessKey == nil }

func (s *Session) loadAccessKey(ctx context.Context, id string) error {
	readTime := time.Now()
	result, err := s.store.queryIndex(ctx, &schema.Query{Kind: &schema.Query_GetAccessKey{GetAccessKey: &schema.GetAccessKey{Id: id}}})
	if errors.Is(err, errNoSuchAccessKey) {
		s.store.accessKeys.setRow(id, nil, readTime)
	}
	if err != nil {
		return err
	}
	accessKey := result.AccessKeys[0]
	s.store.accessKeys.setRow(id, accessKey, readTime)
	if err := s.verifySecret(accessKey.Secret); err != nil {
		return err
	}
	s.accessKey, s.isKeyCached = accessKey, false
	return nil
}

func (s *Session) canUseBucket(name string) bool {
	return len(s.accessKey.BucketNames) == 0 || slices.Contains(s.accessKey.BucketNames, name)
}

// checkPermission takes an empty bucketName for the list of buckets. getObject checks that a bucket is public.
func (s *Session) checkPermission(bucketName string, required permission) error {
	switch {
	case s.IsAnonymous() && required == permitDownload:
	case s.IsAnonymous():
		return errAnonymous
	case bucketName != "" && !s.canUseBucket(bucketName):
		return s3error.AccessDenied.Errorf("the access key %s may not use the bucket %q", s.accessKey.Id, bucketName)
	case required == permitWrite && s.accessKey.IsReadOnly:
		return s3error.AccessDenied.Errorf("the access key %s may only read", s.accessKey.Id)
	}
	return nil
}

// runAuthorized calls attempt if the access key permits it, and again if the cached key has been replaced.
func (s *Session) runAuthorized(ctx context.Context, bucketName string, required permission, attempt func() error) error {
	for {
		err := s.checkPermission(bucketName, required)
		isRefused := err != nil
		if !isRefused {
			err = attempt()
			isRefused = errors.Is(err, errNoSuchAccessKey)
		}
		if isRefused && s.IsAnonymous() && bucketName != "" {
			_, lookupErr := s.store.loadBucket(ctx, bucketName, nil) // S3 reports a missing bucket to anyone.
			return cmp.Or(lookupErr, err)
		} else if !isRefused || !s.isKeyCached {
			return err
		}
		if err := s.loadAccessKey(ctx, s.accessKey.Id); err != nil {
			return err
		}
	}
}

// runInBucket is runAuthorized for an existing bucket. It also repeats attempt if the bucket has been replaced.
func (s *Session) runInBucket(ctx context.Context, name string, required permission, attempt func(*Bucket) error) error {
	return s.runAuthorized(ctx, name, required, func() error {
		bucket, err := s.store.getRecentBucket(ctx, name)
		if err == nil {
			err = attempt(bucket)
		}
		if !errors.Is(err, errNoSuchBucket) {
			return err
		}
		bucket, err = s.store.loadBucket(ctx, name, s.getCredential())
		if err != nil {
			return err
		}
		return attempt(bucket)
	})
}

// CheckWritePermission lets a caller refuse a request before it reads the body.
func (s *Session) CheckWritePermission(ctx context.Context, bucketName string) error {
	return s.runAuthorized(ctx, bucketName, permitWrite, func() error { return nil })
}

func (s *Session) getCredential() *schema.Credential {
	if s.IsAnonymous() {
		return nil
	}
	return &schema.Credential{AccessKeyId: s.accessKey.Id, Version: s.accessKey.Version}
}

// runQuery also returns the result if its status is the error.
func (s *Session) runQuery(ctx context.Context, query *schema.Query) (*schema.QueryResult, error) {
	query.Credential = s.getCredential()
	return s.store.queryIndex(ctx, query)
}

func (s *Session) applyOperation(ctx context.Context, operation *schema.Operation) (indexclient.Result, error) {
	operation.Credential = s.getCredential()
	results, err := s.store.updateIndex(ctx, operation)
	if err != nil {
		return indexclient.Result{}, err
	}
	return results[0], convertStatus(results[0].Status, results[0].PartNumber)
}

func (s *Session) queryBucket(
	ctx context.Context, name string, required permission, newQuery func(bucketID uint64) *schema.Query,
) (result *schema.QueryResult, err error) {
	err = s.runInBucket(ctx, name, required, func(bucket *Bucket) (err error) {
		result, err = s.runQuery(ctx, newQuery(bucket.Id))
		return err
	})
	return result, err
}

func (s *Session) updateBucket(
	ctx context.Context, name string, newOperation func(bucketID uint64) *schema.Operation,
) (result indexclient.Result, bucket *Bucket, err error) {
	err = s.runInBucket(ctx, name, permitWrite, func(current *Bucket) (err error) {
		bucket = current
		result, err = s.applyOperation(ctx, newOperation(current.Id))
		return err
	})
	return result, bucket, err
}

// hasClusterVersion precedes a write to the bucket with a field of that version, and reports whether the index has it.
func (s *Session) hasClusterVersion(ctx context.Context, bucketName string, required version.Cluster) (bool, error) {
	result, err := s.queryBucket(ctx, bucketName, permitWrite, func(uint64) *schema.Query {
		return &schema.Query{Kind: &schema.Query_GetState{GetState: &schema.GetState{}}}
	})
	return result.GetState().GetClusterVersion() >= uint32(required), err
}

// Path names an object.
type Path struct{ Bucket, Key string }

func checkKey(key string) error {
	switch {
	case len(key) > schema.MaxNameSize:
		return s3error.KeyTooLong.Errorf("the key has %d bytes, above the limit of %d", len(key), schema.MaxNameSize)
	case key == "":
		return s3error.InvalidArgument.Errorf("the key is empty")
	case !utf8.ValidString(key):
		return s3error.InvalidURI.Errorf("the key %q is not valid UTF-8", key)
	}
	return nil
}
