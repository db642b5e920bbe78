package names

import (
	"fmt"
	"sort"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// RunQuery answers query from a snapshot. It iterates over at most two rows more than its limit, and the result
// does not alias the reader's memory.
func RunQuery(reader Reader, query *schema.Query) (*schema.QueryResult, error) {
	if err := query.Check(); err != nil {
		return nil, fmt.Errorf("invalid index query: %w", err)
	}
	s := newSnapshot(reader)
	result := &schema.QueryResult{Sequence: s.state.Sequence, TimeMs: s.state.TimeMs}
	result.Status = s.runQuery(query, result)
	return getResult(&s.view, result)
}

func (s *snapshot) runQuery(query *schema.Query, result *schema.QueryResult) schema.Status {
	if !s.isCredentialValid(query.Credential) {
		return schema.Status_NO_SUCH_ACCESS_KEY
	}
	if s.state.IsLoading && (query.GetGetBucket() != nil || query.GetListBuckets() != nil) {
		return schema.Status_NOT_READY // Only these return the bucket id that other requests need.
	}
	switch kind := query.Kind.(type) {
	case *schema.Query_GetObject:
		return s.getObject(kind.GetObject, result)
	case *schema.Query_GetObjects:
		return s.getObjects(kind.GetObjects, result)
	case *schema.Query_ListObjects:
		return s.listObjects(kind.ListObjects, result)
	case *schema.Query_ListUploads:
		return s.listUploads(kind.ListUploads, result)
	case *schema.Query_ListParts:
		return s.listParts(kind.ListParts, result)
	case *schema.Query_LocateParts:
		return s.locateParts(kind.LocateParts, result)
	case *schema.Query_ListFinishedUploads:
		s.listFinishedUploads(kind.ListFinishedUploads, result)
	case *schema.Query_GetBucket:
		return s.getBucket(kind.GetBucket, result)
	case *schema.Query_ListBuckets:
		s.listBuckets(kind.ListBuckets, result)
	case *schema.Query_GetAccessKey:
		return s.getAccessKey(kind.GetAccessKey, result)
	case *schema.Query_ListAccessKeys:
		s.listAccessKeys(kind.ListAccessKeys, result)
	case *schema.Query_GetState:
		result.State = s.state
		if kind.GetState.GetHasGarbageWatermark() {
			result.GarbageWatermarkMs = s.findGarbageWatermark()
		}
		if kind.GetState.GetHasGarbageBacklog() {
			result.GarbageBacklog = s.findGarbageBacklog()
		}
	}
	return schema.Status_OK
}

// readBucket returns nil if the bucket does not exist.
func (s *snapshot) readBucket(id uint64) *schema.Bucket {
	bucket := &schema.Bucket{}
	if !s.readRow(makeBucketKey(id), bucket) {
		return nil
	}
	return bucket
}

func (s *snapshot) readNamedBucket(nameRow *schema.BucketName) *schema.Bucket {
	bucket := &schema.Bucket{}
	s.readRequiredRow(makeBucketKey(nameRow.BucketId), bucket)
	return bucket
}

func (s *snapshot) getObject(query *schema.GetObject, result *schema.QueryResult) schema.Status {
	if result.Bucket = s.readBucket(query.BucketId); result.Bucket == nil {
		return schema.Status_NO_SUCH_BUCKET
	}
	if result.Object = s.readObject(makeObjectKey(query.BucketId, query.Name)); result.Object == nil {
		return schema.Status_NO_SUCH_OBJECT
	}
	return schema.Status_OK
}

func (s *snapshot) getObjects(query *schema.GetObjects, result *schema.QueryResult) schema.Status {
	if result.Bucket = s.readBucket(query.BucketId); result.Bucket == nil {
		return schema.Status_NO_SUCH_BUCKET
	}
	result.Objects = make([]*schema.NamedObject, len(query.Names))
	for index, name := range query.Names {
		result.Objects[index] = &schema.NamedObject{Object: s.readObject(makeObjectKey(query.BucketId, name))}
	}
	return schema.Status_OK
}

func (s *snapshot) getBucket(query *schema.GetBucket, result *schema.QueryResult) schema.Status {
	nameRow := &schema.BucketName{}
	if !s.readRow(makeBucketNameKey(query.GetName()), nameRow) {
		return schema.Status_NO_SUCH_BUCKET
	}
	result.Bucket, result.BucketConfig = s.readNamedBucket(nameRow), s.readBucketConfig(nameRow.BucketId)
	return schema.Status_OK
}

func (s *snapshot) listBuckets(query *schema.ListBuckets, result *schema.QueryResult) {
	var nameRows []*schema.BucketName
	nameRows, result.IsTruncated = readPage[schema.BucketName](s,
		makeKey(bucketNameTable, query.GetPrefix()), getSuccessor(makeKey(bucketNameTable, query.GetMarker())), query.GetLimit())
	for _, nameRow := range nameRows {
		result.Buckets = append(result.Buckets, s.readNamedBucket(nameRow))
	}
	if result.IsTruncated {
		result.NextMarker = []byte(result.Buckets[len(result.Buckets)-1].Name)
	}
}

func (s *snapshot) getAccessKey(query *schema.GetAccessKey, result *schema.QueryResult) schema.Status {
	accessKey := &schema.AccessKey{}
	if !s.readRow(makeAccessKeyKey(query.GetId()), accessKey) {
		return schema.Status_NO_SUCH_ACCESS_KEY
	}
	result.AccessKeys = []*schema.AccessKey{accessKey}
	return schema.Status_OK
}

func (s *snapshot) listAccessKeys(query *schema.ListAccessKeys, result *schema.QueryResult) {
	result.AccessKeys, result.IsTruncated = readPage[schema.AccessKey](s,
		[]byte{accessKeyTable}, getSuccessor(makeKey(accessKeyTable, query.GetMarker())), query.GetLimit())
	for _, accessKey := range result.AccessKeys {
		accessKey.Secret = ""
	}
	if result.IsTruncated {
		result.NextMarker = []byte(result.AccessKeys[len(result.AccessKeys)-1].Id)
	}
}

func (s *snapshot) listParts(query *schema.ListParts, result *schema.QueryResult) schema.Status {
	upload, status := s.findUpload(query.Upload)
	if status == schema.Status_OK {
		s.readParts(upload, query.PartNumberMarker, query.Limit, result)
	}
	return status
}

func (s *snapshot) locateParts(query *schema.LocateParts, result *schema.QueryResult) schema.Status {
	upload, status := s.findUpload(query.Upload)
	if status != schema.Status_OK {
		return status
	}
	if isOpenMultipart(upload) {
		return schema.Status_NO_SUCH_UPLOAD
	}
	var numberMarker uint32
	numbers := ListPartNumbers(upload)
	precedingCount := sort.Search(len(numbers), func(index int) bool {
		part := s.readRequiredPart(upload.Id, numbers[index])
		return part.Offset+part.Content.GetSize() > query.Offset
	})
	if precedingCount > 0 {
		numberMarker = numbers[precedingCount-1]
	}
	s.readParts(upload, numberMarker, query.Limit, result)
	return schema.Status_OK
}

func (s *snapshot) readParts(upload *schema.Upload, numberMarker, limit uint32, result *schema.QueryResult) {
	result.Upload = upload
	if !hasObsoleteParts(upload) {
		result.Parts, result.IsTruncated = readPage[schema.Part](s,
			makeKey(partTable, upload.Id), getSuccessor(makePartKey(upload.Id, numberMarker)), limit)
	}
}

// readPage decodes up to limit rows whose keys have this prefix and are at least startKey.
func readPage[Row any, Pointer interface {
	*Row
	message
}](s *snapshot, prefix, startKey []byte, limit uint32) (rows []*Row, isTruncated bool) {
	for row := range s.scanPrefix(prefix, startKey) {
		if len(rows) == int(limit) {
			return rows, limit > 0
		}
		decoded := new(Row)
		s.decodeRow(row.key, row.value, Pointer(decoded))
		rows = append(rows, decoded)
	}
	return rows, false
}
