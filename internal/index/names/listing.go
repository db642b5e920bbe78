package names

import (
	"bytes"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// nameTable adapts a table that is ordered by bucket and name to listNames.
type nameTable struct {
	// makePrefix returns the common prefix of the keys of all names that start with namePrefix.
	makePrefix func(bucketID uint64, namePrefix []byte) []byte
	// splitKey returns a key's name, and its upload id if it has one.
	splitKey func(key []byte) (name, uploadID []byte)
	// addEntry adds a row to the result. Its arguments are valid only during the call.
	addEntry func(name, uploadID []byte, row *scannedRow)
}

func (s *snapshot) listObjects(query *schema.ListObjects, result *schema.QueryResult) schema.Status {
	nameRange := query.GetRange()
	startKey := getSuccessor(makeNumberedKey(objectTable, nameRange.GetBucketId(), nameRange.GetMarker()))
	return s.listNames(nameRange, startKey, result, nameTable{
		makePrefix: func(bucketID uint64, namePrefix []byte) []byte {
			return makeNumberedKey(objectTable, bucketID, namePrefix)
		},
		splitKey: func(key []byte) (name, uploadID []byte) { return key[numberedKeySize:], nil },
		addEntry: func(name, _ []byte, row *scannedRow) {
			object := &schema.Object{}
			s.decodeRow(row.key, row.value, object)
			object.FileId, object.UploadId, object.Metadata, object.Tags = nil, nil, nil, nil
			result.Objects = append(result.Objects, &schema.NamedObject{Name: string(name), Object: object})
		},
	})
}

func (s *snapshot) listUploads(query *schema.ListUploads, result *schema.QueryResult) schema.Status {
	nameRange := query.GetRange()
	markerKey := makeUploadNameKey(nameRange.GetBucketId(), string(nameRange.GetMarker()), query.GetUploadIdMarker())
	startKey := getSuccessor(markerKey)
	if len(query.GetUploadIdMarker()) == 0 {
		startKey = getPrefixEnd(markerKey)
	}
	return s.listNames(nameRange, startKey, result, nameTable{
		makePrefix: makeUploadNamePrefix,
		splitKey:   splitUploadNameKey,
		addEntry: func(_, uploadID []byte, _ *scannedRow) {
			// Until it is collected, an abandoned upload counts toward the limit and the common prefixes.
			if upload := s.readRequiredUpload(uploadID); upload != nil && isOpenMultipart(upload) && !s.isUploadAbandoned(upload) {
				upload.PartBitmap, upload.Multipart.Metadata, upload.Multipart.Tags = nil, nil, nil
				result.Uploads = append(result.Uploads, upload)
			}
		},
	})
}

// listNames implements S3's listing. It seeks past each common prefix, so it visits one row for each.
func (s *snapshot) listNames(nameRange *schema.NameRange, startKey []byte, result *schema.QueryResult, table nameTable) schema.Status {
	if result.Bucket = s.readBucket(nameRange.GetBucketId()); result.Bucket == nil {
		return schema.Status_NO_SUCH_BUCKET
	}
	if nameRange.GetLimit() == 0 {
		return schema.Status_OK
	}
	var entryCount uint32
	var lastName, lastUploadID []byte
	for row := range s.scanPrefix(table.makePrefix(nameRange.BucketId, nameRange.Prefix), startKey) {
		name, uploadID := table.splitKey(row.key)
		commonPrefix := findCommonPrefix(name, nameRange)
		if commonPrefix != nil {
			row.seekKey = getPrefixEnd(table.makePrefix(nameRange.BucketId, commonPrefix))
			if bytes.Compare(commonPrefix, nameRange.Marker) <= 0 {
				continue
			}
		}
		if entryCount == nameRange.Limit {
			result.IsTruncated, result.NextMarker, result.NextUploadIdMarker = true, lastName, lastUploadID
			break
		}
		entryCount++
		if commonPrefix != nil {
			result.CommonPrefixes = append(result.CommonPrefixes, bytes.Clone(commonPrefix))
			name, uploadID = commonPrefix, nil
		} else {
			table.addEntry(name, uploadID, row)
		}
		lastName, lastUploadID = append(lastName[:0], name...), append(lastUploadID[:0], uploadID...)
	}
	return schema.Status_OK
}

// findCommonPrefix returns name up to and including the first delimiter after the range's prefix, or nil.
func findCommonPrefix(name []byte, nameRange *schema.NameRange) []byte {
	_, remainder, isFound := bytes.Cut(bytes.TrimPrefix(name, nameRange.Prefix), nameRange.Delimiter)
	if !isFound || len(nameRange.Delimiter) == 0 {
		return nil
	}
	return name[:len(name)-len(remainder)]
}
