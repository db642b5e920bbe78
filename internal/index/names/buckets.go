package names

import (
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

type cachedBucket struct {
	schema.Bucket
	isChanged, isDeleted bool
}

// getBucket returns nil if the bucket does not exist. A caller that modifies it sets isChanged.
func (t *transaction) getBucket(id uint64) *cachedBucket {
	for _, bucket := range t.buckets {
		if bucket.Id == id && !bucket.isDeleted {
			return bucket
		}
	}
	bucket := &cachedBucket{}
	if !t.readRow(makeBucketKey(id), bucket) {
		return nil
	}
	t.buckets = append(t.buckets, bucket)
	return bucket
}

func (t *transaction) flushBuckets() {
	for _, bucket := range t.buckets {
		if bucket.isChanged && !bucket.isDeleted {
			t.writeRow(makeBucketKey(bucket.Id), bucket)
		}
	}
}

// readBucketConfig returns an empty configuration if the bucket has none.
func (v *view) readBucketConfig(id uint64) *schema.BucketConfig {
	config := &schema.BucketConfig{}
	v.readRow(makeBucketConfigKey(id), config)
	return config
}

// startHistory starts the archive of a new index. After a restore, reportNode does that.
func (t *transaction) startHistory() {
	if t.state.HistoryId == 0 && t.state.ParentHistoryId == 0 {
		t.state.HistoryId, t.state.HasHadNoBucket = t.state.TimeMs, t.state.ClusterVersion >= uint32(version.Cluster5)
	}
}

func (t *transaction) createBucket(operation *schema.CreateBucket, result *schema.OperationResult) schema.Status {
	nameKey, nameRow := makeBucketNameKey(operation.Name), &schema.BucketName{}
	if t.readRow(nameKey, nameRow) {
		result.Id = nameRow.BucketId
		return schema.Status_ALREADY_EXISTS
	}
	t.startHistory()
	t.state.HasHadNoBucket = false
	id := t.issueID()
	t.writeRow(nameKey, &schema.BucketName{BucketId: id})
	t.writeRow(makeBucketKey(id), &schema.Bucket{Id: id, Name: operation.Name, Region: operation.Region, Version: id, CreateTimeMs: t.state.TimeMs})
	result.Id, result.Version = id, id
	return schema.Status_OK
}

func (t *transaction) configureBucket(operation *schema.ConfigureBucket, result *schema.OperationResult) schema.Status {
	bucket := t.getBucket(operation.BucketId)
	if bucket == nil {
		return schema.Status_NO_SUCH_BUCKET
	}
	config := t.readBucketConfig(bucket.Id)
	if operation.ReplacesCorsRules {
		config.CorsRules = operation.Config.GetCorsRules()
	}
	if operation.ReplacesLifecycleRules {
		config.LifecycleRules = operation.Config.GetLifecycleRules()
	}
	if operation.ReplacesTags {
		config.Tags = operation.Config.GetTags()
	}
	if operation.IsPublic != nil {
		bucket.IsPublic = *operation.IsPublic
	}
	t.writeRow(makeBucketConfigKey(bucket.Id), config)
	bucket.Version, bucket.isChanged = t.issueID(), true
	result.Version = bucket.Version
	return schema.Status_OK
}

func (t *transaction) deleteBucket(operation *schema.DeleteBucket) schema.Status {
	bucket := t.getBucket(operation.BucketId)
	if bucket == nil {
		return schema.Status_NO_SUCH_BUCKET
	}
	if bucket.ObjectCount > 0 {
		return schema.Status_BUCKET_NOT_EMPTY
	}
	bucket.isDeleted = true
	t.deleteRow(makeBucketKey(bucket.Id))
	t.deleteRow(makeBucketConfigKey(bucket.Id))
	t.deleteRow(makeBucketNameKey(bucket.Name))
	return schema.Status_OK
}

// ReadBucketName returns "" if no bucket has id.
func ReadBucketName(reader Reader, id uint64) (string, error) {
	s, bucket := newSnapshot(reader), &schema.Bucket{}
	s.readRow(makeBucketKey(id), bucket)
	return bucket.Name, s.err
}
