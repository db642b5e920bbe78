package names

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// AppendReadKeys appends the keys that Apply is expected to read for command, so that the caller can
// prefetch them in parallel. Keys may repeat. It omits only rows that another row leads to: the upload
// of a replaced object, the parts that a command discards, the bucket of a collected upload, and
// the fence with the signed date of a configured or deleted bucket.
func AppendReadKeys(keys [][]byte, command *schema.Command) [][]byte {
	set := readSet{keys: append(keys, makeStateKey())}
	switch kind := command.Kind.(type) {
	case *schema.Command_Batch:
		batch := kind.Batch
		set.addKeys(makeLeaseKey(batch.LeaseId), makeResultKey(batch.LeaseId, batch.Number))
		for _, operation := range batch.Operations {
			set.addOperation(batch.LeaseId, operation)
		}
	case *schema.Command_CloseLease:
		set.addKeys(makeLeaseKey(kind.CloseLease.LeaseId))
	case *schema.Command_CollectLease:
		set.addKeys(makeLeaseKey(kind.CollectLease.LeaseId))
		set.addClaims(kind.CollectLease.LeaseId, kind.CollectLease.FileIds...)
	case *schema.Command_MarkOwnedKeys:
		for _, keys := range kind.MarkOwnedKeys.Ranges {
			set.addKeys(makeNumberedKey(ownedKeyTable, keys.RowNumber, ""))
		}
	case *schema.Command_RemoveGarbage:
		for _, entry := range kind.RemoveGarbage.Entries {
			set.addOwnedBit(entry.FileId)
		}
	case *schema.Command_CollectUploads:
		set.addUploads(kind.CollectUploads.UploadIds...)
	case *schema.Command_ApplyLifecycle:
		bucketID := kind.ApplyLifecycle.BucketId
		set.addBucket(bucketID)
		set.addKeys(makeBucketConfigKey(bucketID))
		for _, object := range kind.ApplyLifecycle.Objects {
			set.addKeys(makeObjectKey(bucketID, object.Name))
		}
		set.addUploads(kind.ApplyLifecycle.UploadIds...)
	}
	return set.keys
}

// IsRepeatedBatch reports whether Apply would execute no operation of batch, because it has seen that or a later batch.
func IsRepeatedBatch(getter Getter, batch *schema.Batch) (bool, error) {
	v, result := newView(getter), new(schema.Result)
	lease := v.readLease(batch.LeaseId)
	isStale := lease != nil && batch.Number < lease.LowWaterMark
	return getResult(&v, isStale || v.readRow(makeResultKey(batch.LeaseId, batch.Number), result) && result.Status == schema.Status_OK)
}

// readSet collects keys. It omits consecutive repetitions of a bucket, an access key and a row of owned keys.
type readSet struct {
	keys            [][]byte
	lastBucketID    uint64
	lastAccessKeyID string
	lastOwnedKey    []byte
}

func (s *readSet) addOperation(leaseID uint64, operation *schema.Operation) {
	if operation.Credential != nil {
		s.addAccessKey(operation.Credential.AccessKeyId)
	}
	if operation.HasFence() {
		s.addKeys(makeFenceKey(operation))
		if operation.Guard.GetAttempt() != nil {
			s.addKeys(makeRetryKey(hashInvocation(operation)))
		}
		if request := operation.Guard.GetSignedRequest(); isLate(request) {
			s.addKeys(makeRefusalKey(request))
		}
	}
	if bucketID, name := getChangedName(operation); name != "" {
		s.addBucket(bucketID)
		s.addKeys(makeObjectKey(bucketID, name))
	}
	switch kind := operation.Kind.(type) {
	case *schema.Operation_ClaimFiles:
		s.addClaims(leaseID, kind.ClaimFiles.FileIds...)
		for _, fileID := range kind.ClaimFiles.FileIds {
			s.addOwnedBit(fileID)
		}
	case *schema.Operation_LoadRows:
		for _, row := range kind.LoadRows.Rows {
			s.addOwnedBit(findOwnedFileID(row.GetKey(), row.GetValue()))
			if len(row.GetKey()) > 0 && row.Key[0] == bucketConfigTable {
				s.addKeys(row.Key)
			}
		}
	case *schema.Operation_ReleaseFiles:
		s.addClaims(leaseID, kind.ReleaseFiles.FileIds...)
	case *schema.Operation_PutObject:
		s.addClaims(leaseID, kind.PutObject.Content.FileId)
	case *schema.Operation_CreateUpload:
		s.addBucket(kind.CreateUpload.Multipart.GetBucketId())
		if target := kind.CreateUpload.Multipart; target.HasCondition() {
			s.addKeys(makeObjectKey(target.BucketId, target.Name))
		}
		if use := kind.CreateUpload.TokenUse; use != nil {
			s.addUploads(makeTokenCounterID(use.TokenId))
		}
	case *schema.Operation_PutPart:
		s.addUploadRef(kind.PutPart.Upload)
		s.addKeys(makePartKey(kind.PutPart.Upload.Id, kind.PutPart.Number))
		s.addClaims(leaseID, kind.PutPart.Content.FileId)
	case *schema.Operation_CompleteUpload:
		s.addUploadRef(kind.CompleteUpload.Upload)
		for _, part := range kind.CompleteUpload.Parts {
			s.addKeys(makePartKey(kind.CompleteUpload.Upload.Id, part.Number))
		}
	case *schema.Operation_AbortUpload:
		s.addUploadRef(kind.AbortUpload.Upload)
	case *schema.Operation_AppendPart:
		s.addUploads(kind.AppendPart.UploadId)
		s.addClaims(leaseID, kind.AppendPart.Content.FileId)
	case *schema.Operation_FinishUpload:
		s.addUploads(kind.FinishUpload.UploadId)
		s.addClaims(leaseID, kind.FinishUpload.FileId)
	case *schema.Operation_CreateBucket:
		s.addKeys(makeBucketNameKey(kind.CreateBucket.Name), makeHashedFenceKey(hashBucketName(kind.CreateBucket.Name)))
	case *schema.Operation_ConfigureBucket:
		s.addBucket(kind.ConfigureBucket.BucketId)
		s.addKeys(makeBucketConfigKey(kind.ConfigureBucket.BucketId))
	case *schema.Operation_DeleteBucket:
		s.addBucket(kind.DeleteBucket.BucketId)
	case *schema.Operation_CreateAccessKey:
		s.addAccessKey(kind.CreateAccessKey.Id)
	case *schema.Operation_DeleteAccessKey:
		s.addAccessKey(kind.DeleteAccessKey.Id)
	}
}

func (s *readSet) addKeys(keys ...[]byte) {
	s.keys = append(s.keys, keys...)
}

func (s *readSet) addBucket(id uint64) {
	if id != 0 && id != s.lastBucketID {
		s.addKeys(makeBucketKey(id))
		s.lastBucketID = id
	}
}

func (s *readSet) addAccessKey(id string) {
	if id != s.lastAccessKeyID {
		s.addKeys(makeAccessKeyKey(id))
		s.lastAccessKeyID = id
	}
}

func (s *readSet) addClaims(leaseID uint64, fileIDs ...[]byte) {
	for _, fileID := range fileIDs {
		if len(fileID) > 0 {
			s.addKeys(makeClaimKey(leaseID, fileID))
		}
	}
}

func (s *readSet) addOwnedBit(fileID []byte) {
	if key, _ := locateOwnedBit(fileID); len(fileID) > 0 && !bytes.Equal(key, s.lastOwnedKey) {
		s.addKeys(key)
		s.lastOwnedKey = key
	}
}

func (s *readSet) addUploads(ids ...[]byte) {
	for _, id := range ids {
		s.addKeys(makeUploadKey(id))
	}
}

func (s *readSet) addUploadRef(ref *schema.UploadRef) {
	s.addBucket(ref.BucketId)
	s.addUploads(ref.Id)
}

// getChangedName returns the object that operation may write, or an empty name.
func getChangedName(operation *schema.Operation) (bucketID uint64, name string) {
	switch kind := operation.Kind.(type) {
	case *schema.Operation_PutObject:
		return kind.PutObject.BucketId, kind.PutObject.Name
	case *schema.Operation_UpdateObject:
		return kind.UpdateObject.BucketId, kind.UpdateObject.Name
	case *schema.Operation_DeleteObject:
		return kind.DeleteObject.BucketId, kind.DeleteObject.Name
	case *schema.Operation_CompleteUpload:
		return kind.CompleteUpload.Upload.BucketId, kind.CompleteUpload.Upload.Name
	}
	return 0, ""
}

// configConflictKey stands for all buckets and access keys, which rarely change.
const configConflictKey uint64 = 1

func hashName(bucketID uint64, name string) uint64 {
	return xxh3.HashStringSeed(name, bucketID)
}

// AppendConflictKeys appends the conflict keys of command for the log's read rounds.
func AppendConflictKeys(keys []uint64, command *schema.Command) []uint64 {
	lifecycle := command.GetApplyLifecycle()
	for _, object := range lifecycle.GetObjects() {
		keys = append(keys, hashName(lifecycle.BucketId, object.Name))
	}
	for _, operation := range command.GetBatch().GetOperations() {
		if bucketID, name := getChangedName(operation); name != "" {
			keys = append(keys, hashName(bucketID, name))
		}
		for _, row := range operation.GetLoadRows().GetRows() {
			if len(row.GetKey()) > numberedKeySize && row.Key[0] == objectTable {
				bucketID, name := splitNumberedKey(row.Key)
				keys = append(keys, hashName(bucketID, string(name)))
			}
		}
		switch operation.Kind.(type) {
		case *schema.Operation_CreateBucket, *schema.Operation_ConfigureBucket, *schema.Operation_DeleteBucket,
			*schema.Operation_CreateAccessKey, *schema.Operation_DeleteAccessKey, *schema.Operation_LoadRows:
			keys = append(keys, configConflictKey)
		}
	}
	return keys
}

// ListQueryConflictKeys returns the conflict keys of the commands that a linearizable query must wait
// for, or nil if it must wait for all commands. With keys, the result's sequence and time and the
// bucket's counts may be stale.
func ListQueryConflictKeys(query *schema.Query) []uint64 {
	switch kind := query.Kind.(type) {
	case *schema.Query_GetObject:
		return []uint64{configConflictKey, hashName(kind.GetObject.GetBucketId(), kind.GetObject.GetName())}
	case *schema.Query_GetObjects:
		keys := []uint64{configConflictKey}
		for _, name := range kind.GetObjects.GetNames() {
			keys = append(keys, hashName(kind.GetObjects.BucketId, name))
		}
		return keys
	case *schema.Query_GetBucket, *schema.Query_GetAccessKey:
		return []uint64{configConflictKey}
	}
	return nil
}
