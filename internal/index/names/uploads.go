package names

import (
	"bytes"
	"encoding/binary"
	"math/big"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// readUpload returns nil if the upload has no row.
func (v *view) readUpload(id []byte) *schema.Upload {
	key, upload := makeUploadKey(id), &schema.Upload{}
	if !v.readRow(key, upload) {
		return nil
	}
	if !isValidKey(key) || !bytes.Equal(upload.Id, id) || (upload.Multipart == nil) == (upload.Resumable == nil) {
		v.recordCorruption(key, "has the wrong id, or not exactly one target")
		return nil
	}
	return upload
}

// readRequiredUpload is readUpload for an id that another row refers to. It returns nil after an error.
func (v *view) readRequiredUpload(id []byte) *schema.Upload {
	upload := v.readUpload(id)
	if upload == nil {
		v.recordCorruption(makeUploadKey(id), "is missing")
	}
	return upload
}

// isUploadAbandoned reports whether the upload was open in a restored state. A lost command may have
// completed it, so its files are not deleted.
func (v *view) isUploadAbandoned(upload *schema.Upload) bool {
	return upload.Phase == schema.Upload_OPEN && v.predatesRestore(binary.BigEndian.Uint64(upload.Id))
}

// isUploadVisible reports whether clients can still use the upload. Once false, it stays false.
func (v *view) isUploadVisible(upload *schema.Upload) bool {
	if upload.Phase == schema.Upload_DISCARDED || v.hasExpired(upload.ExpireTimeMs) || v.isUploadAbandoned(upload) {
		return false
	}
	return !isOpenMultipart(upload) || v.hasRow(makeBucketKey(upload.Multipart.BucketId))
}

// isOpenMultipart reports whether the upload has a row in uploadNameTable.
func isOpenMultipart(upload *schema.Upload) bool {
	return upload.Phase == schema.Upload_OPEN && upload.Multipart != nil
}

// findUpload returns the visible upload that ref matches.
func (v *view) findUpload(ref *schema.UploadRef) (*schema.Upload, schema.Status) {
	upload := v.readUpload(ref.Id)
	switch {
	case upload != nil && upload.Multipart.GetBucketId() == ref.BucketId && upload.Multipart.GetName() == ref.Name &&
		v.isUploadVisible(upload) && upload.Phase != schema.Upload_TOKEN_COUNTER:
		return upload, schema.Status_OK
	case ref.BucketId != 0 && !v.hasRow(makeBucketKey(ref.BucketId)):
		return nil, schema.Status_NO_SUCH_BUCKET
	}
	return nil, schema.Status_NO_SUCH_UPLOAD
}

func (t *transaction) setUploadPhase(upload *schema.Upload, phase schema.Upload_Phase) {
	if isOpenMultipart(upload) {
		t.deleteRow(makeUploadNameKey(upload.Multipart.BucketId, upload.Multipart.Name, upload.Id))
	}
	upload.Phase = phase
}

// hasObsoleteParts reports whether the upload's phase requires its remaining parts to be collected.
func hasObsoleteParts(upload *schema.Upload) bool {
	return len(upload.PartBitmap) > 0 && (upload.Phase == schema.Upload_FINISHED || upload.Phase == schema.Upload_DISCARDED)
}

// writeUpload stores the upload and updates its timer. It removes a discarded upload without parts.
func (t *transaction) writeUpload(upload *schema.Upload) {
	if upload.CollectTimeMs != 0 {
		t.deleteRow(makeTimerKey(upload.CollectTimeMs, upload.Id))
	}
	switch {
	case hasObsoleteParts(upload):
		upload.CollectTimeMs = GetExpiryTimeMs(t.state)
	case upload.Phase == schema.Upload_DISCARDED:
		t.deleteRow(makeUploadKey(upload.Id))
		return
	default:
		upload.CollectTimeMs = max(upload.ExpireTimeMs, upload.RetentionEndTimeMs)
	}
	if upload.CollectTimeMs != 0 {
		t.writeValue(makeTimerKey(upload.CollectTimeMs, upload.Id), []byte{})
	}
	t.writeRow(makeUploadKey(upload.Id), upload)
}

func (t *transaction) createUpload(operation *schema.CreateUpload, result *schema.OperationResult) schema.Status {
	target := operation.Multipart
	if target != nil && t.getBucket(target.BucketId) == nil {
		return schema.Status_NO_SUCH_BUCKET
	}
	if status := t.evaluateTargetCondition(target); status != schema.Status_OK {
		return status
	}
	if operation.TokenUse != nil && !t.countTokenUse(operation.TokenUse) {
		return schema.Status_LIMIT_EXCEEDED
	}
	t.startHistory()
	result.UploadId = append(binary.BigEndian.AppendUint64(nil, t.issueID()), operation.Nonce...)
	upload := &schema.Upload{Id: result.UploadId, CreateTimeMs: t.state.TimeMs, Multipart: target, Resumable: operation.Resumable}
	if target == nil {
		t.renewResumableUpload(upload, result)
		return schema.Status_OK
	}
	t.writeValue(makeUploadNameKey(target.BucketId, target.Name, upload.Id), []byte{})
	t.writeUpload(upload)
	return schema.Status_OK
}

func (t *transaction) abortUpload(operation *schema.AbortUpload) schema.Status {
	upload, status := t.findUpload(operation.Upload)
	if status != schema.Status_OK {
		return status
	}
	if upload.Phase != schema.Upload_OPEN && upload.Phase != schema.Upload_FINISHED {
		return schema.Status_NO_SUCH_UPLOAD
	}
	t.discardUpload(upload)
	return schema.Status_OK
}

// discardUpload makes the upload invisible. The row of a finished one remains for a further expiry, since
// it keeps a file whose id was just reported out of the list of orphans.
func (t *transaction) discardUpload(upload *schema.Upload) {
	isRetained := upload.Phase == schema.Upload_FINISHED && t.state.ClusterVersion >= uint32(version.Cluster5)
	if isRetained && upload.RetentionEndTimeMs == 0 {
		upload.RetentionEndTimeMs = upload.ExpireTimeMs + t.state.Settings.ResumableExpiryMs
		upload.ExpireTimeMs = min(upload.ExpireTimeMs, GetExpiryTimeMs(t.state))
	}
	if !isRetained || t.hasExpired(upload.RetentionEndTimeMs) {
		t.setUploadPhase(upload, schema.Upload_DISCARDED)
	}
	t.writeUpload(upload)
}

// collectUploads removes at most schema.MaxItemCount parts in all.
func (t *transaction) collectUploads(command *schema.CollectUploads) {
	remainingCount := schema.MaxItemCount
	for _, id := range command.UploadIds {
		if remainingCount == 0 {
			return
		}
		if upload := t.readUpload(id); upload != nil {
			remainingCount -= t.collectUpload(upload, remainingCount)
		}
	}
}

func (t *transaction) collectUpload(upload *schema.Upload, maxPartCount int) (removedPartCount int) {
	isVisible, isAbandoned := t.isUploadVisible(upload), t.isUploadAbandoned(upload)
	if isVisible && !hasObsoleteParts(upload) {
		return 0
	}
	numbers := ListPartNumbers(upload)
	numbers = numbers[max(0, len(numbers)-maxPartCount):]
	for _, part := range t.removeParts(upload, numbers) {
		if !isAbandoned {
			t.enqueueGarbage(part.Content.GetFileId())
		}
	}
	// An abandoned upload stays OPEN while it has parts, since that phase is what protects their files.
	if isVisible || isAbandoned && len(upload.PartBitmap) > 0 {
		t.writeUpload(upload)
	} else {
		t.discardUpload(upload)
	}
	return len(numbers)
}

// ListPartNumbers returns the numbers of the upload's parts in ascending order.
func ListPartNumbers(upload *schema.Upload) []uint32 {
	bitmap := new(big.Int).SetBytes(upload.PartBitmap)
	var numbers []uint32
	for number := range bitmap.BitLen() {
		if bitmap.Bit(number) == 1 {
			numbers = append(numbers, uint32(number))
		}
	}
	return numbers
}

func setPartBits(upload *schema.Upload, bit uint, numbers ...uint32) {
	bitmap := new(big.Int).SetBytes(upload.PartBitmap)
	for _, number := range numbers {
		bitmap.SetBit(bitmap, int(number), bit)
	}
	upload.PartBitmap = bitmap.Bytes()
}

func (v *view) readRequiredPart(uploadID []byte, number uint32) *schema.Part {
	part := &schema.Part{}
	v.readRequiredRow(makePartKey(uploadID, number), part)
	return part
}

// addPart stores part with a new version. The caller writes the upload.
func (t *transaction) addPart(upload *schema.Upload, part *schema.Part, result *schema.OperationResult) {
	part.Version, part.ModifyTimeMs = t.issueID(), t.state.TimeMs
	t.writeRow(makePartKey(upload.Id, part.Number), part)
	setPartBits(upload, 1, part.Number)
	result.Version = part.Version
}

// removeParts returns the removed parts. The caller disposes of their files, and writes the upload.
func (t *transaction) removeParts(upload *schema.Upload, numbers []uint32) []*schema.Part {
	parts := make([]*schema.Part, len(numbers))
	for index, number := range numbers {
		parts[index] = t.readRequiredPart(upload.Id, number)
		t.deleteRow(makePartKey(upload.Id, number))
	}
	setPartBits(upload, 0, numbers...)
	return parts
}
