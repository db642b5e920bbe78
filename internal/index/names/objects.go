package names

import (
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// objectRow is a name in an existing bucket.
type objectRow struct {
	bucket *cachedBucket
	key    []byte
	// object is nil if the name is unused.
	object *schema.Object
}

// findObject reads a name's row and evaluates condition, which may be nil.
func (t *transaction) findObject(bucketID uint64, name string, condition *schema.Condition) (objectRow, schema.Status) {
	row := objectRow{bucket: t.getBucket(bucketID), key: makeObjectKey(bucketID, name)}
	if row.bucket == nil {
		return row, schema.Status_NO_SUCH_BUCKET
	}
	row.object = t.readObject(row.key)
	return row, evaluateCondition(condition, row.object)
}

// readObject returns nil if key has no row.
func (v *view) readObject(key []byte) *schema.Object {
	value, isFound := v.readValue(key)
	if !isFound {
		return nil
	}
	object := &schema.Object{}
	v.decodeRow(key, value, object)
	return object
}

func evaluateCondition(condition *schema.Condition, object *schema.Object) schema.Status {
	if condition == nil {
		return schema.Status_OK
	}
	if object == nil {
		if condition.IfMatch != "" || condition.Version != 0 || condition.Size != nil || condition.ModifyTimeSeconds != nil {
			return schema.Status_NO_SUCH_OBJECT
		}
		return schema.Status_OK
	}
	matchesETag := func(etag string) bool { return etag == "*" || etag == object.FormatETag() }
	switch {
	case condition.Version != 0 && condition.Version != object.Version:
		return schema.Status_VERSION_CHANGED
	case condition.IfMatch != "" && !matchesETag(condition.IfMatch),
		condition.IfNoneMatch != "" && matchesETag(condition.IfNoneMatch),
		condition.Size != nil && *condition.Size != object.Size,
		condition.ModifyTimeSeconds != nil && *condition.ModifyTimeSeconds != object.ModifyTimeMs/1000:
		return schema.Status_PRECONDITION_FAILED
	}
	return schema.Status_OK
}

// replaceObject frees the row's current content, and stores object with a new version. nil deletes the row.
func (t *transaction) replaceObject(row objectRow, object *schema.Object) {
	row.bucket.isChanged = true
	if previous := row.object; previous != nil {
		row.bucket.ObjectCount--
		row.bucket.ByteCount -= previous.Size
		if previous.Size == 0 && t.state.ClusterVersion >= uint32(version.Cluster5) {
			t.state.RemovedEmptyObjectCount++
		}
		t.enqueueGarbage(previous.FileId)
		if len(previous.UploadId) > 0 {
			t.unlinkUpload(previous.UploadId)
		}
	}
	if object == nil {
		t.deleteRow(row.key)
		return
	}
	row.bucket.ObjectCount++
	row.bucket.ByteCount += object.Size
	object.Version, object.ModifyTimeMs = t.issueID(), t.state.TimeMs
	t.writeRow(row.key, object)
}

func (t *transaction) putObject(lease *leaseRow, operation *schema.PutObject, result *schema.OperationResult) schema.Status {
	row, status := t.findObject(operation.BucketId, operation.Name, operation.Condition)
	if status != schema.Status_OK {
		return status
	}
	content := operation.Content
	if !t.removeClaim(lease, content.FileId) {
		return schema.Status_NOT_CLAIMED
	}
	object := &schema.Object{
		Size: content.Size, Md5: content.Md5, FileId: content.FileId, Checksum: content.Checksum,
		Metadata: operation.Metadata, Tags: operation.Tags,
	}
	t.replaceObject(row, object)
	result.Version = object.Version
	return schema.Status_OK
}

// findExistingObject is findObject for an operation that requires an object.
func (t *transaction) findExistingObject(bucketID uint64, name string, condition *schema.Condition) (objectRow, schema.Status) {
	row, status := t.findObject(bucketID, name, condition)
	if status == schema.Status_OK && row.object == nil {
		status = schema.Status_NO_SUCH_OBJECT
	}
	return row, status
}

func (t *transaction) updateObject(operation *schema.UpdateObject, result *schema.OperationResult) schema.Status {
	row, status := t.findExistingObject(operation.BucketId, operation.Name, operation.Condition)
	if status != schema.Status_OK {
		return status
	}
	object := row.object
	if operation.Metadata != nil {
		object.Metadata, object.ModifyTimeMs = operation.Metadata, t.state.TimeMs
	}
	if operation.ReplacesTags {
		object.Tags = operation.Tags
	}
	if operation.Checksum != nil {
		object.Checksum = operation.Checksum
	}
	if len(operation.ContentMd5) > 0 && t.state.ClusterVersion >= uint32(version.Cluster5) {
		object.ContentMd5 = operation.ContentMd5
	}
	object.Version = t.issueID()
	t.writeRow(row.key, object)
	result.Version = object.Version
	return schema.Status_OK
}

func (t *transaction) deleteObject(operation *schema.DeleteObject) schema.Status {
	row, status := t.findExistingObject(operation.BucketId, operation.Name, operation.Condition)
	if status == schema.Status_OK {
		t.replaceObject(row, nil)
	}
	return status
}
