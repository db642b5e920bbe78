package names

import (
	"bytes"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// AuditReport describes a consistent state.
type AuditReport struct {
	Sequence         uint64
	RowCount         uint64
	GarbageFileCount uint64
	// RowDigest is a hash of all rows. It is equal on all nodes at one Sequence.
	RowDigest uint64
	// OwnedFiles has the keys of the files that the index owns, by volume. A live file of the index's
	// collections that is not among them has leaked.
	OwnedFiles FileSet
	// RequiredFiles is the subset that objects and parts own. One that is not live is lost.
	RequiredFiles FileSet
	// LostFileCount counts the required files that are missing. DamagedObjects names their first owners.
	LostFileCount  uint64
	DamagedObjects []string
}

// Audit reads every row. It returns an error for the first file that has two owners, and for the first
// row that contradicts another one. It needs two bits of memory for each key of the volumes in use.
func Audit(reader Reader) (AuditReport, error) {
	return AuditWithMissingFiles(reader, nil, func() error { return nil })
}

// AuditWithMissingFiles is Audit, and also finds the owners of missingFiles. An error of checkCanceled ends it.
func AuditWithMissingFiles(reader Reader, missingFiles FileSet, checkCanceled func() error) (AuditReport, error) {
	a := &auditor{missingFiles: missingFiles, snapshot: newSnapshot(reader), buckets: map[uint64]*schema.Bucket{}, claimCounts: map[uint64]uint64{}}
	a.report = AuditReport{Sequence: a.state.Sequence, OwnedFiles: FileSet{}, RequiredFiles: FileSet{}}
	for row := range a.scanRange([]byte{1}, []byte{0xff}) {
		a.report.RowCount++
		a.report.RowDigest = xxh3.HashSeed(row.value, xxh3.HashSeed(row.key, a.report.RowDigest))
		a.row = row
		a.checkRow()
		a.recordError(checkCanceled())
	}
	for id, remainder := range a.buckets {
		if remainder.ObjectCount != 0 || remainder.ByteCount != 0 {
			a.recordCorruption(makeBucketKey(id), "has counts that exceed its objects by %d objects and %d bytes",
				int64(remainder.ObjectCount), int64(remainder.ByteCount))
		}
	}
	for id, claimCount := range a.claimCounts {
		a.recordCorruption(makeLeaseKey(id), "is missing, and has %d claims", claimCount)
	}
	return getResult(&a.view, a.report)
}

// auditor relies on the order of the tables: buckets precede objects, and claims precede leases.
type auditor struct {
	*snapshot
	report       AuditReport
	row          *scannedRow
	missingFiles FileSet
	// buckets has the counts that the objects so far have not accounted for.
	buckets     map[uint64]*schema.Bucket
	claimCounts map[uint64]uint64
}

func (a *auditor) require(isConsistent bool, problem string) {
	if !isConsistent {
		a.recordCorruption(a.row.key, "%s", problem)
	}
}

func (a *auditor) decodeValue(value message) {
	a.decodeRow(a.row.key, a.row.value, value)
}

func (a *auditor) checkRow() {
	switch key := a.row.key; key[0] {
	case stateTable:
	case bucketNameTable:
		nameRow := &schema.BucketName{}
		a.decodeValue(nameRow)
		a.require(a.readNamedBucket(nameRow).Name == string(key[1:]), "refers to a bucket with another name")
	case accessKeyTable:
		accessKey := &schema.AccessKey{}
		a.decodeValue(accessKey)
		a.require(accessKey.Id == string(key[1:]), "has the wrong id")
	case partTable:
		a.checkPart(key[1:1+schema.UploadIDSize], binary.BigEndian.Uint32(key[1+schema.UploadIDSize:]))
	case uploadTable:
		a.checkUpload(key[1:])
	default:
		a.checkNumberedRow(splitNumberedKey(key))
	}
}

func (a *auditor) checkNumberedRow(number uint64, suffix []byte) {
	switch a.row.key[0] {
	case bucketTable:
		bucket, nameRow := &schema.Bucket{}, &schema.BucketName{}
		a.decodeValue(bucket)
		a.readRequiredRow(makeBucketNameKey(bucket.Name), nameRow)
		a.require(bucket.Id == number && nameRow.BucketId == number, "has the wrong id")
		a.buckets[number] = bucket
	case bucketConfigTable:
		a.decodeValue(&schema.BucketConfig{})
		a.require(a.buckets[number] != nil, "has no bucket")
	case claimTable:
		a.claimCounts[number]++
		a.addFile(suffix, a.report.OwnedFiles)
	case fenceTable:
		a.decodeValue(&schema.Fence{})
	case retryTable:
		a.decodeValue(&schema.RetryList{})
	case garbageTable:
		a.report.GarbageFileCount++
		a.addFile(suffix, a.report.OwnedFiles)
	case leaseTable:
		lease := &schema.Lease{}
		a.decodeValue(lease)
		a.require(lease.ClaimCount == a.claimCounts[number], "has the wrong claim_count")
		delete(a.claimCounts, number)
	case resultTable:
		a.decodeValue(&schema.Result{})
		lease, batchNumber := a.readLease(number), binary.BigEndian.Uint64(suffix)
		a.require(lease != nil && lease.LowWaterMark <= batchNumber && batchNumber <= lease.LastBatchNumber, "is outside its lease's window")
	case uploadNameTable:
		_, id := splitUploadNameKey(a.row.key)
		upload := a.readUpload(id)
		a.require(upload != nil && isOpenMultipart(upload) &&
			bytes.Equal(a.row.key, makeUploadNameKey(upload.Multipart.BucketId, upload.Multipart.Name, id)), "has no open upload")
	case objectTable:
		a.checkObject(number, string(suffix))
	case timerTable:
		a.require(number != 0 && a.readUpload(suffix).GetCollectTimeMs() == int64(number), "has no upload with this collect_time_ms")
	}
}

// addFile inserts the file into each of the sets. It ignores an empty fileID.
func (a *auditor) addFile(fileID []byte, sets ...FileSet) {
	if len(fileID) == 0 {
		return
	}
	id, err := schema.DecodeFileID(fileID)
	if err != nil {
		a.recordCorruption(a.row.key, "has an invalid file id: %v", err)
	} else if a.report.OwnedFiles.HasFile(id) {
		a.recordCorruption(a.row.key, "is the second owner of key %d of volume %d", id.Key(), id.Volume)
	}
	for _, set := range sets {
		set.AddFile(id)
	}
}

func (a *auditor) checkContent(fileID []byte, size uint64) {
	a.require((size == 0) == (len(fileID) == 0), "has only one of a size and a file id")
	a.addFile(fileID, a.report.OwnedFiles, a.report.RequiredFiles)
}

// checkLoss records the owner of fileID if that is missing. A resumable upload has no bucket.
func (a *auditor) checkLoss(fileID []byte, bucketID uint64, name string) {
	if id, err := schema.DecodeFileID(fileID); err != nil || !a.missingFiles.HasFile(id) {
		return
	}
	a.report.LostFileCount++
	if bucket := a.buckets[bucketID]; bucket != nil && len(a.report.DamagedObjects) < schema.MaxItemCount {
		a.report.DamagedObjects = slices.Compact(append(a.report.DamagedObjects, bucket.Name+"/"+name))
	}
}

func (a *auditor) checkObject(bucketID uint64, name string) {
	object, bucket := &schema.Object{}, a.buckets[bucketID]
	a.decodeValue(object)
	a.require(bucket != nil, "has no bucket")
	if bucket == nil {
		return
	}
	bucket.ObjectCount--
	bucket.ByteCount -= object.Size
	if len(object.UploadId) == 0 {
		a.checkContent(object.FileId, object.Size)
		a.checkLoss(object.FileId, bucketID, name)
		return
	}
	upload := a.readUpload(object.UploadId)
	a.require(len(object.FileId) == 0, "has both a file id and an upload id")
	a.require(upload.GetPhase() == schema.Upload_LINKED && upload.Multipart.GetBucketId() == bucketID && upload.Multipart.GetName() == name,
		"has no upload that is linked to it")
}

func (a *auditor) checkPart(uploadID []byte, number uint32) {
	part := &schema.Part{}
	a.decodeValue(part)
	upload := a.readUpload(uploadID)
	partBitmap := new(big.Int).SetBytes(upload.GetPartBitmap())
	a.require(part.Number == number && number <= schema.MaxResumablePartCount && partBitmap.Bit(int(number)) == 1, "belongs to no upload")
	a.checkContent(part.Content.GetFileId(), part.Content.GetSize())
	if upload != nil && a.isUploadVisible(upload) && upload.Phase != schema.Upload_UNLINKED {
		a.checkLoss(part.Content.GetFileId(), upload.Multipart.GetBucketId(), upload.Multipart.GetName())
	}
}

func (a *auditor) checkUpload(id []byte) {
	upload := a.readRequiredUpload(id)
	if upload == nil {
		return
	}
	target := upload.Multipart
	switch {
	case isOpenMultipart(upload):
		a.require(a.hasRow(makeUploadNameKey(target.BucketId, target.Name, id)), "is not listed under its name")
	case upload.Phase == schema.Upload_LINKED:
		a.require(bytes.Equal(a.readObject(makeObjectKey(target.GetBucketId(), target.GetName())).GetUploadId(), id), "is linked to no object")
	default:
		a.require(a.hasRow(makeTimerKey(upload.CollectTimeMs, id)), "has no timer")
	}
	hasOffsets := !isOpenMultipart(upload) && upload.Phase != schema.Upload_FINISHED && a.isUploadVisible(upload)
	var size uint64
	for _, number := range ListPartNumbers(upload) {
		part := a.readRequiredPart(id, number)
		a.require(!hasOffsets || part.Offset == size, "has a part with the wrong offset")
		size += part.Content.GetSize()
	}
	a.require(!hasOffsets || size == upload.Offset+upload.CompletedObject.GetSize(), "differs in size from its parts")
}
