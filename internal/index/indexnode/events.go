package indexnode

import (
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/pebblestore"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/process/audit"
)

// This file describes commands for the audit log. A gateway records the requests of its S3 clients itself.

func (r *replica) describeAdminOperations(command *schema.Command) (events []audit.Event) {
	for _, operation := range command.GetBatch().GetOperations() {
		switch kind := operation.Kind.(type) {
		case *schema.Operation_CreateAccessKey:
			events = append(events, audit.Event{Action: "CreateAccessKey", Details: audit.DescribeMessage(kind.CreateAccessKey)})
		case *schema.Operation_DeleteAccessKey:
			if kind.DeleteAccessKey.GetId() != schema.AbsentAccessKeyID {
				events = append(events, audit.Event{Action: "DeleteAccessKey", Details: audit.DescribeMessage(kind.DeleteAccessKey)})
			}
		case *schema.Operation_ChangeSettings:
			events = append(events, audit.Event{Action: "ChangeIndexSettings", Details: audit.DescribeMessage(kind.ChangeSettings)})
		case *schema.Operation_ConfigureBucket:
			if change := kind.ConfigureBucket; operation.Credential == nil {
				events = append(events, audit.Event{Action: "ConfigureBucket", Bucket: r.findBucketName(change.GetBucketId()), Details: audit.DescribeMessage(change)})
			}
		}
	}
	return events
}

func (r *replica) describeExpiries(command *schema.Command) (events []audit.Event) {
	lifecycle := command.GetApplyLifecycle()
	if lifecycle == nil {
		return nil
	}
	bucket := r.findBucketName(lifecycle.BucketId)
	for _, object := range lifecycle.Objects {
		events = append(events, audit.Event{Action: "ExpireObject", Bucket: bucket, Key: object.Name})
	}
	if uploadCount := len(lifecycle.UploadIds); uploadCount > 0 {
		events = append(events, audit.Event{Action: "ExpireUploads", Bucket: bucket, Details: map[string]int{"uploadCount": uploadCount}})
	}
	return events
}

// findBucketName returns "" if this node's store lacks the bucket, or has failed, which stops the node.
func (r *replica) findBucketName(id uint64) string {
	name, _ := pebblestore.Read(r.store, func(reader names.Reader) (string, error) { return names.ReadBucketName(reader, id) })
	return name
}
