package names_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/index/memstore"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

var (
	firstSeed    = flag.Uint64("first-seed", 1, "seed of the first random history")
	historyCount = flag.Uint64("histories", defaultHistoryCount, "number of random histories")
)

const defaultHistoryCount = 30

// expectedOutcomes lists, by kind, the statuses that the default histories must reach.
var expectedOutcomes = map[string]string{
	"Command_Batch":             "OK LEASE_EXPIRED STALE_BATCH",
	"Command_ApplyLifecycle":    "OK",
	"Command_CollectLease":      "OK",
	"Command_CollectUploads":    "OK",
	"Command_RecordRestore":     "OK",
	"Operation_PutObject":       "OK NOT_CLAIMED NO_SUCH_BUCKET NO_SUCH_OBJECT NO_SUCH_ACCESS_KEY PRECONDITION_FAILED VERSION_CHANGED",
	"Operation_UpdateObject":    "OK NO_SUCH_OBJECT VERSION_CHANGED",
	"Operation_DeleteObject":    "OK NO_SUCH_OBJECT PRECONDITION_FAILED",
	"Operation_PutPart":         "OK NOT_CLAIMED NO_SUCH_UPLOAD NO_SUCH_BUCKET",
	"Operation_CompleteUpload":  "OK NO_SUCH_UPLOAD INVALID_PART PART_TOO_SMALL PRECONDITION_FAILED VERSION_CHANGED",
	"Operation_AbortUpload":     "OK NO_SUCH_UPLOAD",
	"Operation_AppendPart":      "OK NOT_CLAIMED NO_SUCH_UPLOAD OFFSET_MISMATCH LENGTH_EXCEEDED ALREADY_FINISHED",
	"Operation_FinishUpload":    "OK NOT_CLAIMED NO_SUCH_UPLOAD OFFSET_MISMATCH ALREADY_FINISHED",
	"Operation_CreateBucket":    "OK ALREADY_EXISTS",
	"Operation_DeleteBucket":    "OK BUCKET_NOT_EMPTY NO_SUCH_BUCKET",
	"Operation_CreateAccessKey": "OK ALREADY_EXISTS",
	"Operation_RenewHold":       "OK NO_SUCH_HOLD",
	"Operation_ReleaseHold":     "OK NO_SUCH_HOLD",
}

// TestRandomHistoriesMatchTheModel delays, reorders and repeats batches and plans, under wrong clocks.
func TestRandomHistoriesMatchTheModel(t *testing.T) {
	outcomes := map[string]bool{}
	var runCount int
	for seed := *firstSeed; seed < *firstSeed+*historyCount && !t.Failed(); seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			h := newHistory(t, seed)
			h.runSteps(600)
			h.checkQuiescentState()
			h.checkReplay()
			maps.Copy(outcomes, h.outcomes)
			runCount++
		})
	}
	if runCount >= defaultHistoryCount {
		for kind, statuses := range expectedOutcomes {
			for status := range strings.FieldsSeq(statuses) {
				require.True(t, outcomes["*schema."+kind+" "+status], "no %s ended with %s", kind, status)
			}
		}
	}
}

// history applies each command to both the index and the model.
type history struct {
	generator
	t        testing.TB
	index    *index
	gateways [3]*gateway
	// delayedCommands may be applied at any later step, any number of times.
	delayedCommands []*schema.Command
	outcomes        map[string]bool
	// leakableFiles were freed but not yet deleted at a restore, which may have abandoned them.
	leakableFiles map[string]int64
}

func newHistory(t testing.TB, seed uint64) *history {
	x := newEmptyIndex(t)
	unknownUploadID := make([]byte, schema.UploadIDSize)
	h := &history{t: t, index: x, outcomes: map[string]bool{}, leakableFiles: map[string]int64{}, generator: generator{
		random: rand.New(rand.NewPCG(seed, 0)), model: newModel(x.readState().Settings), assignFile: x.assignFile,
		bucketIDs: []uint64{1}, holdIDs: []uint64{1}, fileIDs: [][]byte{x.assignFile()}, resumableIDs: [][]byte{unknownUploadID},
		multipartRefs: []*schema.UploadRef{{Id: unknownUploadID, BucketId: 1, Name: "a"}}, credentials: []*schema.Credential{{AccessKeyId: "b"}},
	}}
	h.advanceTime(0)
	for index := range h.gateways {
		h.openLease(index)
	}
	settings := &schema.Settings{LeaseDurationMs: 15_000, GarbageDelayMs: 2000, PartRetentionMs: 20_000, ResumableExpiryMs: 25_000, LifecycleDayMs: 10_000}
	h.applyCommand(newCommand(h.gateways[0].newBatch(settings, &schema.CreateBucket{Name: "b"})))
	return h
}

func (h *history) applyCommand(command *schema.Command) *schema.Result {
	result := h.index.applyCommand(command)
	requireEqualMessage(h.t, h.model.applyCommand(command), result, command)
	h.outcomes[fmt.Sprintf("%T %v", command.Kind, result.Status)] = true
	for index, operationResult := range result.Operations {
		operation := command.GetBatch().Operations[index]
		h.outcomes[fmt.Sprintf("%T %v", operation.Kind, operationResult.Status)] = true
		h.recordIDs(operation, operationResult)
	}
	return result
}

func (h *history) sendCommand(command *schema.Command) {
	h.delayedCommands = append(h.delayedCommands, command)
	if h.drawChance(80) {
		h.applyCommand(command)
	}
}

func (h *history) openLease(gatewayIndex int) {
	nonce := h.random.Uint64()
	h.gateways[gatewayIndex] = &gateway{nonce: nonce, leaseID: h.applyCommand(newCommand(&schema.OpenLease{Nonce: nonce})).LeaseId}
}

func (h *history) advanceTime(duration time.Duration) {
	h.index.now = h.index.now.Add(duration)
	for nodeIndex := range nodeCount {
		clock := h.index.now
		if nodeIndex < 2 {
			clock = clock.Add(pickOne(h.random, 0, 0, time.Second, -400*day, 400*day))
		}
		h.applyCommand(names.NewNodeReport(nodeIndex, nodeCount, clock))
	}
	require.Equal(h.t, h.index.now.UnixMilli(), h.model.timeMs)
}

func (h *history) runSteps(stepCount int) {
	for range stepCount {
		gatewayIndex := h.random.IntN(len(h.gateways))
		switch g, draw := h.gateways[gatewayIndex], h.random.IntN(1000); {
		case h.model.leases[g.leaseID] == nil && h.drawChance(50):
			h.openLease(gatewayIndex)
		case draw < 1:
			h.recordRestore()
		case draw < 10:
			h.sendCommand(newCommand(&schema.CloseLease{LeaseId: g.leaseID, Nonce: pickOne(h.random, g.nonce, 0)}))
		case draw < 80:
			h.advanceTime(time.Duration(pickOne(h.random, 1, 1, 2, 5, 15)) * time.Second)
		case draw < 150:
			h.sendMaintenance()
		case draw < 220:
			h.deleteDueGarbage()
		case draw < 260:
			h.checkState()
		case draw < 400 && len(h.delayedCommands) > 0:
			h.applyCommand(pickOne(h.random, pickRecent(h.random, h.delayedCommands), pickOne(h.random, h.delayedCommands...)))
		default:
			h.sendBatch(g)
		}
	}
}

func (h *history) sendBatch(g *gateway) {
	batch := g.newBatch()
	for range h.random.IntN(8) {
		batch.Operations = append(batch.Operations, h.drawOperation())
	}
	batch.Operations = slices.Insert(batch.Operations, 0, newOperation(&schema.ClaimFiles{FileIds: h.newFileIDs}))
	h.newFileIDs = nil
	if h.drawChance(1) {
		batch.Nonce++
	}
	h.sendCommand(newCommand(batch))
}

// sendMaintenance sends the planners' commands, and one for arbitrary rows, which Apply must check itself.
func (h *history) sendMaintenance() {
	bucketID, name, object := h.drawName()
	uploadIDs := [][]byte{pickRecent(h.random, h.multipartRefs).Id, pickRecent(h.random, h.resumableIDs)}
	arbitraryKind := pickOne[proto.Message](h.random, &schema.CollectUploads{UploadIds: uploadIDs},
		&schema.CollectLease{LeaseId: pickOne(h.random, h.gateways[:]...).leaseID, FileIds: [][]byte{pickRecent(h.random, h.fileIDs)}},
		&schema.ApplyLifecycle{BucketId: bucketID, UploadIds: uploadIDs, Objects: []*schema.ObjectVersion{{Name: name, Version: max(1, object.GetVersion())}}})
	for _, command := range slices.Insert(h.index.planMaintenance(), 0, newCommand(arbitraryKind)) {
		h.sendCommand(command)
	}
}

func (h *history) recordRestore() {
	maps.Copy(h.leakableFiles, h.model.freedFiles)
	h.applyCommand(newCommand(&schema.RecordRestore{}))
	h.checkUploads()
	h.runMaintenance() // Abandoned uploads contribute common prefixes until they are collected.
}

func (h *history) runMaintenance() {
	for range 3 {
		for _, command := range h.index.planMaintenance() {
			h.applyCommand(command)
		}
	}
	require.Empty(h.t, h.index.planMaintenance())
}

func (h *history) deleteDueGarbage() {
	for _, fileID := range h.index.deleteDueGarbage() {
		dueTimeMs, isFreed := h.model.freedFiles[string(fileID)]
		require.True(h.t, isFreed, "file %x is deleted twice, or while it is in use", fileID)
		require.LessOrEqual(h.t, dueTimeMs, h.model.timeMs, "file %x is deleted early", fileID)
		for id, hold := range h.model.holds {
			require.False(h.t, hold.files[string(fileID)], "file %x is deleted during hold %d", fileID, id)
		}
		delete(h.model.freedFiles, string(fileID))
	}
}

func (h *history) checkState() names.AuditReport {
	report := h.index.runAudit()
	for _, fileID := range h.model.listRequiredFiles() {
		id, err := schema.DecodeFileID(fileID)
		require.NoError(h.t, err)
		require.True(h.t, report.RequiredFiles[id.Volume].Contains(id.Key()), "file %v has no owner", id)
	}
	require.Len(h.t, h.index.runQuery(&schema.ListBuckets{Limit: 1000}).Buckets, len(h.model.buckets))
	for _, id := range slices.Sorted(maps.Keys(h.model.buckets)) {
		h.checkBucket(h.model.buckets[id])
	}
	accessKeys := map[string]uint64{}
	for _, accessKey := range h.index.runQuery(&schema.ListAccessKeys{Limit: 1000}).AccessKeys {
		accessKeys[accessKey.Id] = accessKey.Version
	}
	require.Equal(h.t, h.model.accessKeys, accessKeys)
	h.checkUploads()
	return report
}

func (h *history) checkBucket(bucket *modelBucket) {
	expected := proto.CloneOf(bucket.row)
	var objects, uploads []listEntry
	for name, object := range bucket.objects {
		requireEqualMessage(h.t, object, h.index.runQuery(&schema.GetObject{BucketId: expected.Id, Name: name}).Object)
		expected.ObjectCount++
		expected.ByteCount += object.Size
		objects = append(objects, listEntry{name: name})
	}
	result := h.index.runQuery(&schema.GetBucket{Name: expected.Name})
	requireEqualMessage(h.t, expected, result.Bucket)
	requireEqualMessage(h.t, bucket.config, result.BucketConfig)
	for id, upload := range h.model.uploads {
		if target := upload.creation.Multipart; upload.isOpen() && target.GetBucketId() == expected.Id {
			uploads = append(uploads, listEntry{name: target.Name, uploadID: id})
		}
	}
	checkRandomListing(h.index, h.random, expected.Id, objects, newObjectListing)
	checkRandomListing(h.index, h.random, expected.Id, uploads, newUploadListing)
}

func (h *history) checkUploads() {
	for range 10 {
		ref := pickOne(h.random, pickRecent(h.random, h.multipartRefs), &schema.UploadRef{Id: pickRecent(h.random, h.resumableIDs)})
		marker, limit := pickOne[uint32](h.random, 0, 0, 1, 3), 1+h.random.Uint32N(4)
		offset := pickOne[uint64](h.random, 0, 1, 2, schema.MinPartSize, 2*schema.MinPartSize)
		listed := h.index.runQuery(&schema.ListParts{Upload: ref, PartNumberMarker: marker, Limit: limit})
		located := h.index.runQuery(&schema.LocateParts{Upload: ref, Offset: offset, Limit: limit})
		upload, status := h.model.findUpload(ref)
		require.Equal(h.t, status, listed.Status)
		if upload == nil {
			require.Equal(h.t, status, located.Status)
			continue
		}
		require.Equal(h.t, upload.offset, listed.Upload.Offset)
		require.Equal(h.t, upload.finishedFileID, listed.Upload.FinishedFileId)
		h.checkParts(upload, listed, int(limit), func(part *schema.Part) bool { return part.Number > marker })
		if upload.isOpen() && ref.BucketId != 0 {
			require.Equal(h.t, schema.Status_NO_SUCH_UPLOAD, located.Status)
		} else {
			h.checkParts(upload, located, int(limit), func(part *schema.Part) bool { return offset < part.Offset+part.Content.Size })
		}
	}
}

func (h *history) checkParts(upload *modelUpload, actual *schema.QueryResult, limit int, isSelected func(*schema.Part) bool) {
	var parts []*schema.Part
	for _, number := range slices.Sorted(maps.Keys(upload.parts)) {
		if isSelected(upload.parts[number]) {
			parts = append(parts, upload.parts[number])
		}
	}
	requireEqualMessage(h.t, &schema.QueryResult{Parts: parts[:min(limit, len(parts))], IsTruncated: len(parts) > limit},
		&schema.QueryResult{Status: actual.Status, Parts: actual.Parts, IsTruncated: actual.IsTruncated})
}

// checkQuiescentState checks that all expiry happens, and that no file or row leaks.
func (h *history) checkQuiescentState() {
	for range 3 {
		h.advanceTime(day)
		h.runMaintenance()
		h.deleteDueGarbage()
	}
	for fileID := range h.model.freedFiles {
		require.Contains(h.t, h.leakableFiles, fileID, "file %x has leaked", fileID)
	}
	report := h.checkState()
	require.Len(h.t, h.model.listRequiredFiles(), report.OwnedFiles[volumeID].Count())
	maxRowCount := 1 + 3*len(h.model.buckets) + len(h.model.accessKeys)
	for _, bucket := range h.model.buckets {
		maxRowCount += len(bucket.objects)
		for name := range bucket.objects {
			require.False(h.t, h.model.isObjectExpired(bucket, name), "object %q", name)
		}
	}
	for id, upload := range h.model.uploads {
		require.False(h.t, h.model.isUploadExpired(upload), "upload %x", id)
		if maxRowCount += 1 + len(upload.parts); upload.isOpen() {
			maxRowCount++
		}
	}
	require.LessOrEqual(h.t, int(report.RowCount), maxRowCount)
}

// checkReplay checks that another replica gets the same rows from the journal.
func (h *history) checkReplay() {
	replica := memstore.New()
	for index, data := range h.index.journal {
		command, err := names.DecodeCommand(data)
		require.NoError(h.t, err)
		_, err = names.Apply(replica, uint64(index+1), command)
		require.NoError(h.t, err)
	}
	report, err := names.Audit(replica)
	require.NoError(h.t, err)
	require.Equal(h.t, h.index.runAudit(), report)
}
