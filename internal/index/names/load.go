package names

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// StoredObject is an object with the rows that it depends on. Its values do not alias the reader's memory.
type StoredObject struct {
	Bucket *schema.Bucket
	Config *schema.BucketConfig
	Name   string
	*schema.Object
	// Upload and Parts are set if the object has an upload id.
	Upload *schema.Upload
	Parts  []*schema.Part
}

// ListFileIDs returns the files of the object.
func (o *StoredObject) ListFileIDs() (ids [][]byte) {
	if len(o.FileId) > 0 {
		ids = append(ids, o.FileId)
	}
	for _, part := range o.Parts {
		if id := part.Content.GetFileId(); len(id) > 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// VisitObjects calls visit with each object whose name has prefix, in each bucket for which isSelected holds.
func VisitObjects(reader Reader, isSelected func(bucketName string) bool, prefix string, visit func(*StoredObject) error) error {
	s := newSnapshot(reader)
	for bucketRow := range s.scanPrefix([]byte{bucketTable}, nil) {
		bucket := new(schema.Bucket)
		if !s.decodeRow(bucketRow.key, bucketRow.value, bucket) || !isSelected(bucket.Name) {
			continue
		}
		config := s.readBucketConfig(bucket.Id)
		for row := range s.scanPrefix(makeObjectKey(bucket.Id, prefix), nil) {
			object := &StoredObject{Bucket: bucket, Config: config, Name: string(row.key[numberedKeySize:]), Object: new(schema.Object)}
			if s.decodeRow(row.key, row.value, object.Object) && len(object.UploadId) > 0 {
				if object.Upload = s.readRequiredUpload(object.UploadId); object.Upload != nil {
					for _, number := range ListPartNumbers(object.Upload) {
						object.Parts = append(object.Parts, s.readRequiredPart(object.UploadId, number))
					}
				}
			}
			if s.err != nil {
				return s.err
			} else if err := visit(object); err != nil {
				return err
			}
		}
	}
	return s.err
}

// ExportRows calls visit with the rows of the objects for which isSelected holds, and then with those of the buckets. They are the input of LoadRows.
// A configuration comes in one row for each of its lists, since only each of those is known to fit in an operation.
func ExportRows(reader Reader, isSelected func(*StoredObject) bool, visit func(*schema.Row) error) (err error) {
	export := func(key []byte, row message) {
		if err == nil {
			exported := &schema.Row{Key: key}
			if exported.Value, err = row.MarshalVT(); err == nil {
				err = visit(exported)
			}
		}
	}
	reducedBuckets := map[string]*schema.Bucket{} // By key, without the counts of the omitted objects.
	if err := VisitObjects(reader, func(string) bool { return true }, "", func(object *StoredObject) error {
		if !isSelected(object) {
			key := string(makeBucketKey(object.Bucket.Id))
			if reducedBuckets[key] == nil {
				reducedBuckets[key] = proto.CloneOf(object.Bucket)
			}
			reducedBuckets[key].ObjectCount--
			reducedBuckets[key].ByteCount -= object.Size
			return nil
		}
		for _, part := range object.Parts {
			export(makePartKey(object.UploadId, part.Number), part)
		}
		if object.Upload != nil {
			export(makeUploadKey(object.UploadId), object.Upload)
		}
		export(makeObjectKey(object.Bucket.Id, object.Name), object.Object)
		return err
	}); err != nil {
		return err
	}
	s := newSnapshot(reader)
	for row := range s.scanPrefix([]byte{bucketConfigTable}, nil) {
		config := new(schema.BucketConfig)
		s.decodeRow(row.key, row.value, config)
		for _, list := range []*schema.BucketConfig{{CorsRules: config.CorsRules}, {LifecycleRules: config.LifecycleRules}, {Tags: config.Tags}} {
			if list.SizeVT() > 0 {
				export(bytes.Clone(row.key), list)
			}
		}
	}
	if err != nil {
		return err
	}
	for _, table := range []byte{bucketTable, bucketNameTable} {
		for row := range s.scanPrefix([]byte{table}, nil) {
			if bucket := reducedBuckets[string(row.key)]; bucket != nil {
				export(bytes.Clone(row.key), bucket)
			} else {
				err = visit(&schema.Row{Key: bytes.Clone(row.key), Value: bytes.Clone(row.value)})
			}
			if err != nil {
				return err
			}
		}
	}
	return s.err
}

// AddAbsentObjects writes those objects of another index whose names are unused, and creates their absent buckets, private and
// without a configuration. lastID is that index's State.LastId. It is no command, so store is only good for reads and ExportRows.
func AddAbsentObjects(store Store, objects []*StoredObject, lastID uint64) error {
	t := &transaction{view: newView(store), store: store}
	t.state.LastId = max(t.state.LastId, lastID)
	for _, object := range objects {
		created := new(schema.OperationResult)
		t.createBucket(&schema.CreateBucket{Name: object.Bucket.Name, Region: object.Bucket.Region}, created)
		row, status := t.findObject(created.Id, object.Name, nil)
		if status != schema.Status_OK || row.object != nil {
			continue
		}
		for _, part := range object.Parts {
			t.writeRow(makePartKey(object.UploadId, part.Number), part)
		}
		if object.Upload != nil {
			object.Upload.Multipart.BucketId = created.Id
			t.writeRow(makeUploadKey(object.UploadId), object.Upload)
		}
		t.writeRow(row.key, object.Object)
		row.bucket.isChanged = true
		row.bucket.ObjectCount++
		row.bucket.ByteCount += object.Size
	}
	t.flushBuckets()
	store.Set(makeStateKey(), t.encodeRow(t.state))
	return t.err
}

// IsBucketConfig reports whether a row of ExportRows has the configuration of a bucket.
func IsBucketConfig(row *schema.Row) bool { return row.Key[0] == bucketConfigTable }

// RemovePublicAccess makes a row of ExportRows private. It returns the name of its bucket if that was public, or "".
func RemovePublicAccess(row *schema.Row) (bucketName string, err error) {
	if row.Key[0] != bucketTable {
		return "", nil
	}
	bucket := new(schema.Bucket)
	if err := bucket.UnmarshalVT(row.Value); err != nil || !bucket.IsPublic {
		return "", err
	}
	bucket.IsPublic = false
	row.Value, err = bucket.MarshalVT()
	return bucket.Name, err
}

// isLoadable reports whether ExportRows can return row.
func isLoadable(row *schema.Row) bool {
	if len(row.GetKey()) == 0 || !isValidKey(row.Key) {
		return false
	}
	var value message
	switch row.Key[0] {
	case bucketTable:
		value = new(schema.Bucket)
	case bucketConfigTable:
		value = new(schema.BucketConfig)
	case bucketNameTable:
		value = new(schema.BucketName)
	case objectTable:
		value = new(schema.Object)
	case partTable:
		value = new(schema.Part)
	case uploadTable:
		value = new(schema.Upload)
	default:
		return false
	}
	return value.UnmarshalVT(row.Value) == nil
}

func (t *transaction) loadRows(operation *schema.LoadRows) schema.Status {
	state := t.state
	switch {
	case state.LoadId == operation.LoadId && !state.IsLoading:
		return schema.Status_ALREADY_FINISHED
	case state.LoadId != operation.LoadId && !state.HasHadNoBucket && (state.HistoryId != 0 || state.ParentHistoryId != 0):
		return schema.Status_ALREADY_EXISTS
	}
	for _, row := range operation.Rows {
		if !isLoadable(row) {
			return schema.Status_PRECONDITION_FAILED
		}
	}
	if state.LoadId != operation.LoadId {
		t.startHistory()
		state.LoadId, state.HasHadNoBucket, state.LastId = operation.LoadId, false, max(state.LastId, operation.LastId)+restoreIDGap
	}
	isVersion5 := state.ClusterVersion >= uint32(version.Cluster5)
	if isVersion5 { // The first operation precedes the download of the backup's state.
		state.LastId = max(state.LastId, operation.LastId+restoreIDGap)
	}
	for _, row := range operation.Rows {
		if isVersion5 && row.Key[0] == bucketConfigTable {
			t.loadConfigLists(row)
		} else {
			t.writeValue(bytes.Clone(row.Key), append([]byte{}, row.Value...))
			t.setOwnedBit(findOwnedFileID(row.Key, row.Value), 1)
		}
	}
	state.IsLoading = !operation.IsLast
	return schema.Status_OK
}

// loadConfigLists replaces the lists that row has, and keeps the others.
func (t *transaction) loadConfigLists(row *schema.Row) {
	config, loaded := new(schema.BucketConfig), new(schema.BucketConfig)
	t.readRow(row.Key, config)
	t.decodeRow(row.Key, row.Value, loaded)
	if len(loaded.CorsRules) > 0 {
		config.CorsRules = loaded.CorsRules
	}
	if len(loaded.LifecycleRules) > 0 {
		config.LifecycleRules = loaded.LifecycleRules
	}
	if len(loaded.Tags) > 0 {
		config.Tags = loaded.Tags
	}
	t.writeRow(bytes.Clone(row.Key), config)
}
