package schema

import (
	"cmp"
	"crypto/md5"
	"errors"
	"fmt"
	"math"
	"time"
	"unicode/utf8"
)

// Limits. Replaying a journal checks them again, so only a new cluster version may tighten one.
const (
	// MaxCommandSize leaves room for the conflict keys in a command of the log.
	MaxCommandSize = 512 << 10
	// MaxOperationSize fits a CompleteUpload of MaxPartNumber parts.
	MaxOperationSize = 256 << 10
	// MaxItemCount limits the operations of a batch, the other lists of a command, and a page.
	MaxItemCount = 1000
	// MaxLookupCount limits the names of GetObjects, and so its result to about 1 MiB.
	MaxLookupCount = 32
	// BatchWindow limits the distance of a batch's number from its low-water mark.
	BatchWindow = 256
	// MaxNameSize limits an object's name, in bytes.
	MaxNameSize = 1024
	// MaxPartNumber and MinPartSize are S3's limits for multipart uploads. The last part may be smaller.
	MaxPartNumber = 10_000
	MinPartSize   = 5 << 20
	// MaxResumablePartCount permits 16 GiB in requests of 256 KiB.
	MaxResumablePartCount = 1 << 16
	// MaxHoldCount limits the concurrent holds.
	MaxHoldCount = 16

	maxBucketNameSize = 63
	maxAccessKeySize  = 128
	maxMetadataSize   = 16 << 10
	maxContentSize    = 1 << 40
	maxNodeCount      = 15
	dayMs             = int64(24 * time.Hour / time.Millisecond)
	maxDurationMs     = 366 * dayMs
	maxTimeMs         = 253_402_300_799_999 // The end of the year 9999.
)

var errUnknownKind = errors.New("kind is unset, or unknown to this release")

var checksumSizes = map[Checksum_Algorithm]int{
	Checksum_CRC32: 4, Checksum_CRC32C: 4, Checksum_CRC64NVME: 8, Checksum_SHA1: 20, Checksum_SHA256: 32,
	Checksum_SHA512: 64, Checksum_MD5: 16, Checksum_XXHASH64: 8, Checksum_XXHASH3: 8, Checksum_XXHASH128: 16,
}

// Check returns an error that names the first invalid field. It does not depend on any state.
func (c *Command) Check() error {
	if c.ClusterVersion < BaseVersion {
		return fmt.Errorf("cluster_version is %d, expected at least %d", c.ClusterVersion, BaseVersion)
	}
	switch c.Kind.(type) {
	case *Command_Batch:
		return c.GetBatch().check()
	case *Command_OpenLease, *Command_CloseLease, *Command_RaiseVersion, *Command_RecordRestore:
		return nil
	case *Command_ReportNode:
		node := c.GetReportNode()
		return cmp.Or(checkRange("node_count", node.NodeCount, 1, maxNodeCount),
			checkRange("node_index", node.NodeIndex, 0, node.NodeCount-1),
			checkRange("continuous_clock_ms", node.ContinuousClockMs, 0, maxTimeMs), checkRange("step_ms", node.StepMs, 0, maxTimeMs),
			checkRange("clock_ms", node.Report.GetClockMs(), 1, maxTimeMs), cmp.Or(node.Report.GetSettings(), &Settings{}).checkRanges())
	case *Command_CollectLease:
		return checkList("file_ids", c.GetCollectLease().FileIds, checkFileID)
	case *Command_CollectUploads:
		return checkList("upload_ids", c.GetCollectUploads().UploadIds, checkUploadID)
	case *Command_ApplyLifecycle:
		return cmp.Or(checkList("upload_ids", c.GetApplyLifecycle().UploadIds, checkUploadID),
			checkList("objects", c.GetApplyLifecycle().Objects, func(o *ObjectVersion) error { return checkName(o.Name) }))
	case *Command_MarkOwnedKeys:
		return checkList("ranges", c.GetMarkOwnedKeys().Ranges, func(keys *OwnedKeys) error {
			return checkRange("the size of bits", len(keys.GetBits()), 1, KeysPerOwnedRow/8)
		})
	case *Command_RemoveGarbage:
		return checkList("entries", c.GetRemoveGarbage().Entries, func(g *Garbage) error { return checkFileID(g.FileId) })
	}
	return errUnknownKind
}

func (b *Batch) check() error {
	return cmp.Or(checkRange("low_water_mark", b.LowWaterMark, 0, math.MaxInt64),
		checkRange("number", b.Number, b.LowWaterMark, b.LowWaterMark+BatchWindow-1),
		checkList("operations", b.Operations, (*Operation).Check))
}

// Check returns an error that names the first invalid field. One invalid operation invalidates its
// whole batch, so a sender checks each before it batches them.
func (o *Operation) Check() error {
	return cmp.Or(checkRange("the size of the operation", o.SizeVT(), 0, MaxOperationSize), o.checkKind())
}

func (o *Operation) checkKind() error {
	switch kind := o.GetKind().(type) {
	case *Operation_ClaimFiles:
		return checkList("file_ids", kind.ClaimFiles.GetFileIds(), checkFileID)
	case *Operation_LoadRows:
		return cmp.Or(checkRange("load_id", kind.LoadRows.GetLoadId(), 1, math.MaxUint64), checkRange("last_id", kind.LoadRows.GetLastId(), 0, math.MaxInt64))
	case *Operation_ReleaseFiles:
		return checkList("file_ids", kind.ReleaseFiles.GetFileIds(), checkFileID)
	case *Operation_PutObject:
		put := kind.PutObject
		return cmp.Or(checkName(put.GetName()), put.GetContent().check(), checkMD5(put.GetContent().GetMd5()),
			checkMetadata(put.GetMetadata(), put.GetTags()))
	case *Operation_UpdateObject:
		update := kind.UpdateObject
		if update.GetChecksum() != nil && update.Condition.GetVersion() == 0 {
			return errors.New("checksum requires condition.version")
		}
		return cmp.Or(checkName(update.GetName()), update.GetChecksum().check(), checkMetadata(update.GetMetadata(), update.GetTags()))
	case *Operation_DeleteObject:
		return checkName(kind.DeleteObject.GetName())
	case *Operation_CreateUpload:
		return kind.CreateUpload.check()
	case *Operation_PutPart:
		put := kind.PutPart
		return cmp.Or(put.GetUpload().checkMultipart(), checkRange("number", put.GetNumber(), 1, MaxPartNumber),
			put.GetContent().check(), checkMD5(put.GetContent().GetMd5()))
	case *Operation_CompleteUpload:
		return kind.CompleteUpload.check()
	case *Operation_AbortUpload:
		return checkUploadID(kind.AbortUpload.GetUpload().GetId())
	case *Operation_AppendPart:
		content := kind.AppendPart.GetContent()
		return cmp.Or(checkUploadID(kind.AppendPart.GetUploadId()), checkRange("content.size", content.GetSize(), 1, maxContentSize),
			content.check(), checkRange("the size of md5", len(content.GetMd5()), 0, md5.Size))
	case *Operation_FinishUpload:
		return cmp.Or(checkUploadID(kind.FinishUpload.GetUploadId()), checkFileID(kind.FinishUpload.GetFileId()))
	case *Operation_CreateBucket:
		return cmp.Or(checkBucketName(kind.CreateBucket.GetName()),
			checkRange("the size of region", len(kind.CreateBucket.GetRegion()), 0, maxBucketNameSize))
	case *Operation_ConfigureBucket:
		return checkList("lifecycle_rules", kind.ConfigureBucket.GetConfig().GetLifecycleRules(), (*LifecycleRule).check)
	case *Operation_CreateAccessKey:
		key := kind.CreateAccessKey
		return cmp.Or(checkText("id", key.GetId(), maxAccessKeySize), checkText("secret", key.GetSecret(), maxAccessKeySize),
			checkList("bucket_names", key.GetBucketNames(), checkBucketName),
			checkRange("the size of the access key", key.SizeVT(), 0, maxMetadataSize))
	case *Operation_DeleteAccessKey:
		return checkText("id", kind.DeleteAccessKey.GetId(), maxAccessKeySize)
	case *Operation_DeleteBucket:
		return checkID("bucket_id", kind.DeleteBucket.GetBucketId())
	case *Operation_AcquireHold:
		return checkRange("duration_ms", kind.AcquireHold.GetDurationMs(), 1, maxDurationMs)
	case *Operation_RenewHold:
		return checkRange("duration_ms", kind.RenewHold.GetDurationMs(), 1, maxDurationMs)
	case *Operation_ReleaseHold:
		return checkID("id", kind.ReleaseHold.GetId())
	case *Operation_ChangeSettings:
		return kind.ChangeSettings.check()
	}
	return errUnknownKind
}

// Check returns an error that names the first invalid field.
func (q *Query) Check() error {
	switch kind := q.GetKind().(type) {
	case *Query_GetObject:
		return checkName(kind.GetObject.GetName())
	case *Query_GetObjects:
		err := checkRange("the number of names", len(kind.GetObjects.GetNames()), 1, MaxLookupCount)
		for _, name := range kind.GetObjects.GetNames() {
			err = cmp.Or(err, checkName(name))
		}
		return err
	case *Query_ListObjects:
		return checkLimit(kind.ListObjects.GetRange().GetLimit())
	case *Query_ListUploads:
		return checkLimit(kind.ListUploads.GetRange().GetLimit())
	case *Query_ListParts:
		return cmp.Or(checkUploadID(kind.ListParts.GetUpload().GetId()), checkLimit(kind.ListParts.GetLimit()))
	case *Query_LocateParts:
		return cmp.Or(checkUploadID(kind.LocateParts.GetUpload().GetId()), checkLimit(kind.LocateParts.GetLimit()))
	case *Query_ListFinishedUploads:
		return checkRange("limit", kind.ListFinishedUploads.GetLimit(), 1, MaxItemCount)
	case *Query_ListBuckets:
		return checkLimit(kind.ListBuckets.GetLimit())
	case *Query_ListAccessKeys:
		return checkLimit(kind.ListAccessKeys.GetLimit())
	case *Query_GetBucket, *Query_GetAccessKey, *Query_GetState:
		return nil
	}
	return errUnknownKind
}

func (c *CreateUpload) check() error {
	multipart, resumable := c.GetMultipart(), c.GetResumable()
	if (multipart == nil) == (resumable == nil) {
		return errors.New("expected exactly one of multipart and resumable")
	}
	if err := checkSize("nonce", c.Nonce, UploadNonceSize); err != nil {
		return err
	}
	if multipart != nil {
		return cmp.Or(checkName(multipart.Name), checkMetadata(multipart.Metadata, multipart.Tags),
			checkSize("checksum.value", multipart.Checksum.GetValue(), 0))
	}
	return cmp.Or(checkRange("length", resumable.Length, 0, maxContentSize),
		checkRange("the size of resumable", resumable.SizeVT(), 0, maxMetadataSize))
}

func (c *CompleteUpload) check() error {
	var previousNumber uint32
	for index, part := range c.GetParts() {
		err := cmp.Or(checkRange("number", part.GetNumber(), previousNumber+1, MaxPartNumber), checkMD5(part.GetMd5()))
		if err != nil {
			return fmt.Errorf("parts[%d]: %w", index, err)
		}
		previousNumber = part.Number
	}
	return cmp.Or(c.GetUpload().checkMultipart(), checkRange("the number of parts", len(c.GetParts()), 1, MaxPartNumber),
		c.GetChecksum().check())
}

func (r *UploadRef) checkMultipart() error {
	return cmp.Or(checkUploadID(r.GetId()), checkID("bucket_id", r.GetBucketId()), checkName(r.GetName()))
}

func (c *Content) check() error {
	if c.GetSize() == 0 {
		return cmp.Or(checkSize("the file_id of empty content", c.GetFileId(), 0), c.GetChecksum().check())
	}
	return cmp.Or(checkRange("content.size", c.Size, 1, maxContentSize), checkFileID(c.FileId), c.Checksum.check())
}

func (c *Checksum) check() error {
	if c == nil {
		return nil
	}
	size, isKnown := checksumSizes[c.Algorithm]
	if !isKnown {
		return fmt.Errorf("checksum.algorithm %d is unknown", c.Algorithm)
	}
	return checkSize("checksum.value", c.Value, size)
}

func (r *LifecycleRule) check() error {
	if r.GetAbortUploadDays() != 0 && (len(r.Tags) > 0 || r.SizeGreaterThan != nil || r.SizeLessThan != nil) {
		return errors.New("abort_upload_days cannot be combined with a filter by tags or size")
	}
	return checkRange("expire_date_ms", r.GetExpireDateMs(), 0, maxTimeMs)
}

func (s *Settings) check() error {
	if s.SizeVT() == 0 {
		return errors.New("change_settings sets no field")
	}
	return s.checkRanges()
}

func (s *Settings) checkRanges() error {
	return cmp.Or(checkRange("lease_duration_ms", s.LeaseDurationMs, 0, maxDurationMs),
		checkRange("garbage_delay_ms", s.GarbageDelayMs, 0, maxDurationMs),
		checkRange("part_retention_ms", s.PartRetentionMs, 0, maxDurationMs),
		checkRange("resumable_expiry_ms", s.ResumableExpiryMs, 0, maxDurationMs),
		checkRange("lifecycle_day_ms", s.LifecycleDayMs, 0, dayMs))
}

func checkMetadata(metadata *Metadata, tags []*Pair) error {
	return cmp.Or(checkRange("the size of metadata", metadata.SizeVT(), 0, maxMetadataSize),
		checkRange("the size of tags", (&Object{Tags: tags}).SizeVT(), 0, maxMetadataSize))
}

func checkFileID(encoded []byte) error {
	_, err := DecodeFileID(encoded)
	return err
}

func checkID(field string, id uint64) error { return checkRange(field, id, 1, math.MaxUint64) }
func checkUploadID(id []byte) error         { return checkSize("upload_id", id, UploadIDSize) }
func checkMD5(sum []byte) error             { return checkSize("md5", sum, md5.Size) }
func checkName(name string) error           { return checkText("name", name, MaxNameSize) }
func checkBucketName(name string) error     { return checkText("the bucket name", name, maxBucketNameSize) }
func checkLimit(limit uint32) error         { return checkRange("limit", limit, 0, MaxItemCount) }

// checkText omits text from its errors, since it may be a secret.
func checkText(field, text string, maxSize int) error {
	if len(text) == 0 || len(text) > maxSize {
		return fmt.Errorf("%s has %d bytes, expected 1 to %d", field, len(text), maxSize)
	}
	if !utf8.ValidString(text) {
		return fmt.Errorf("%s is not valid UTF-8", field)
	}
	return nil
}

func checkSize(field string, value []byte, expectedSize int) error {
	if len(value) != expectedSize {
		return fmt.Errorf("%s has %d bytes, expected %d", field, len(value), expectedSize)
	}
	return nil
}

func checkRange[T int | int64 | uint32 | uint64](field string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%s is %d, expected %d to %d", field, value, minimum, maximum)
	}
	return nil
}

func checkList[T any](field string, items []T, checkItem func(T) error) error {
	if len(items) > MaxItemCount {
		return fmt.Errorf("%s has %d items, above the limit of %d", field, len(items), MaxItemCount)
	}
	for index, item := range items {
		if err := checkItem(item); err != nil {
			return fmt.Errorf("%s[%d]: %w", field, index, err)
		}
	}
	return nil
}
