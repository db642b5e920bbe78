package names

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func (t *transaction) putPart(lease *leaseRow, operation *schema.PutPart, result *schema.OperationResult) schema.Status {
	upload, status := t.findUpload(operation.Upload)
	if status != schema.Status_OK {
		return status
	}
	if upload.Phase != schema.Upload_OPEN {
		return schema.Status_NO_SUCH_UPLOAD
	}
	if !t.removeClaim(lease, operation.Content.FileId) {
		return schema.Status_NOT_CLAIMED
	}
	if previous := (&schema.Part{}); t.readRow(makePartKey(upload.Id, operation.Number), previous) {
		t.enqueueGarbage(previous.Content.GetFileId())
	}
	t.addPart(upload, &schema.Part{Number: operation.Number, Content: operation.Content}, result)
	t.writeUpload(upload)
	return schema.Status_OK
}

func (t *transaction) completeUpload(operation *schema.CompleteUpload, result *schema.OperationResult) schema.Status {
	upload, status := t.findUpload(operation.Upload)
	if status != schema.Status_OK {
		return status
	}
	hash := md5.New()
	for _, listed := range operation.Parts {
		hash.Write(listed.Md5)
	}
	object := &schema.Object{Md5: hash.Sum(nil), UploadId: upload.Id, PartCount: uint32(len(operation.Parts)), Checksum: operation.Checksum}
	if upload.Phase != schema.Upload_OPEN {
		if !bytes.Equal(object.Md5, upload.CompletedObject.GetMd5()) {
			return schema.Status_NO_SUCH_UPLOAD
		}
		result.Object, result.Version = upload.CompletedObject, upload.CompletedObject.Version
		return schema.Status_OK
	}
	parts, status := t.readListedParts(upload, operation, result)
	if status != schema.Status_OK {
		return status
	}
	target := upload.Multipart
	row, status := t.findObject(target.BucketId, target.Name, operation.Condition)
	if status = cmp.Or(status, t.evaluateTargetCondition(target)); status != schema.Status_OK {
		return status
	}

	t.discardUnlistedParts(upload, operation.Parts)
	for _, part := range parts {
		part.Offset = object.Size
		object.Size += part.Content.Size
		t.writeRow(makePartKey(upload.Id, part.Number), part)
	}
	object.Metadata, object.Tags = target.Metadata, target.Tags
	if t.state.ClusterVersion >= uint32(version.Cluster5) {
		object.ContentMd5 = operation.ContentMd5
	}
	t.replaceObject(row, object)
	// From here on, only the object's row has the metadata and tags.
	object.Metadata, object.Tags, target.Metadata, target.Tags = nil, nil, nil, nil
	upload.CompletedObject = object
	t.setUploadPhase(upload, schema.Upload_LINKED)
	t.writeUpload(upload)
	result.Object, result.Version = object, object.Version
	return schema.Status_OK
}

// evaluateTargetCondition evaluates the condition of a multipart upload's creation. target may be nil.
func (t *transaction) evaluateTargetCondition(target *schema.MultipartTarget) schema.Status {
	if !target.HasCondition() || t.state.ClusterVersion < uint32(version.Cluster5) {
		return schema.Status_OK
	}
	_, status := t.findObject(target.BucketId, target.Name, &schema.Condition{IfMatch: target.IfMatch, IfNoneMatch: target.IfNoneMatch})
	return status
}

func (t *transaction) readListedParts(
	upload *schema.Upload, operation *schema.CompleteUpload, result *schema.OperationResult,
) ([]*schema.Part, schema.Status) {
	parts := make([]*schema.Part, len(operation.Parts))
	for index, listed := range operation.Parts {
		part := &schema.Part{}
		if !t.readRow(makePartKey(upload.Id, listed.Number), part) || !bytes.Equal(part.Content.GetMd5(), listed.Md5) {
			result.PartNumber = listed.Number
			return nil, schema.Status_INVALID_PART
		}
		if operation.MaxPartVersion != 0 && part.Version > operation.MaxPartVersion {
			return nil, schema.Status_VERSION_CHANGED
		}
		if index < len(parts)-1 && part.Content.Size < schema.MinPartSize {
			result.PartNumber = listed.Number
			return nil, schema.Status_PART_TOO_SMALL
		}
		parts[index] = part
	}
	return parts, schema.Status_OK
}

func (t *transaction) discardUnlistedParts(upload *schema.Upload, listedParts []*schema.ListedPart) {
	unlistedNumbers := slices.DeleteFunc(ListPartNumbers(upload), func(number uint32) bool {
		_, isListed := slices.BinarySearchFunc(listedParts, number, func(part *schema.ListedPart, number uint32) int {
			return cmp.Compare(part.Number, number)
		})
		return isListed
	})
	for _, part := range t.removeParts(upload, unlistedNumbers) {
		t.enqueueGarbage(part.Content.GetFileId())
	}
}

// unlinkUpload starts the retention period of the parts of a replaced or deleted object.
func (t *transaction) unlinkUpload(id []byte) {
	if upload := t.readRequiredUpload(id); upload != nil {
		t.setUploadPhase(upload, schema.Upload_UNLINKED)
		upload.ExpireTimeMs = t.state.TimeMs + t.state.Settings.PartRetentionMs
		t.writeUpload(upload)
	}
}
