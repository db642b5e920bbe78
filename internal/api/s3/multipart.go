package s3

import (
	"cmp"
	"encoding/hex"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/api/s3/checksum"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/api/s3/signature"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// decodeUploadID returns nil, which names no upload, for malformed text.
func decodeUploadID(text string) []byte {
	id, err := hex.DecodeString(text)
	if err != nil {
		return nil
	}
	return id
}

func (r *request) getUploadPath() objects.UploadPath {
	return objects.UploadPath{Path: r.path, ID: decodeUploadID(r.query.Get("uploadId"))}
}

// parseUploadChecksum returns the algorithm and the type of a new upload's checksum, or nil.
func parseUploadChecksum(header http.Header) (*schema.Checksum, error) {
	algorithm, err := checksum.ParseAlgorithm(header.Get(checksumAlgorithmHeader))
	typeName := header.Get(checksumTypeHeader)
	if err != nil || algorithm == schema.Checksum_NONE && typeName == "" {
		return nil, err
	}
	isFullObject := algorithm == schema.Checksum_CRC64NVME || checksum.IsCRC(algorithm) && typeName == checksum.TypeFullObject
	sum := &schema.Checksum{Algorithm: algorithm, IsComposite: !isFullObject}
	if algorithm == schema.Checksum_NONE || typeName != "" && typeName != checksum.FormatType(sum) {
		return nil, s3error.InvalidRequest.Errorf("x-amz-checksum-type %q cannot be used with the checksum algorithm %s", typeName, algorithm)
	}
	return sum, nil
}

func (r *request) createUpload() error {
	write, writeErr := parseWrite(r.path, r.Header)
	sum, sumErr := parseUploadChecksum(r.Header)
	if err := cmp.Or(writeErr, sumErr); err != nil {
		return err
	}
	id, err := r.session.CreateUpload(r.ctx, write, sum)
	if err != nil {
		return err
	}
	if sum != nil {
		r.setHeader(checksumAlgorithmHeader, sum.Algorithm.String())
		r.setChecksumType(sum)
	}
	return r.writeDocument(http.StatusOK, r.newPathDocument("InitiateMultipartUploadResult").AddText("UploadId", hex.EncodeToString(id)))
}

func (r *request) newPathDocument(rootName string) *s3xml.Writer {
	return s3xml.NewWriter(rootName).AddText("Bucket", r.path.Bucket).AddText("Key", r.path.Key)
}

// formatLocation returns the object's URL, in the style of the request.
func (r *request) formatLocation() string {
	path := "/" + r.path.Key
	if r.virtualBucket == "" {
		path = "/" + r.path.Bucket + path
	}
	return httpapi.GetScheme(r.Request) + "://" + r.Host + string(signature.AppendEscapedPath(nil, path))
}

func (r *request) putPart() error {
	number, err := r.parsePartNumber()
	if err != nil {
		return err
	}
	body, err := r.openContent()
	if err != nil {
		return err
	}
	part, err := r.session.PutPart(r.ctx, r.getUploadPath(), number, body)
	if err != nil {
		return err
	}
	r.contentSize = int64(part.Content.Size)
	r.setETag(hex.EncodeToString(part.Content.Md5))
	r.setChecksum(part.Content.Checksum, 0)
	return r.writeStatus(http.StatusOK, nil)
}

func (r *request) copyPart() error {
	number, numberErr := r.parsePartNumber()
	source, sourceErr := parseCopySource(r.Header.Get(copySourceHeader))
	err := cmp.Or(numberErr, sourceErr)
	if err != nil {
		return err
	}
	var part *schema.Part
	r.runWithKeepAlive(func() {
		part, err = r.session.CopyPart(r.ctx, r.getUploadPath(), number, source, func(object objects.Object) (objects.Range, error) {
			selected, err := parseCopyRange(r.Header.Get(copySourceHeader+"-Range"), int64(object.Size))
			return selected, cmp.Or(r.checkCopySource(object), err)
		})
	})
	if err != nil {
		return err
	}
	r.contentSize = int64(part.Content.Size)
	return r.writeDocument(http.StatusOK, s3xml.NewWriter("CopyPartResult").
		AddTime("LastModified", part.ModifyTimeMs).AddETag(hex.EncodeToString(part.Content.Md5)).AddChecksum(part.Content.Checksum, 0))
}

func (r *request) completeUpload() (err error) {
	completion := objects.Completion{Upload: r.getUploadPath(), ChecksumType: r.Header.Get(checksumTypeHeader)}
	var conditionErr, checksumErr, sizeErr error
	completion.Condition, conditionErr = parseWriteCondition(r.Header)
	completion.Checksum, checksumErr = parseChecksum(r.Header)
	completion.Size, sizeErr = r.parseSizeHeader("X-Amz-Mp-Object-Size")
	completion.Parts, err = readDocument(r, s3xml.DecodeCompletion)
	if err := cmp.Or(err, conditionErr, checksumErr, sizeErr); err != nil {
		return err
	}
	object, err := r.session.CompleteUpload(r.ctx, completion)
	if err != nil {
		return err
	}
	r.setExpiration(object)
	return r.writeDocument(http.StatusOK, r.newPathDocument("CompleteMultipartUploadResult").
		AddText("Location", r.formatLocation()).AddETag(object.FormatETag()).AddObjectChecksum(object.Object))
}

func (r *request) abortUpload() error {
	return r.writeStatus(http.StatusNoContent, r.session.AbortUpload(r.ctx, r.getUploadPath()))
}

func (r *request) listParts() error {
	marker, markerErr := parseCount("part-number-marker", r.query.Get("part-number-marker"), 0)
	limit, limitErr := parsePageSize("max-parts", r.query.Get("max-parts"))
	if err := cmp.Or(markerErr, limitErr); err != nil {
		return err
	}
	result, err := r.session.ListParts(r.ctx, r.getUploadPath(), marker, limit)
	if err != nil {
		return err
	}
	document := addUpload(r.newPathDocument("ListPartsResult"), result.Upload)
	addPartPage(document, marker, limit, result.IsTruncated, result.Parts, func(part *schema.Part) {
		document.AddTime("LastModified", part.ModifyTimeMs).AddETag(hex.EncodeToString(part.Content.Md5))
	})
	return r.writeDocument(http.StatusOK, document)
}

func addUpload(document *s3xml.Writer, upload *schema.Upload) *s3xml.Writer {
	return document.AddText("UploadId", hex.EncodeToString(upload.Id)).AddOwner("Initiator").AddOwner("Owner").
		AddText("StorageClass", s3xml.StorageClass).AddChecksumAlgorithm(upload.Multipart.Checksum)
}

// addPartPage calls addDetails within the element of each part.
func addPartPage(document *s3xml.Writer, marker, limit uint32, isTruncated bool, parts []*schema.Part, addDetails func(*schema.Part)) {
	nextMarker := marker
	if len(parts) > 0 {
		nextMarker = parts[len(parts)-1].Number
	}
	document.AddNumber("PartNumberMarker", uint64(marker)).AddNumber("NextPartNumberMarker", uint64(nextMarker)).
		AddNumber("MaxParts", uint64(limit)).AddBoolean("IsTruncated", isTruncated)
	for _, part := range parts {
		document.OpenElement("Part").AddNumber("PartNumber", uint64(part.Number))
		addDetails(part)
		document.AddNumber("Size", part.Content.Size).AddChecksum(part.Content.Checksum, 0).CloseElement()
	}
}
