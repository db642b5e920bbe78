// Package target stores the objects of a backup in a directory or an S3 bucket.
package target

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
)

// TemporarySuffix ends the name of an object whose Put was interrupted. List includes such objects, so that they can be deleted.
const TemporarySuffix = ".tmp"

// ErrFull is wrapped by the error of a write for which the target has no space or quota.
var ErrFull = errors.New("the backup target is full")

// ErrUnavailable means that the location no longer leads to the target. It says nothing about any object.
var ErrUnavailable = errors.New("the backup target is unavailable")

// Target is a set of objects. Their names are paths with "/", whose elements are numbers, apart from the first and the last. It is safe for concurrent use.
type Target interface {
	// Put stores an object atomically and durably. It does not retain content.
	Put(ctx context.Context, name string, content []byte) error
	// Create is Put, but fails with fs.ErrExist if the object exists. An attempt whose reply was lost may have created it.
	Create(ctx context.Context, name string, content []byte) error
	// Get fails with fs.ErrNotExist if the object does not exist.
	Get(ctx context.Context, name string) ([]byte, error)
	// Delete succeeds if the object does not exist.
	Delete(ctx context.Context, name string) error
	// List calls visit with the names below directory, which ends with "/", in ascending order.
	List(ctx context.Context, directory string, visit func(name string) error) error
	// ListSizes is List with the size of each object in bytes, or -1 if that is unknown.
	ListSizes(ctx context.Context, directory string, visit func(name string, size int64) error) error
}

// NormalizeLocation returns one text for the spellings of a location that Open accepts.
func NormalizeLocation(location string) (string, error) {
	if _, rest, isURL := strings.Cut(location, "://"); isURL {
		return "s3://" + strings.Trim(rest, "/"), nil
	}
	return filepath.Abs(location)
}

// Open returns the target at location, which is a directory or s3://BUCKET/PREFIX. Only the latter uses options.
func Open(location string, options S3Options) (Target, error) {
	scheme, rest, isURL := strings.Cut(location, "://")
	switch {
	case isURL && strings.EqualFold(scheme, "s3"):
		bucket, prefix, _ := strings.Cut(rest, "/")
		if bucket == "" {
			return nil, fmt.Errorf("%q has no bucket; expected s3://BUCKET/PREFIX", location)
		}
		return openS3(bucket, strings.Trim(prefix, "/"), options)
	case isURL || location == "" || strings.HasPrefix(strings.ToLower(location), "s3:"):
		return nil, fmt.Errorf("%q is neither a directory nor s3://BUCKET/PREFIX", location)
	}
	return Directory(location), nil
}
