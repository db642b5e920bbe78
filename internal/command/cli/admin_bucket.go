package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

type bucketCommand struct {
	List listBucketsCommand `cmd:"" help:"List the S3 buckets."`
	Set  setBucketCommand   `cmd:"" help:"Make an S3 bucket public or private."`
}

// bucketRecord is the JSON form of a bucket.
type bucketRecord struct {
	Name        string    `json:"name"`
	Public      bool      `json:"public"`
	ObjectCount uint64    `json:"objectCount"`
	ByteCount   uint64    `json:"byteCount"`
	CreatedAt   time.Time `json:"createdAt"`
}

func formatBucketAccess(isPublic bool) string {
	if isPublic {
		return "public"
	}
	return "private"
}

type listBucketsCommand struct{}

func (listBucketsCommand) Run(ctx context.Context, s *adminSession) error {
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	index, records := s.connectToIndex(), []bucketRecord{}
	for page := (&schema.QueryResult{IsTruncated: true}); page.IsTruncated; {
		var err error
		request := &schema.ListBuckets{Marker: page.NextMarker, Limit: schema.MaxItemCount}
		if page, err = index.RunQuery(ctx, &schema.Query{Kind: &schema.Query_ListBuckets{ListBuckets: request}}); err != nil {
			return err
		}
		for _, b := range page.Buckets {
			records = append(records, bucketRecord{b.Name, b.IsPublic, b.ObjectCount, b.ByteCount, time.Unix(b.CreateTimeMs/1000, 0).UTC()})
		}
	}
	if s.isJSON {
		return printJSON(records)
	}
	t := newTable("BUCKET", "ACCESS", "OBJECTS", "SIZE", "CREATED")
	for _, record := range records {
		t.addRow(record.Name, formatBucketAccess(record.Public), record.ObjectCount, humanize.IBytes(record.ByteCount), record.CreatedAt.Format(time.RFC3339))
	}
	return t.Flush()
}

type setBucketCommand struct {
	Name    string `arg:"" help:"Name of the bucket."`
	Public  bool   `env:"-" xor:"access" required:"" help:"Let anyone download its objects. Listing still needs an access key."`
	Private bool   `env:"-" xor:"access" required:"" help:"Require an access key for every request."`
}

func (c *setBucketCommand) Run(ctx context.Context, s *adminSession, admin *AdminCommand) error {
	queryCtx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	name := strings.TrimSpace(c.Name)
	errNotFound := rpc.Errorf(rpc.NotFound, "bucket %q does not exist", name)
	found, err := s.connectToIndex().RunQuery(queryCtx, &schema.Query{Kind: &schema.Query_GetBucket{GetBucket: &schema.GetBucket{Name: name}}})
	if err != nil {
		return err
	} else if found.Status != schema.Status_OK {
		return errNotFound
	}
	change := &schema.ConfigureBucket{BucketId: found.Bucket.Id, IsPublic: &c.Public}
	result, err := s.applyIndexOperation(ctx, &schema.Operation{Kind: &schema.Operation_ConfigureBucket{ConfigureBucket: change}})
	if err != nil {
		return err
	} else if result.Status != schema.Status_OK {
		return errNotFound
	}
	if c.Private {
		if err := s.waitUntilIndexArchived(ctx, admin); err != nil {
			return fmt.Errorf("bucket %q is private, but a restore of the index may undo that; repeat the command, since %w", name, err)
		}
	}
	return s.printConfirmation("Bucket %s is %s.", name, formatBucketAccess(c.Public))
}
