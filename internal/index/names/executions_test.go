package names_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/names"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestHedgedPutIsAppliedOnce(t *testing.T) {
	g := newGateway(t)
	batch := g.newBatch(g.newPut("a", g.claimContent("1")))
	first := g.applyKind(batch)
	g.advanceTime(time.Second)
	requireEqualMessage(t, first, g.applyKind(batch))
	require.Equal(t, 1, g.runAudit().RequiredFiles[volumeID].Count())

	g.requireOK(&schema.DeleteObject{BucketId: g.bucketID, Name: "a"})
	requireEqualMessage(t, first, g.applyKind(batch))
	g.batchCount = batch.Number
	g.applyKind(g.newBatch())
	require.Equal(t, schema.Status_STALE_BATCH, g.applyKind(batch).Status)
	require.Len(t, g.collectAfter(day), 1)
	require.Equal(t, schema.Status_LEASE_EXPIRED, g.applyKind(batch).Status)
	require.Nil(t, g.getObject("a"))
}

func TestPausedGatewayCannotNameItsCollectedFile(t *testing.T) {
	g := newGateway(t)
	content := g.claimContent("1")
	require.Empty(t, g.collectAfter(time.Minute))
	require.Equal(t, schema.Status_LEASE_EXPIRED, g.applyKind(g.newBatch(g.newPut("a", content))).Status)
	g.openPeer().requireStatus(schema.Status_NOT_CLAIMED, g.newPut("a", content))
	require.Equal(t, listFileIDs(content), g.collectAfter(time.Hour))
}

func TestRenewalInvalidatesAPlannedLeaseExpiry(t *testing.T) {
	g := newGateway(t)
	content := g.claimContent("1")
	g.advanceTime(time.Hour)
	commands := g.planMaintenance()
	require.Len(t, commands, 1)
	g.applyKind(g.newBatch())
	g.applyCommand(commands[0])
	g.requireOK(g.newPut("a", content))
}

func TestReleaseAfterATimeoutIsSafeInEitherOrder(t *testing.T) {
	g := newGateway(t)
	named, released := g.claimContent("1"), g.claimContent("2")
	g.requireOK(g.newPut("named", named))
	delayedPut := g.newBatch(g.newPut("released", released))
	g.requireOK(&schema.ReleaseFiles{FileIds: listFileIDs(named, released)})
	require.Equal(t, schema.Status_NOT_CLAIMED, g.applyKind(delayedPut).Operations[0].Status)
	require.Equal(t, listFileIDs(released), g.collectAfter(day))
}

func TestOneOfTwoConditionalPutsSucceeds(t *testing.T) {
	winner := newGateway(t)
	loser := winner.openPeer()
	first, second := winner.newPut("a", winner.claimContent("1")), loser.newPut("a", loser.claimContent("2"))
	first.Condition, second.Condition = &schema.Condition{IfNoneMatch: "*"}, &schema.Condition{IfNoneMatch: "*"}
	winner.requireOK(first)
	loser.requireStatus(schema.Status_PRECONDITION_FAILED, second)
	require.Empty(t, winner.collectAfter(time.Minute))
	require.Equal(t, listFileIDs(second.Content), winner.collectAfter(time.Hour))
}

func TestSelfCopyLosesToAnOverwriteWithTheSameETag(t *testing.T) {
	g := newGateway(t)
	replaced, current := g.claimContent("same"), g.claimContent("same")
	selfCopy := &schema.UpdateObject{
		BucketId: g.bucketID, Name: "a", Metadata: &schema.Metadata{ContentType: []byte("image/png")},
		Condition: &schema.Condition{Version: g.requireOK(g.newPut("a", replaced)).Version},
	}
	currentVersion := g.requireOK(g.newPut("a", current)).Version
	g.requireStatus(schema.Status_VERSION_CHANGED, selfCopy)
	selfCopy.Condition.Version = currentVersion
	g.requireOK(selfCopy)
	require.Equal(t, listFileIDs(replaced), g.collectAfter(day))
	require.Equal(t, current.FileId, g.getObject("a").FileId)
}

func TestStaleLifecyclePlanDeletesNothing(t *testing.T) {
	for name, change := range map[string]func(*gateway){
		"overwrite":    func(g *gateway) { g.putEmptyObjects("a") },
		"removed rule": func(g *gateway) { g.setLifecycle() },
	} {
		g := newGateway(t)
		g.putEmptyObjects("a")
		g.setLifecycle(&schema.LifecycleRule{IsEnabled: true, ExpireDateMs: 1})
		commands := g.planMaintenance()
		require.Len(t, commands, 1)
		change(g)
		g.applyCommand(commands[0])
		require.NotNil(t, g.getObject("a"), name)
	}
}

func TestLifecycleExpiresManyLongNamesAtMidnight(t *testing.T) {
	g := newGateway(t)
	var objectNames []string
	for index := range 10_100 {
		objectNames = append(objectNames, fmt.Sprint(index))
		if index < 600 {
			objectNames[index] = fmt.Sprintf("%01024d", index)
		}
	}
	g.putEmptyObjects(objectNames...)
	g.setLifecycle(&schema.LifecycleRule{IsEnabled: true, ExpireDays: 2})
	g.collectAfter(2*day + 12*time.Hour - time.Millisecond)
	require.Len(t, objectNames, int(g.runQuery(&schema.GetBucket{Name: "photos"}).Bucket.ObjectCount))
	g.advanceTime(time.Millisecond)
	_, cursor, err := names.PlanLifecycle(g.store, nil)
	require.NoError(t, err)
	require.NotNil(t, cursor)
	for _, command := range g.planMaintenance() {
		g.applyCommand(command)
	}
	require.Zero(t, g.runQuery(&schema.GetBucket{Name: "photos"}).Bucket.ObjectCount)
}

func TestDownloadOutlivesItsObjectAndBucket(t *testing.T) {
	g := newGateway(t)
	first, second := g.claimContent("1"), g.claimContent("2")
	ref := g.createMultipart("video", first, second)
	g.requireOK(newCompletion(ref, first, second))
	g.requireOK(&schema.DeleteObject{BucketId: g.bucketID, Name: "video"})
	g.requireOK(&schema.DeleteBucket{BucketId: g.bucketID})
	require.Empty(t, g.collectAfter(5*time.Hour))
	query := &schema.LocateParts{Upload: ref, Offset: first.Size, Limit: 1}
	require.Equal(t, second.FileId, g.runQuery(query).Parts[0].Content.FileId)
	require.Empty(t, g.collectAfter(time.Hour))
	require.Empty(t, g.runQuery(query).Parts)
	require.Equal(t, listFileIDs(first, second), g.collectAfter(time.Hour))
}

func TestCompletedUploadKeepsExactlyItsListedParts(t *testing.T) {
	g := newGateway(t)
	g.setLifecycle(&schema.LifecycleRule{IsEnabled: true, AbortUploadDays: 1})
	first, replaced, second := g.claimContent("1"), g.claimContent("replaced"), g.claimContent("2")
	unlisted, late := g.claimContent("unlisted"), g.claimContent("late")
	ref := g.createMultipart("video", first, replaced, unlisted)
	g.requireOK(&schema.PutPart{Upload: ref, Number: 2, Content: second})
	require.EqualValues(t, 2, g.requireStatus(schema.Status_INVALID_PART, newCompletion(ref, first, replaced)).PartNumber)
	// The expected ETag is from Python's hashlib.
	require.Equal(t, "62be021ce84139205cdaf464abcd82ff-2", g.requireOK(newCompletion(ref, first, second)).Object.FormatETag())

	g.requireStatus(schema.Status_NO_SUCH_UPLOAD, &schema.PutPart{Upload: ref, Number: 1, Content: late})
	g.requireStatus(schema.Status_NO_SUCH_UPLOAD, &schema.AbortUpload{Upload: ref})
	g.advanceTime(3 * day)
	g.applyKind(&schema.ApplyLifecycle{BucketId: g.bucketID, UploadIds: [][]byte{ref.Id}})
	g.applyKind(&schema.CollectUploads{UploadIds: [][]byte{ref.Id}})
	require.ElementsMatch(t, listFileIDs(replaced, unlisted, late), g.collectAfter(day))
	require.Len(t, g.runQuery(&schema.ListParts{Upload: ref, Limit: 10}).Parts, 2)
}

func TestRepeatedCompletionDoesNotUndoADelete(t *testing.T) {
	g := newGateway(t)
	content := g.claimContent("1")
	completion := newCompletion(g.createMultipart("video", content), content)
	first := g.requireOK(completion)
	g.requireOK(&schema.DeleteObject{BucketId: g.bucketID, Name: "video"})
	requireEqualMessage(t, first, g.openPeer().requireOK(completion))
	require.Nil(t, g.getObject("video"))
}

func TestAbortedUploadCannotBeCompleted(t *testing.T) {
	g := newGateway(t)
	content := g.claimContent("1")
	ref := g.createMultipart("video", content)
	g.requireOK(&schema.AbortUpload{Upload: ref})
	g.requireStatus(schema.Status_NO_SUCH_UPLOAD, newCompletion(ref, content))
	require.Equal(t, listFileIDs(content), g.collectAfter(time.Hour))
}

func TestLargestUploadIsCompletedAndCollectedInBoundedSteps(t *testing.T) {
	g := newGateway(t)
	var contents []*schema.Content
	var claims []proto.Message
	for range schema.MaxPartNumber {
		content := &schema.Content{FileId: g.assignFile(), Size: 5 << 30, Md5: computeMD5("")}
		contents, claims = append(contents, content), append(claims, &schema.ClaimFiles{FileIds: listFileIDs(content)})
	}
	g.requireAllOK(claims)
	ref := g.createMultipart(strings.Repeat("n", schema.MaxNameSize), contents...)
	require.Equal(t, uint64(schema.MaxPartNumber*5<<30), g.requireOK(newCompletion(ref, contents...)).Object.Size)
	require.EqualValues(t, 7001, g.runQuery(&schema.LocateParts{Upload: ref, Offset: 7000 * 5 << 30, Limit: 1}).Parts[0].Number)
	g.putEmptyObjects(ref.Name)
	g.advanceTime(day)
	g.applyKind(&schema.CollectUploads{UploadIds: [][]byte{ref.Id, ref.Id}})
	require.Equal(t, schema.MaxPartNumber-schema.MaxItemCount, g.runAudit().RequiredFiles[volumeID].Count())
	require.Len(t, g.collectAfter(time.Hour), schema.MaxPartNumber)
}

func TestRecreatedBucketGetsNothingFromItsPredecessor(t *testing.T) {
	g := newGateway(t)
	content, part := g.claimContent("1"), g.claimContent("2")
	ref := g.createMultipart("video", part)
	deletion := &schema.DeleteBucket{BucketId: g.bucketID}
	result := g.applyKind(g.newBatch(g.newPut("a", &schema.Content{Md5: computeMD5("")}), deletion,
		&schema.DeleteObject{BucketId: g.bucketID, Name: "a"}, deletion, &schema.CreateBucket{Name: "photos"},
		g.newPut("a", content), newCompletion(ref, part)))
	var statuses []schema.Status
	for _, operationResult := range result.Operations {
		statuses = append(statuses, operationResult.Status)
	}
	require.Equal(t, "[OK BUCKET_NOT_EMPTY OK OK OK NO_SUCH_BUCKET NO_SUCH_BUCKET]", fmt.Sprint(statuses))

	// A gateway whose cached bucket id was stale still has its claim, so it needs no second upload.
	g.bucketID = result.Operations[4].Id
	g.requireOK(g.newPut("a", content))
	require.Empty(t, g.runQuery(&schema.ListUploads{Range: &schema.NameRange{BucketId: g.bucketID, Limit: 10}}).Uploads)
	require.Equal(t, listFileIDs(part), g.collectAfter(time.Hour))
}

func TestResumableUploadHasOneWinnerAtEachStep(t *testing.T) {
	g := newGateway(t)
	id := g.requireOK(&schema.CreateUpload{Nonce: computeMD5(""), Resumable: &schema.ResumableTarget{Length: 2 * schema.MinPartSize}}).UploadId
	first, repeated, second := g.claimContent("1"), g.claimContent("1"), g.claimContent("2")
	winningCopy, losingCopy := g.claimContent("12"), g.claimContent("12")
	g.requireOK(&schema.AppendPart{UploadId: id, Content: first})
	require.Equal(t, first.Size, g.requireStatus(schema.Status_OFFSET_MISMATCH, &schema.AppendPart{UploadId: id, Content: repeated}).Offset)
	g.requireStatus(schema.Status_OFFSET_MISMATCH, &schema.FinishUpload{UploadId: id, FileId: winningCopy.FileId})
	g.advanceTime(23 * time.Hour)
	g.requireOK(&schema.AppendPart{UploadId: id, Offset: first.Size, Content: second})
	g.advanceTime(23 * time.Hour)

	query := &schema.ListParts{Upload: &schema.UploadRef{Id: id}}
	require.Equal(t, schema.Upload_OPEN, g.runQuery(query).Upload.Phase)
	g.requireOK(&schema.FinishUpload{UploadId: id, FileId: winningCopy.FileId})
	result := g.requireStatus(schema.Status_ALREADY_FINISHED, &schema.FinishUpload{UploadId: id, FileId: losingCopy.FileId})
	require.Equal(t, winningCopy.FileId, result.FinishedFileId)
	g.requireOK(&schema.ReleaseFiles{FileIds: listFileIDs(repeated, winningCopy, losingCopy)})
	require.ElementsMatch(t, listFileIDs(first, repeated, second, losingCopy), g.collectAfter(time.Hour))
	require.Equal(t, winningCopy.FileId, g.runQuery(query).Upload.FinishedFileId)
	require.Empty(t, g.collectAfter(day))
	require.Equal(t, schema.Status_NO_SUCH_UPLOAD, g.runQuery(query).Status)
	require.Empty(t, g.runAudit().OwnedFiles)
}

func TestHoldProtectsOnlyLaterGarbageUntilItLapses(t *testing.T) {
	g := newGateway(t)
	earlier, later := g.claimContent("1"), g.claimContent("2")
	g.requireOK(g.newPut("a", earlier))
	g.requireOK(g.newPut("a", later))
	g.advanceTime(time.Hour)
	holdID := g.requireOK(&schema.AcquireHold{DurationMs: day.Milliseconds()}).Id
	g.requireOK(&schema.DeleteObject{BucketId: g.bucketID, Name: "a"})
	heldEntry := &schema.Garbage{DueTimeMs: g.now.UnixMilli() + g.readState().Settings.GarbageDelayMs, FileId: later.FileId}
	require.Equal(t, listFileIDs(earlier), g.collectAfter(day-time.Millisecond))
	g.applyKind(&schema.RemoveGarbage{Entries: []*schema.Garbage{heldEntry}})
	require.Equal(t, listFileIDs(later), g.collectAfter(time.Millisecond))
	g = g.openPeer()
	g.requireStatus(schema.Status_NO_SUCH_HOLD, &schema.RenewHold{Id: holdID, DurationMs: 1})
	g.requireStatus(schema.Status_NO_SUCH_HOLD, &schema.ReleaseHold{Id: holdID})
	for range schema.MaxHoldCount {
		g.requireOK(&schema.AcquireHold{DurationMs: 1})
	}
	g.requireStatus(schema.Status_LIMIT_EXCEEDED, &schema.AcquireHold{DurationMs: 1})
}

func TestRestoreAbandonsClaimsAndOpenUploadsWithoutDeletingFiles(t *testing.T) {
	g := newGateway(t)
	var contents []*schema.Content
	for range schema.MaxItemCount + 3 {
		contents = append(contents, g.claimContent(""))
	}
	claimed, linked := contents[0], contents[1]
	g.requireOK(newCompletion(g.createMultipart("linked", linked), linked))
	g.createMultipart("open", contents[2:]...)
	g.applyKind(&schema.RecordRestore{})
	require.Equal(t, schema.Status_LEASE_EXPIRED, g.applyKind(g.newBatch(g.newPut("a", claimed))).Status)
	require.Empty(t, g.runQuery(&schema.ListUploads{Range: &schema.NameRange{BucketId: g.bucketID, Limit: 10}}).Uploads)
	require.Empty(t, g.collectAfter(day))
	g.openPeer().putEmptyObjects("linked")
	require.Empty(t, g.collectAfter(day))
	require.Equal(t, listFileIDs(linked), g.collectAfter(day))
	require.Empty(t, g.runAudit().OwnedFiles)
}

func TestRecreatedAccessKeyInvalidatesCachedCredentials(t *testing.T) {
	g := newGateway(t)
	query := newQuery(&schema.GetBucket{Name: "photos"})
	query.Credential = &schema.Credential{AccessKeyId: "key", Version: g.requireOK(&schema.AccessKey{Id: "key", Secret: "old"}).Version}
	requireQueryStatus := func(expected schema.Status) {
		result, err := names.RunQuery(g.store, query)
		require.NoError(t, err)
		require.Equal(t, expected, result.Status)
	}
	requireQueryStatus(schema.Status_OK)
	g.requireOK(&schema.DeleteAccessKey{Id: "key"})
	requireQueryStatus(schema.Status_NO_SUCH_ACCESS_KEY)
	g.requireOK(&schema.AccessKey{Id: "key", Secret: "new"})
	requireQueryStatus(schema.Status_NO_SUCH_ACCESS_KEY)
}

func TestLogTimeFollowsAMajorityAndNeverDecreases(t *testing.T) {
	x := newEmptyIndex(t)
	reportClock := func(nodeIndex int, offset time.Duration) int64 {
		return x.applyCommand(names.NewNodeReport(nodeIndex, nodeCount, startTime.Add(offset))).TimeMs
	}
	reportClock(0, 400*day)
	require.Zero(t, reportClock(1, 400*day))
	require.Equal(t, schema.Status_NOT_READY, x.applyKind(&schema.OpenLease{}).Status)
	require.Equal(t, schema.Status_NODE_COUNT_MISMATCH, x.applyCommand(names.NewNodeReport(0, 1, startTime)).Status)
	require.Equal(t, startTime.UnixMilli(), reportClock(2, 0))
	x.advanceTime(0)
	for nodeIndex := range nodeCount {
		require.Equal(t, startTime.UnixMilli(), reportClock(nodeIndex, 400*day))
		require.Equal(t, startTime.UnixMilli(), reportClock(nodeIndex, -day))
	}
}

func TestCommandsAreGatedByClusterVersion(t *testing.T) {
	const nextVersion = uint32(version.MaxCluster) + 1
	g := newGateway(t)
	unknownKind := []byte{0x9a, 0x06, 0} // Field 99, an empty message.
	_, err := names.DecodeCommand(append([]byte{8, byte(version.MaxCluster)}, unknownKind...))
	require.ErrorContains(t, err, "unknown to this release")
	laterCommand, err := names.DecodeCommand(append([]byte{8, byte(nextVersion)}, unknownKind...))
	require.NoError(t, err)
	require.Equal(t, schema.Status_VERSION_NOT_ACTIVE, g.applyCommand(laterCommand).Status)

	for nodeIndex := range nodeCount {
		require.Equal(t, schema.Status_VERSION_NOT_ACTIVE, g.applyKind(&schema.RaiseVersion{ClusterVersion: nextVersion}).Status)
		report := names.NewNodeReport(nodeIndex, nodeCount, g.now)
		report.GetReportNode().Report.MaxClusterVersion = nextVersion
		g.applyCommand(report)
	}
	require.Equal(t, schema.Status_OK, g.applyKind(&schema.RaiseVersion{ClusterVersion: 1}).Status)
	require.Equal(t, schema.BaseVersion, g.readState().ClusterVersion)
	require.Equal(t, schema.Status_OK, g.applyKind(&schema.RaiseVersion{ClusterVersion: nextVersion}).Status)
	_, err = names.Apply(g.store, uint64(len(g.journal)+1), laterCommand)
	require.ErrorContains(t, err, "upgrade this node")
	_, err = names.RunQuery(g.store, newQuery(&schema.GetState{}))
	require.ErrorContains(t, err, "upgrade this node")
}

func TestDigestRevealsAnyEarlierDivergence(t *testing.T) {
	computeDigest := func(name string) uint64 {
		g := newGateway(t)
		g.putEmptyObjects(name)
		g.requireOK(&schema.DeleteObject{BucketId: g.bucketID, Name: name})
		return g.readState().Digest
	}
	expected := computeDigest("a")
	require.Equal(t, expected, computeDigest("a"))
	require.NotEqual(t, expected, computeDigest("b"))
}

func TestApplyRefusesAGapOrARepetition(t *testing.T) {
	g := newGateway(t)
	for _, sequence := range []int{len(g.journal), len(g.journal) + 2} {
		_, err := names.Apply(g.store, uint64(sequence), newCommand(&schema.OpenLease{}))
		require.ErrorContains(t, err, fmt.Sprintf("sequence %d, expected %d", sequence, len(g.journal)+1))
	}
}
