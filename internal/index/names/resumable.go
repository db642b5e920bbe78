package names

import (
	"bytes"
	"math/big"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// findOpenResumableUpload also describes the upload in result, so that a writer that lost a race learns
// the winner's offset or file.
func (t *transaction) findOpenResumableUpload(id []byte, result *schema.OperationResult) (*schema.Upload, schema.Status) {
	upload, status := t.findUpload(&schema.UploadRef{Id: id})
	if status != schema.Status_OK {
		return nil, status
	}
	describeResumableUpload(upload, result)
	if upload.Phase == schema.Upload_FINISHED {
		return nil, schema.Status_ALREADY_FINISHED
	}
	return upload, schema.Status_OK
}

func describeResumableUpload(upload *schema.Upload, result *schema.OperationResult) {
	result.Offset, result.ExpireTimeMs, result.FinishedFileId = upload.Offset, upload.ExpireTimeMs, upload.FinishedFileId
}

// renewResumableUpload stores the upload with a new expiry time.
func (t *transaction) renewResumableUpload(upload *schema.Upload, result *schema.OperationResult) {
	upload.ExpireTimeMs = t.state.TimeMs + t.state.Settings.ResumableExpiryMs
	t.writeUpload(upload)
	describeResumableUpload(upload, result)
}

func (t *transaction) appendPart(lease *leaseRow, operation *schema.AppendPart, result *schema.OperationResult) schema.Status {
	upload, status := t.findOpenResumableUpload(operation.UploadId, result)
	if status != schema.Status_OK {
		return status
	}
	// The parts are numbered from 1 without gaps.
	number := max(1, new(big.Int).SetBytes(upload.PartBitmap).BitLen())
	switch {
	case operation.Offset != upload.Offset:
		return schema.Status_OFFSET_MISMATCH
	case upload.Offset+operation.Content.Size > upload.Resumable.GetLength():
		return schema.Status_LENGTH_EXCEEDED
	case number > schema.MaxResumablePartCount:
		return schema.Status_LIMIT_EXCEEDED
	}
	if !t.removeClaim(lease, operation.Content.FileId) {
		return schema.Status_NOT_CLAIMED
	}
	t.addPart(upload, &schema.Part{Number: uint32(number), Content: operation.Content, Offset: upload.Offset}, result)
	upload.Offset += operation.Content.Size
	t.renewResumableUpload(upload, result)
	return schema.Status_OK
}

func (t *transaction) finishUpload(lease *leaseRow, operation *schema.FinishUpload, result *schema.OperationResult) schema.Status {
	upload, status := t.findOpenResumableUpload(operation.UploadId, result)
	if status == schema.Status_ALREADY_FINISHED && t.state.ClusterVersion >= uint32(version.Cluster5) {
		// A client is about to learn the file id, and the row keeps that file out of the list of orphans.
		t.renewResumableUpload(t.readUpload(operation.UploadId), result)
	}
	if status != schema.Status_OK {
		return status
	}
	if upload.Offset != upload.Resumable.GetLength() {
		return schema.Status_OFFSET_MISMATCH
	}
	if !t.removeClaim(lease, operation.FileId) {
		return schema.Status_NOT_CLAIMED
	}
	upload.FinishedFileId = operation.FileId
	t.setUploadPhase(upload, schema.Upload_FINISHED)
	t.renewResumableUpload(upload, result)
	return schema.Status_OK
}

// listFinishedUploads follows the timers. That of a finished upload only moves to later times, so no page misses it.
func (s *snapshot) listFinishedUploads(query *schema.ListFinishedUploads, result *schema.QueryResult) {
	result.State = s.state
	remainingCount := query.Limit
	for row := range s.scanPrefix([]byte{timerTable}, query.Marker) {
		if remainingCount == 0 {
			result.IsTruncated, result.NextMarker = true, bytes.Clone(row.key)
			return
		}
		remainingCount--
		_, id := splitNumberedKey(row.key)
		if upload := s.readRequiredUpload(id); upload.GetPhase() == schema.Upload_FINISHED {
			result.Uploads = append(result.Uploads, &schema.Upload{FinishedFileId: upload.FinishedFileId})
		}
	}
}

// retentionBasis has the parts of the state that decide for how long finished uploads are listed.
type retentionBasis struct {
	clusterVersion uint32
	expiryMs       int64
	isRestoring    bool
}

func describeRetention(state *schema.State) retentionBasis {
	return retentionBasis{state.ClusterVersion, state.Settings.GetResumableExpiryMs(), AwaitsHistoryID(state)}
}

// updateRetentionStart records that rows may be missing, if previous retained less than the current state promises.
func (t *transaction) updateRetentionStart(previous retentionBasis) {
	const minVersion = uint32(version.Cluster5)
	hasGap := previous.clusterVersion < minVersion || previous.isRestoring || previous.expiryMs < t.state.Settings.GetResumableExpiryMs()
	if hasGap && t.state.ClusterVersion >= minVersion {
		t.state.RetentionStartTimeMs = t.state.TimeMs
	}
}
