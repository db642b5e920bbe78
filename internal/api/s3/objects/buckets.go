package objects

import (
	"context"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

const (
	minBucketNameSize = 3
	maxBucketNameSize = 63
)

var (
	hostNamePattern = regexp.MustCompile(`^[a-z0-9]+((-+|\.)[a-z0-9]+)*$`)
	regionPattern   = regexp.MustCompile(`^[a-zA-Z0-9-]{0,63}$`)
)

// Bucket is shared between requests, and must not be modified.
type Bucket struct {
	*schema.Bucket
	Config *schema.BucketConfig
}

func (s *Store) loadBucket(ctx context.Context, name string, credential *schema.Credential) (*Bucket, error) {
	readTime := time.Now()
	result, err := s.queryIndex(ctx, &schema.Query{Credential: credential, Kind: &schema.Query_GetBucket{GetBucket: &schema.GetBucket{Name: name}}})
	if errors.Is(err, errNoSuchBucket) {
		s.buckets.dropBucket(name)
	}
	if err != nil {
		return nil, err
	}
	bucket := &Bucket{Bucket: result.Bucket, Config: result.BucketConfig}
	s.buckets.setBucket(name, bucket, readTime)
	return bucket, nil
}

// GetCORSRules needs no access key, since a preflight has none. With allowsCached, the rules may be a second old.
func (s *Store) GetCORSRules(ctx context.Context, bucketName string, allowsCached bool) (_ []*schema.CorsRule, err error) {
	var bucket *Bucket
	if allowsCached {
		bucket, err = s.getRecentBucket(ctx, bucketName)
	} else {
		bucket, err = s.loadBucket(ctx, bucketName, nil)
	}
	if err != nil {
		return nil, err
	}
	return bucket.Config.GetCorsRules(), nil
}

// GetBucket returns a bucket's current row and configuration.
func (s *Session) GetBucket(ctx context.Context, name string) (bucket *Bucket, err error) {
	err = s.runAuthorized(ctx, name, permitRead, func() (err error) {
		bucket, err = s.store.loadBucket(ctx, name, s.getCredential())
		return err
	})
	return bucket, err
}

// ListBuckets returns a page without the buckets that the access key may not use.
func (s *Session) ListBuckets(ctx context.Context, prefix, marker string, limit int) (buckets []*schema.Bucket, isTruncated bool, err error) {
	for hasMore := true; hasMore && len(buckets) <= limit && err == nil; {
		err = s.runAuthorized(ctx, "", permitRead, func() error {
			query := &schema.ListBuckets{Prefix: []byte(prefix), Marker: []byte(marker), Limit: schema.MaxItemCount}
			page, err := s.runQuery(ctx, &schema.Query{Kind: &schema.Query_ListBuckets{ListBuckets: query}})
			buckets = append(buckets, slices.DeleteFunc(page.GetBuckets(), func(b *schema.Bucket) bool { return !s.canUseBucket(b.Name) })...)
			hasMore, marker = page.GetIsTruncated(), max(marker, string(page.GetNextMarker()))
			return err
		})
	}
	return buckets[:min(len(buckets), limit)], len(buckets) > limit, err
}

// CreateBucket succeeds without a change if the bucket exists. region may be empty.
func (s *Session) CreateBucket(ctx context.Context, name, region string) error {
	_, addressErr := netip.ParseAddr(name)
	if len(name) < minBucketNameSize || len(name) > maxBucketNameSize || !hostNamePattern.MatchString(name) || addressErr == nil {
		return s3error.InvalidBucketName.Errorf("the bucket name is %q, expected a host name of %d to %d lower-case letters, digits, hyphens and dots that is no IP address",
			name, minBucketNameSize, maxBucketNameSize)
	}
	if !regionPattern.MatchString(region) {
		return s3error.InvalidLocationConstraint.Errorf("the location constraint is %.100q, expected up to 63 letters, digits and hyphens", region)
	}
	defer s.store.buckets.invalidateBucket(name)
	return s.runAuthorized(ctx, name, permitWrite, func() error {
		_, err := s.applyOperation(ctx, &schema.Operation{Kind: &schema.Operation_CreateBucket{CreateBucket: &schema.CreateBucket{Name: name, Region: region}}})
		return err
	})
}

// ConfigureBucket ignores change.BucketId.
func (s *Session) ConfigureBucket(ctx context.Context, name string, change *schema.ConfigureBucket) error {
	if rules := change.Config.GetLifecycleRules(); slices.ContainsFunc(rules, (*schema.LifecycleRule).GetHasEmptyPrefix) {
		isSupported, err := s.hasClusterVersion(ctx, name, version.Cluster5)
		if err != nil {
			return err
		}
		for _, rule := range rules {
			rule.HasEmptyPrefix = rule.HasEmptyPrefix && isSupported
		}
	}
	defer s.store.buckets.invalidateBucket(name)
	_, _, err := s.updateAuditedBucket(ctx, audit.Event{Action: "ConfigureBucket", Bucket: name, Details: audit.DescribeMessage(change)}, func(bucketID uint64) *schema.Operation {
		change := proto.CloneOf(change)
		change.BucketId = bucketID
		return &schema.Operation{Kind: &schema.Operation_ConfigureBucket{ConfigureBucket: change}}
	})
	return err
}

// DeleteBucket deletes a bucket without objects, and aborts its uploads.
func (s *Session) DeleteBucket(ctx context.Context, name string) error {
	defer s.store.buckets.invalidateBucket(name)
	_, _, err := s.updateAuditedBucket(ctx, audit.Event{Action: "DeleteBucket", Bucket: name}, func(bucketID uint64) *schema.Operation {
		return &schema.Operation{Kind: &schema.Operation_DeleteBucket{DeleteBucket: &schema.DeleteBucket{BucketId: bucketID}}}
	})
	return err
}
