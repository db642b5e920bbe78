package objects

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// Listing selects a page of a bucket's keys. It is schema.NameRange with the bucket's name.
type Listing struct {
	Bucket, Prefix, Delimiter, Marker string
	Limit                             uint32
}

func (l Listing) newRange(bucketID uint64) *schema.NameRange {
	return &schema.NameRange{BucketId: bucketID, Prefix: []byte(l.Prefix), Delimiter: []byte(l.Delimiter), Marker: []byte(l.Marker), Limit: l.Limit}
}

// ListObjects returns the result of a schema.ListObjects.
func (s *Session) ListObjects(ctx context.Context, listing Listing) (*schema.QueryResult, error) {
	return s.queryBucket(ctx, listing.Bucket, permitRead, func(bucketID uint64) *schema.Query {
		return &schema.Query{Kind: &schema.Query_ListObjects{ListObjects: &schema.ListObjects{Range: listing.newRange(bucketID)}}}
	})
}

// ListUploads returns the result of a schema.ListUploads.
func (s *Session) ListUploads(ctx context.Context, listing Listing, uploadIDMarker []byte) (*schema.QueryResult, error) {
	return s.queryBucket(ctx, listing.Bucket, permitRead, func(bucketID uint64) *schema.Query {
		query := &schema.ListUploads{Range: listing.newRange(bucketID), UploadIdMarker: uploadIDMarker}
		return &schema.Query{Kind: &schema.Query_ListUploads{ListUploads: query}}
	})
}
