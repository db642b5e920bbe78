package names_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// model specifies the index with maps. It has no keys, counts, timers or bounded steps: whatever ends
// frees its files at once.
type model struct {
	settings   *schema.Settings
	clocks     [nodeCount]int64
	timeMs     int64
	lastID     uint64
	leases     map[uint64]*modelLease
	buckets    map[uint64]*modelBucket
	uploads    map[string]*modelUpload
	accessKeys map[string]uint64
	holds      map[uint64]*modelHold
	// freedFiles has, for each file that must be deleted, the earliest time for that.
	freedFiles map[string]int64
}

type modelLease struct {
	nonce, lowWaterMark uint64
	expireTimeMs        int64
	results             map[uint64]*schema.Result
	claims              map[string]bool
}

type modelBucket struct {
	row     *schema.Bucket // Without counts.
	config  *schema.BucketConfig
	objects map[string]*schema.Object
}

type modelUpload struct {
	creation                   *schema.CreateUpload
	createTimeMs, expireTimeMs int64
	parts                      map[uint32]*schema.Part
	completedObject            *schema.Object
	offset                     uint64
	finishedFileID             []byte
}

type modelHold struct {
	expireTimeMs int64
	// files has the files that were freed during the hold.
	files map[string]bool
}

func newModel(settings *schema.Settings) *model {
	return &model{
		settings: settings, leases: map[uint64]*modelLease{}, buckets: map[uint64]*modelBucket{}, uploads: map[string]*modelUpload{},
		accessKeys: map[string]uint64{}, holds: map[uint64]*modelHold{}, freedFiles: map[string]int64{},
	}
}

func (u *modelUpload) isOpen() bool { return u.completedObject == nil && u.finishedFileID == nil }

func (m *model) issueID() uint64 {
	m.lastID++
	return m.lastID
}

func (m *model) freeFile(fileID []byte) {
	if len(fileID) > 0 {
		m.freedFiles[string(fileID)] = m.timeMs + m.settings.GarbageDelayMs
		for _, hold := range m.holds {
			hold.files[string(fileID)] = true
		}
	}
}

func (m *model) freeParts(upload *modelUpload) {
	for _, part := range upload.parts {
		m.freeFile(part.Content.FileId)
	}
	clear(upload.parts)
}

func (m *model) removeUploads(isRemoved func(id string, upload *modelUpload) bool) {
	for id, upload := range m.uploads {
		if isRemoved(id, upload) {
			m.freeParts(upload)
			delete(m.uploads, id)
		}
	}
}

func (m *model) removeLease(id uint64) {
	for fileID := range m.leases[id].claims {
		m.freeFile([]byte(fileID))
	}
	delete(m.leases, id)
}

func (m *model) removeObject(bucket *modelBucket, name string) {
	object := bucket.objects[name]
	m.freeFile(object.GetFileId())
	if id := object.GetUploadId(); id != nil {
		m.uploads[string(id)].expireTimeMs = m.timeMs + m.settings.PartRetentionMs
	}
	delete(bucket.objects, name)
}

func (m *model) applyCommand(command *schema.Command) *schema.Result {
	result := &schema.Result{}
	switch kind := command.Kind.(type) {
	case *schema.Command_Batch:
		return m.applyBatch(kind.Batch)
	case *schema.Command_OpenLease:
		result.LeaseId, result.LeaseDurationMs = m.issueID(), m.settings.LeaseDurationMs
		m.leases[result.LeaseId] = &modelLease{
			nonce: kind.OpenLease.Nonce, expireTimeMs: m.timeMs + result.LeaseDurationMs,
			results: map[uint64]*schema.Result{}, claims: map[string]bool{},
		}
	case *schema.Command_CloseLease:
		if lease := m.leases[kind.CloseLease.LeaseId]; lease != nil && lease.nonce == kind.CloseLease.Nonce {
			m.removeLease(kind.CloseLease.LeaseId)
		}
	case *schema.Command_CollectLease:
		if lease := m.leases[kind.CollectLease.LeaseId]; lease != nil && lease.expireTimeMs <= m.timeMs {
			m.removeLease(kind.CollectLease.LeaseId)
		}
	case *schema.Command_ReportNode:
		m.reportClock(kind.ReportNode)
	case *schema.Command_ApplyLifecycle:
		m.applyLifecycle(kind.ApplyLifecycle)
	case *schema.Command_RecordRestore:
		clear(m.leases)
		clear(m.holds)
		maps.DeleteFunc(m.uploads, func(_ string, upload *modelUpload) bool { return upload.isOpen() })
		m.lastID += 1 << 40
	}
	result.TimeMs = m.timeMs
	return result
}

func (m *model) reportClock(command *schema.ReportNode) {
	m.clocks[command.NodeIndex] = command.Report.ClockMs
	for _, candidate := range m.clocks {
		reachedClocks := slices.DeleteFunc(slices.Clone(m.clocks[:]), func(clock int64) bool { return clock < candidate })
		if 2*len(reachedClocks) > nodeCount {
			m.timeMs = max(m.timeMs, candidate)
		}
	}
	maps.DeleteFunc(m.holds, func(_ uint64, hold *modelHold) bool { return hold.expireTimeMs <= m.timeMs })
	m.removeUploads(func(_ string, upload *modelUpload) bool {
		return upload.expireTimeMs != 0 && upload.expireTimeMs <= m.timeMs
	})
}

// hasAge reports whether more than dayCount days separate timeMs from the last midnight.
func (m *model) hasAge(timeMs int64, dayCount uint32) bool {
	dayMs := m.settings.LifecycleDayMs
	return dayCount > 0 && m.timeMs-m.timeMs%dayMs-timeMs > int64(dayCount)*dayMs
}

func (m *model) isObjectExpired(bucket *modelBucket, name string) bool {
	object := bucket.objects[name]
	return slices.ContainsFunc(bucket.config.LifecycleRules, func(rule *schema.LifecycleRule) bool {
		isMissing := func(required *schema.Pair) bool {
			return !slices.ContainsFunc(object.Tags, func(tag *schema.Pair) bool { return proto.Equal(tag, required) })
		}
		return rule.IsEnabled && strings.HasPrefix(name, rule.Prefix) && !slices.ContainsFunc(rule.Tags, isMissing) &&
			(rule.SizeGreaterThan == nil || object.Size > *rule.SizeGreaterThan) &&
			(rule.SizeLessThan == nil || object.Size < *rule.SizeLessThan) &&
			(m.hasAge(object.ModifyTimeMs, rule.ExpireDays) || rule.ExpireDateMs > 0 && m.timeMs >= rule.ExpireDateMs)
	})
}

func (m *model) isUploadExpired(upload *modelUpload) bool {
	target := upload.creation.Multipart
	return target != nil && upload.isOpen() &&
		slices.ContainsFunc(m.buckets[target.BucketId].config.LifecycleRules, func(rule *schema.LifecycleRule) bool {
			return rule.IsEnabled && strings.HasPrefix(target.Name, rule.Prefix) && m.hasAge(upload.createTimeMs, rule.AbortUploadDays)
		})
}

func (m *model) applyLifecycle(command *schema.ApplyLifecycle) {
	bucket := m.buckets[command.BucketId]
	for _, candidate := range command.Objects {
		if bucket != nil && bucket.objects[candidate.Name].GetVersion() == candidate.Version && m.isObjectExpired(bucket, candidate.Name) {
			m.removeObject(bucket, candidate.Name)
		}
	}
	for _, candidate := range command.UploadIds {
		m.removeUploads(func(id string, upload *modelUpload) bool {
			return id == string(candidate) && upload.creation.Multipart.GetBucketId() == command.BucketId && m.isUploadExpired(upload)
		})
	}
}

func (m *model) applyBatch(batch *schema.Batch) *schema.Result {
	lease := m.leases[batch.LeaseId]
	switch {
	case lease == nil || lease.nonce != batch.Nonce:
		return &schema.Result{Status: schema.Status_LEASE_EXPIRED, TimeMs: m.timeMs}
	case batch.Number < lease.lowWaterMark:
		return &schema.Result{Status: schema.Status_STALE_BATCH, TimeMs: m.timeMs}
	case lease.results[batch.Number] != nil:
		return lease.results[batch.Number]
	}
	result := &schema.Result{TimeMs: m.timeMs}
	for _, operation := range batch.Operations {
		result.Operations = append(result.Operations, m.applyOperation(lease, operation))
	}
	result.LeaseDurationMs = m.settings.LeaseDurationMs
	lease.results[batch.Number] = result
	lease.lowWaterMark, lease.expireTimeMs = max(lease.lowWaterMark, batch.LowWaterMark), m.timeMs+result.LeaseDurationMs
	return result
}

// modelOperation is the execution of one operation. A failed precondition ends it with a panic.
type modelOperation struct {
	*model
	lease  *modelLease
	result *schema.OperationResult
}

func failUnless(precondition bool, status schema.Status) {
	if !precondition {
		panic(status)
	}
}

func (m *model) applyOperation(lease *modelLease, operation *schema.Operation) (result *schema.OperationResult) {
	result = &schema.OperationResult{}
	defer func() {
		if cause := recover(); cause != nil {
			result.Status = cause.(schema.Status)
		}
	}()
	if credential := operation.Credential; credential != nil {
		version, exists := m.accessKeys[credential.AccessKeyId]
		failUnless(exists && version == credential.Version, schema.Status_NO_SUCH_ACCESS_KEY)
	}
	o := modelOperation{m, lease, result}
	o.applyObjectOperation(operation)
	o.applyUploadOperation(operation)
	o.applyAdminOperation(operation)
	return result
}

func (o modelOperation) getBucket(id uint64) *modelBucket {
	failUnless(o.buckets[id] != nil, schema.Status_NO_SUCH_BUCKET)
	return o.buckets[id]
}

func (o modelOperation) checkCondition(bucketID uint64, name string, condition *schema.Condition, mustExist bool) *modelBucket {
	bucket := o.getBucket(bucketID)
	object := bucket.objects[name]
	if condition == nil {
		condition = &schema.Condition{}
	}
	if object == nil {
		failUnless(!mustExist && proto.Equal(condition, &schema.Condition{IfNoneMatch: condition.IfNoneMatch}), schema.Status_NO_SUCH_OBJECT)
		return bucket
	}
	etag := strings.TrimSuffix(fmt.Sprintf("%x-%d", object.Md5, object.PartCount), "-0")
	failUnless(condition.Version == 0 || condition.Version == object.Version, schema.Status_VERSION_CHANGED)
	failUnless(slices.Contains([]string{"", "*", etag}, condition.IfMatch) && !slices.Contains([]string{"*", etag}, condition.IfNoneMatch) &&
		(condition.Size == nil || *condition.Size == object.Size) &&
		(condition.ModifyTimeSeconds == nil || *condition.ModifyTimeSeconds == object.ModifyTimeMs/1000), schema.Status_PRECONDITION_FAILED)
	return bucket
}

func (o modelOperation) takeClaim(fileID []byte) {
	failUnless(len(fileID) == 0 || o.lease.claims[string(fileID)], schema.Status_NOT_CLAIMED)
	delete(o.lease.claims, string(fileID))
}

func (o modelOperation) issueVersion() uint64 {
	o.result.Version = o.issueID()
	return o.result.Version
}

func (o modelOperation) applyObjectOperation(operation *schema.Operation) {
	for _, fileID := range operation.GetClaimFiles().GetFileIds() {
		o.lease.claims[string(fileID)] = true
	}
	for _, fileID := range operation.GetReleaseFiles().GetFileIds() {
		if o.lease.claims[string(fileID)] {
			o.takeClaim(fileID)
			o.freeFile(fileID)
		}
	}
	if put := operation.GetPutObject(); put != nil {
		bucket := o.checkCondition(put.BucketId, put.Name, put.Condition, false)
		o.takeClaim(put.Content.FileId)
		o.removeObject(bucket, put.Name)
		bucket.objects[put.Name] = &schema.Object{
			Version: o.issueVersion(), ModifyTimeMs: o.timeMs, Size: put.Content.Size, Md5: put.Content.Md5, FileId: put.Content.FileId,
			Checksum: put.Content.Checksum, Metadata: put.Metadata, Tags: put.Tags,
		}
	}
	if update := operation.GetUpdateObject(); update != nil {
		object := o.checkCondition(update.BucketId, update.Name, update.Condition, true).objects[update.Name]
		object.Version = o.issueVersion()
		if update.Metadata != nil {
			object.Metadata, object.ModifyTimeMs = update.Metadata, o.timeMs
		}
		if update.ReplacesTags {
			object.Tags = update.Tags
		}
		if update.Checksum != nil {
			object.Checksum = update.Checksum
		}
	}
	if deletion := operation.GetDeleteObject(); deletion != nil {
		o.removeObject(o.checkCondition(deletion.BucketId, deletion.Name, deletion.Condition, true), deletion.Name)
	}
}

func (m *model) findUpload(ref *schema.UploadRef) (*modelUpload, schema.Status) {
	upload := m.uploads[string(ref.Id)]
	if upload != nil && upload.creation.Multipart.GetBucketId() == ref.BucketId && upload.creation.Multipart.GetName() == ref.Name {
		return upload, schema.Status_OK
	}
	if ref.BucketId != 0 && m.buckets[ref.BucketId] == nil {
		return nil, schema.Status_NO_SUCH_BUCKET
	}
	return nil, schema.Status_NO_SUCH_UPLOAD
}

func (o modelOperation) getUpload(ref *schema.UploadRef) *modelUpload {
	upload, status := o.findUpload(ref)
	failUnless(upload != nil, status)
	return upload
}

// changeResumable calls change for an unfinished upload, and then renews it.
func (o modelOperation) changeResumable(id []byte, change func(*modelUpload)) {
	upload := o.getUpload(&schema.UploadRef{Id: id})
	defer func() {
		o.result.Offset, o.result.ExpireTimeMs, o.result.FinishedFileId = upload.offset, upload.expireTimeMs, upload.finishedFileID
	}()
	failUnless(upload.isOpen(), schema.Status_ALREADY_FINISHED)
	change(upload)
	upload.expireTimeMs = o.timeMs + o.settings.ResumableExpiryMs
}

func (o modelOperation) applyUploadOperation(operation *schema.Operation) {
	switch kind := operation.Kind.(type) {
	case *schema.Operation_CreateUpload:
		if target := kind.CreateUpload.Multipart; target != nil {
			o.getBucket(target.BucketId)
		}
		o.result.UploadId = append(binary.BigEndian.AppendUint64(nil, o.issueID()), kind.CreateUpload.Nonce...)
		o.uploads[string(o.result.UploadId)] = &modelUpload{creation: kind.CreateUpload, createTimeMs: o.timeMs, parts: map[uint32]*schema.Part{}}
		if kind.CreateUpload.Resumable != nil {
			o.changeResumable(o.result.UploadId, func(*modelUpload) {})
		}
	case *schema.Operation_PutPart:
		put, upload := kind.PutPart, o.getUpload(kind.PutPart.Upload)
		failUnless(upload.isOpen(), schema.Status_NO_SUCH_UPLOAD)
		o.takeClaim(put.Content.FileId)
		o.freeFile(upload.parts[put.Number].GetContent().GetFileId())
		upload.parts[put.Number] = &schema.Part{Number: put.Number, Version: o.issueVersion(), ModifyTimeMs: o.timeMs, Content: put.Content}
	case *schema.Operation_CompleteUpload:
		o.completeUpload(kind.CompleteUpload)
	case *schema.Operation_AbortUpload:
		aborted := o.getUpload(kind.AbortUpload.Upload)
		failUnless(aborted.completedObject == nil, schema.Status_NO_SUCH_UPLOAD)
		o.removeUploads(func(_ string, upload *modelUpload) bool { return upload == aborted })
	case *schema.Operation_AppendPart:
		o.changeResumable(kind.AppendPart.UploadId, func(upload *modelUpload) {
			content, number := kind.AppendPart.Content, uint32(len(upload.parts)+1)
			failUnless(kind.AppendPart.Offset == upload.offset, schema.Status_OFFSET_MISMATCH)
			failUnless(upload.offset+content.Size <= upload.creation.Resumable.Length, schema.Status_LENGTH_EXCEEDED)
			o.takeClaim(content.FileId)
			upload.parts[number] = &schema.Part{Number: number, Version: o.issueVersion(), ModifyTimeMs: o.timeMs, Content: content, Offset: upload.offset}
			upload.offset += content.Size
		})
	case *schema.Operation_FinishUpload:
		o.changeResumable(kind.FinishUpload.UploadId, func(upload *modelUpload) {
			failUnless(upload.offset == upload.creation.Resumable.Length, schema.Status_OFFSET_MISMATCH)
			o.takeClaim(kind.FinishUpload.FileId)
			upload.finishedFileID = kind.FinishUpload.FileId
			o.freeParts(upload)
		})
	}
}

func (o modelOperation) completeUpload(completion *schema.CompleteUpload) {
	upload := o.getUpload(completion.Upload)
	var partSums string
	for _, listed := range completion.Parts {
		partSums += string(listed.Md5)
	}
	if !upload.isOpen() {
		failUnless(bytes.Equal(upload.completedObject.Md5, computeMD5(partSums)), schema.Status_NO_SUCH_UPLOAD)
		o.result.Object, o.result.Version = upload.completedObject, upload.completedObject.Version
		return
	}
	for index, listed := range completion.Parts {
		part := upload.parts[listed.Number]
		checkPart := func(isValid bool, status schema.Status) {
			if !isValid {
				o.result.PartNumber = listed.Number
			}
			failUnless(isValid, status)
		}
		checkPart(part != nil && bytes.Equal(part.Content.Md5, listed.Md5), schema.Status_INVALID_PART)
		failUnless(completion.MaxPartVersion == 0 || part.Version <= completion.MaxPartVersion, schema.Status_VERSION_CHANGED)
		checkPart(part.Content.Size >= 5<<20 || index == len(completion.Parts)-1, schema.Status_PART_TOO_SMALL)
	}
	target := upload.creation.Multipart
	bucket := o.checkCondition(target.BucketId, target.Name, completion.Condition, false)
	object := &schema.Object{
		Version: o.issueVersion(), ModifyTimeMs: o.timeMs, Md5: computeMD5(partSums), UploadId: completion.Upload.Id,
		PartCount: uint32(len(completion.Parts)), Checksum: completion.Checksum,
	}
	linkedParts := map[uint32]*schema.Part{}
	for _, listed := range completion.Parts {
		part := upload.parts[listed.Number]
		linkedParts[listed.Number], part.Offset, object.Size = part, object.Size, object.Size+part.Content.Size
		delete(upload.parts, listed.Number)
	}
	o.freeParts(upload)
	upload.parts, upload.completedObject = linkedParts, proto.CloneOf(object)
	o.removeObject(bucket, target.Name)
	object.Metadata, object.Tags = target.Metadata, target.Tags
	bucket.objects[target.Name], o.result.Object = object, upload.completedObject
}

func (o modelOperation) applyAdminOperation(operation *schema.Operation) {
	switch kind := operation.Kind.(type) {
	case *schema.Operation_CreateBucket:
		for id, bucket := range o.buckets {
			o.result.Id = id
			failUnless(bucket.row.Name != kind.CreateBucket.Name, schema.Status_ALREADY_EXISTS)
		}
		o.result.Id = o.issueVersion()
		row := &schema.Bucket{Id: o.result.Id, Version: o.result.Id, Name: kind.CreateBucket.Name, CreateTimeMs: o.timeMs}
		o.buckets[row.Id] = &modelBucket{row: row, config: &schema.BucketConfig{}, objects: map[string]*schema.Object{}}
	case *schema.Operation_ConfigureBucket:
		o.configureBucket(kind.ConfigureBucket)
	case *schema.Operation_DeleteBucket:
		id := kind.DeleteBucket.BucketId
		failUnless(len(o.getBucket(id).objects) == 0, schema.Status_BUCKET_NOT_EMPTY)
		delete(o.buckets, id)
		o.removeUploads(func(_ string, upload *modelUpload) bool {
			return upload.isOpen() && upload.creation.Multipart.GetBucketId() == id
		})
	case *schema.Operation_CreateAccessKey:
		failUnless(o.accessKeys[kind.CreateAccessKey.Id] == 0, schema.Status_ALREADY_EXISTS)
		o.accessKeys[kind.CreateAccessKey.Id] = o.issueVersion()
	case *schema.Operation_DeleteAccessKey:
		failUnless(o.accessKeys[kind.DeleteAccessKey.Id] != 0, schema.Status_NO_SUCH_ACCESS_KEY)
		delete(o.accessKeys, kind.DeleteAccessKey.Id)
	case *schema.Operation_AcquireHold:
		failUnless(len(o.holds) < schema.MaxHoldCount, schema.Status_LIMIT_EXCEEDED)
		o.result.Id, o.result.ExpireTimeMs = o.issueID(), o.timeMs+kind.AcquireHold.DurationMs
		o.holds[o.result.Id] = &modelHold{expireTimeMs: o.result.ExpireTimeMs, files: map[string]bool{}}
	case *schema.Operation_RenewHold:
		hold := o.holds[kind.RenewHold.Id]
		failUnless(hold != nil, schema.Status_NO_SUCH_HOLD)
		hold.expireTimeMs = max(hold.expireTimeMs, o.timeMs+kind.RenewHold.DurationMs)
		o.result.ExpireTimeMs = hold.expireTimeMs
	case *schema.Operation_ReleaseHold:
		failUnless(o.holds[kind.ReleaseHold.Id] != nil, schema.Status_NO_SUCH_HOLD)
		delete(o.holds, kind.ReleaseHold.Id)
	case *schema.Operation_ChangeSettings:
		proto.Merge(o.settings, kind.ChangeSettings)
	}
}

func (o modelOperation) configureBucket(change *schema.ConfigureBucket) {
	bucket := o.getBucket(change.BucketId)
	bucket.row.Version = o.issueVersion()
	if change.IsPublic != nil {
		bucket.row.IsPublic = *change.IsPublic
	}
	if change.ReplacesCorsRules {
		bucket.config.CorsRules = change.Config.CorsRules
	}
	if change.ReplacesLifecycleRules {
		bucket.config.LifecycleRules = change.Config.LifecycleRules
	}
	if change.ReplacesTags {
		bucket.config.Tags = change.Config.Tags
	}
}

// listRequiredFiles returns the files of the objects and parts.
func (m *model) listRequiredFiles() (fileIDs [][]byte) {
	for _, bucket := range m.buckets {
		for _, object := range bucket.objects {
			fileIDs = append(fileIDs, object.FileId)
		}
	}
	for _, upload := range m.uploads {
		for _, part := range upload.parts {
			fileIDs = append(fileIDs, part.Content.FileId)
		}
	}
	return slices.DeleteFunc(fileIDs, func(fileID []byte) bool { return fileID == nil })
}
