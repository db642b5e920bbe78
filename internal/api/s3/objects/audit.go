package objects

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

// recordEvents must follow the check of the session's permission to write, so the session has an access key.
func (s *Session) recordEvents(ctx context.Context, events ...audit.Event) error {
	caller := rpc.Caller{Name: "access-key:" + s.accessKey.Id, Address: s.RemoteAddress}
	return s.store.config.Audit.Record(rpc.WithCredential(ctx, caller), events...)
}

// updateAuditedBucket is updateBucket for the bucket of event, which it records first.
func (s *Session) updateAuditedBucket(
	ctx context.Context, event audit.Event, newOperation func(bucketID uint64) *schema.Operation,
) (indexclient.Result, *Bucket, error) {
	if err := s.runAuthorized(ctx, event.Bucket, permitWrite, func() error { return s.recordEvents(ctx, event) }); err != nil {
		return indexclient.Result{}, nil, err
	}
	return s.updateBucket(ctx, event.Bucket, newOperation)
}
