package names_test

import (
	"bytes"
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/memstore"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	nodeCount = 5
	day       = 24 * time.Hour
	volumeID  = 7
)

var startTime = time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)

// setKind stores kind in the field of envelope that has its type.
func setKind[Envelope proto.Message](envelope Envelope, kind proto.Message) Envelope {
	fields := envelope.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); field.Message() == kind.ProtoReflect().Descriptor() {
			envelope.ProtoReflect().Set(field, protoreflect.ValueOfMessage(kind.ProtoReflect()))
			return envelope
		}
	}
	panic(fmt.Sprintf("%T has no field of type %T", envelope, kind))
}

func newCommand(kind proto.Message) *schema.Command     { return setKind(schema.NewCommand(nil), kind) }
func newOperation(kind proto.Message) *schema.Operation { return setKind(&schema.Operation{}, kind) }
func newQuery(kind proto.Message) *schema.Query         { return setKind(&schema.Query{}, kind) }

func computeMD5(text string) []byte {
	sum := md5.Sum([]byte(text))
	return sum[:]
}

func requireEqualMessage(t testing.TB, expected, actual proto.Message, context ...any) {
	t.Helper()
	if !proto.Equal(expected, actual) {
		t.Fatalf("expected %v\nactual   %v\n%v", expected, actual, context)
	}
}

// recordingStore records the keys that a command reads from earlier commands, and those that it writes.
type recordingStore struct {
	names.Store
	readKeys    []string
	writtenKeys map[string]bool
}

func (s *recordingStore) Get(key []byte) ([]byte, bool, error) {
	if !s.writtenKeys[string(key)] {
		s.readKeys = append(s.readKeys, string(key))
	}
	return s.Store.Get(key)
}

func (s *recordingStore) Set(key, value []byte) {
	s.writtenKeys[string(key)] = true
	s.Store.Set(key, value)
}

func (s *recordingStore) Delete(key []byte) {
	s.writtenKeys[string(key)] = true
	s.Store.Delete(key)
}

// index is one replica of the state machine.
type index struct {
	t         testing.TB
	store     *memstore.Store
	journal   [][]byte
	now       time.Time
	fileCount uint32
}

func newEmptyIndex(t testing.TB) *index {
	return &index{t: t, store: memstore.New(), now: startTime}
}

// applyCommand also checks the command's read keys and conflict keys, and that Apply neither modifies
// nor retains it.
func (x *index) applyCommand(command *schema.Command) *schema.Result {
	x.t.Helper()
	data, err := command.MarshalVT()
	require.NoError(x.t, err)
	x.journal = append(x.journal, bytes.Clone(data))
	decoded, err := names.DecodeCommand(data)
	require.NoError(x.t, err)
	store := &recordingStore{Store: x.store, writtenKeys: map[string]bool{}}
	result, err := names.Apply(store, uint64(len(x.journal)), decoded)
	require.NoError(x.t, err)
	requireEqualMessage(x.t, command, decoded)

	predictedKeys := map[string]bool{}
	for _, key := range names.AppendReadKeys(nil, decoded) {
		predictedKeys[string(key)] = true
	}
	indirectTables := listIndirectTables(command)
	indirectFenceCount := strings.Count(indirectTables, "f") // Each change of a bucket may read one.
	for _, key := range store.readKeys {
		if !predictedKeys[key] && key[0] == 'f' {
			predictedKeys[key] = indirectFenceCount > 0
			indirectFenceCount--
		}
		if !predictedKeys[key] && (key[0] == 'f' || !strings.Contains(indirectTables, key[:1])) {
			x.t.Fatalf("AppendReadKeys omits key %q of %v", key, command)
		}
	}
	conflictKeys := names.AppendConflictKeys(nil, decoded)
	for key := range store.writtenKeys {
		if query := findPointQuery(key); query != nil {
			queryKeys := names.ListQueryConflictKeys(query)
			require.Contains(x.t, conflictKeys, queryKeys[len(queryKeys)-1], "row %q", key)
		}
	}
	result = proto.CloneOf(result)
	clear(data)
	return result
}

// listIndirectTables returns the tables in which AppendReadKeys may omit keys of command.
func listIndirectTables(command *schema.Command) (tables string) {
	switch {
	case command.GetCollectUploads() != nil:
		return "pB"
	case command.GetApplyLifecycle() != nil:
		return "u"
	}
	for _, operation := range command.GetBatch().GetOperations() {
		switch {
		case operation.GetCompleteUpload() != nil:
			tables += "up"
		case operation.GetPutObject() != nil, operation.GetDeleteObject() != nil:
			tables += "u"
		case operation.GetConfigureBucket() != nil, operation.GetDeleteBucket() != nil:
			tables += "f"
		}
	}
	return tables
}

// findPointQuery returns a query that reads the row and waits only for conflicting commands, or nil.
func findPointQuery(key string) *schema.Query {
	switch key[0] {
	case 'o':
		return newQuery(&schema.GetObject{BucketId: binary.BigEndian.Uint64([]byte(key[1:])), Name: key[9:]})
	case 'N', 'C':
		return newQuery(&schema.GetBucket{})
	case 'a':
		return newQuery(&schema.GetAccessKey{Id: key[1:]})
	}
	return nil
}

func (x *index) applyKind(kind proto.Message) *schema.Result {
	x.t.Helper()
	return x.applyCommand(newCommand(kind))
}

func (x *index) advanceTime(duration time.Duration) {
	x.now = x.now.Add(duration)
	for nodeIndex := range nodeCount {
		x.applyCommand(names.NewNodeReport(nodeIndex, nodeCount, x.now))
	}
}

func (x *index) runQuery(kind proto.Message) *schema.QueryResult {
	x.t.Helper()
	result, err := names.RunQuery(x.store, newQuery(kind))
	require.NoError(x.t, err)
	return result
}

func (x *index) readState() *schema.State {
	state, err := names.ReadState(x.store)
	require.NoError(x.t, err)
	return state
}

func (x *index) runAudit() names.AuditReport {
	x.t.Helper()
	report, err := names.Audit(x.store)
	require.NoError(x.t, err)
	return report
}

func (x *index) assignFile() []byte {
	x.fileCount++
	return schema.EncodeFileID(fileid.ID{Volume: volumeID, BaseKey: x.fileCount, BatchCount: 1, MAC: uint64(x.fileCount) * 0x9e3779b97f4a7c15})
}

// planMaintenance returns the commands of one call of PlanCollection and one pass of PlanLifecycle.
func (x *index) planMaintenance() []*schema.Command {
	commands, err := names.PlanCollection(x.store)
	require.NoError(x.t, err)
	var cursor []byte
	for {
		var page []*schema.Command
		page, cursor, err = names.PlanLifecycle(x.store, cursor)
		require.NoError(x.t, err)
		if commands = append(commands, page...); cursor == nil {
			return commands
		}
	}
}

func (x *index) runMaintenance() {
	x.t.Helper()
	for range 100 {
		commands := x.planMaintenance()
		if len(commands) == 0 {
			return
		}
		for _, command := range commands {
			x.applyCommand(command)
		}
	}
	x.t.Fatalf("maintenance does not end: %v", x.planMaintenance())
}

// deleteDueGarbage returns the ids of the deleted files.
func (x *index) deleteDueGarbage() (fileIDs [][]byte) {
	var entries []*schema.Garbage
	var after *schema.Garbage
	for {
		page, err := names.ListDueGarbage(x.store, after, 7)
		require.NoError(x.t, err)
		if len(page) == 0 {
			break
		}
		entries, after = append(entries, page...), page[len(page)-1]
	}
	for chunk := range slices.Chunk(entries, schema.MaxItemCount) {
		x.applyKind(&schema.RemoveGarbage{Entries: chunk})
	}
	for _, entry := range entries {
		fileIDs = append(fileIDs, entry.FileId)
	}
	return fileIDs
}

// collectAfter runs the maintenance before and after duration, and returns the deleted files.
func (x *index) collectAfter(duration time.Duration) [][]byte {
	x.runMaintenance()
	x.advanceTime(duration)
	x.runMaintenance()
	x.runAudit()
	return x.deleteDueGarbage()
}

// gateway is the holder of a lease.
type gateway struct {
	*index
	leaseID, nonce, batchCount uint64
	bucketID                   uint64
}

// newGateway returns a gateway of a new index with the bucket "photos".
func newGateway(t testing.TB) *gateway {
	x := newEmptyIndex(t)
	x.advanceTime(0)
	g := (&gateway{index: x}).openPeer()
	g.bucketID = g.requireOK(&schema.CreateBucket{Name: "photos"}).Id
	return g
}

// openPeer returns another gateway of the same index and bucket.
func (g *gateway) openPeer() *gateway {
	nonce := uint64(len(g.journal))
	return &gateway{index: g.index, bucketID: g.bucketID, nonce: nonce, leaseID: g.applyKind(&schema.OpenLease{Nonce: nonce}).LeaseId}
}

// newBatch returns the next batch, whose low-water mark keeps the results of the 10 before it.
func (g *gateway) newBatch(kinds ...proto.Message) *schema.Batch {
	g.batchCount++
	batch := &schema.Batch{LeaseId: g.leaseID, Nonce: g.nonce, Number: g.batchCount + 10, LowWaterMark: g.batchCount}
	for _, kind := range kinds {
		batch.Operations = append(batch.Operations, newOperation(kind))
	}
	return batch
}

func (g *gateway) requireStatus(expected schema.Status, kind proto.Message) *schema.OperationResult {
	g.t.Helper()
	result := g.applyKind(g.newBatch(kind))
	require.Equal(g.t, "OK", result.Status.String())
	require.Equal(g.t, expected.String(), result.Operations[0].Status.String())
	return result.Operations[0]
}

func (g *gateway) requireOK(kind proto.Message) *schema.OperationResult {
	g.t.Helper()
	return g.requireStatus(schema.Status_OK, kind)
}

// requireAllOK applies any number of operations, in several batches.
func (g *gateway) requireAllOK(kinds []proto.Message) {
	g.t.Helper()
	for chunk := range slices.Chunk(kinds, 400) {
		result := g.applyKind(g.newBatch(chunk...))
		require.Len(g.t, result.Operations, len(chunk))
		for _, operationResult := range result.Operations {
			require.Equal(g.t, schema.Status_OK, operationResult.Status)
		}
	}
}

// claimContent returns a claimed file of schema.MinPartSize bytes, with the MD5 of text.
func (g *gateway) claimContent(text string) *schema.Content {
	content := &schema.Content{FileId: g.assignFile(), Size: schema.MinPartSize, Md5: computeMD5(text)}
	g.requireOK(&schema.ClaimFiles{FileIds: listFileIDs(content)})
	return content
}

func (g *gateway) newPut(name string, content *schema.Content) *schema.PutObject {
	return &schema.PutObject{BucketId: g.bucketID, Name: name, Content: content}
}

func (g *gateway) putEmptyObjects(objectNames ...string) {
	var puts []proto.Message
	for _, name := range objectNames {
		puts = append(puts, g.newPut(name, &schema.Content{Md5: computeMD5("")}))
	}
	g.requireAllOK(puts)
}

func (g *gateway) getObject(name string) *schema.Object {
	return g.runQuery(&schema.GetObject{BucketId: g.bucketID, Name: name}).Object
}

// createMultipart returns an upload whose parts 1, 2, ... are contents.
func (g *gateway) createMultipart(name string, contents ...*schema.Content) *schema.UploadRef {
	target := &schema.MultipartTarget{BucketId: g.bucketID, Name: name}
	id := g.requireOK(&schema.CreateUpload{Nonce: computeMD5(name), Multipart: target}).UploadId
	ref := &schema.UploadRef{Id: id, BucketId: g.bucketID, Name: name}
	var puts []proto.Message
	for index, content := range contents {
		puts = append(puts, &schema.PutPart{Upload: ref, Number: uint32(index + 1), Content: content})
	}
	g.requireAllOK(puts)
	return ref
}

func newCompletion(ref *schema.UploadRef, contents ...*schema.Content) *schema.CompleteUpload {
	completion := &schema.CompleteUpload{Upload: ref}
	for index, content := range contents {
		completion.Parts = append(completion.Parts, &schema.ListedPart{Number: uint32(index + 1), Md5: content.Md5})
	}
	return completion
}

func (g *gateway) setLifecycle(rules ...*schema.LifecycleRule) {
	g.requireOK(&schema.ConfigureBucket{BucketId: g.bucketID, ReplacesLifecycleRules: true, Config: &schema.BucketConfig{LifecycleRules: rules}})
}

func listFileIDs(contents ...*schema.Content) (fileIDs [][]byte) {
	for _, content := range contents {
		fileIDs = append(fileIDs, content.FileId)
	}
	return fileIDs
}
