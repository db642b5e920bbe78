package names_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestFinishedUploadIsListedAfterItsExpiryOrTermination(t *testing.T) {
	g := newGateway(t)
	listFiles := func() (fileIDs [][]byte) {
		for page := (&schema.QueryResult{IsTruncated: true}); page.IsTruncated; {
			page = g.runQuery(&schema.ListFinishedUploads{Marker: page.NextMarker, Limit: 1})
			for _, upload := range page.Uploads {
				fileIDs = append(fileIDs, upload.FinishedFileId)
			}
		}
		return fileIDs
	}
	var finishes []*schema.FinishUpload
	for range 2 {
		creation := &schema.CreateUpload{Nonce: computeMD5(""), Resumable: &schema.ResumableTarget{}}
		g.requireOK(creation) // This one stays open.
		finish := &schema.FinishUpload{UploadId: g.requireOK(creation).UploadId, FileId: g.claimContent("1").FileId}
		g.requireOK(finish)
		finishes = append(finishes, finish)
	}
	require.Equal(t, [][]byte{finishes[0].FileId, finishes[1].FileId}, listFiles())

	g.advanceTime(10 * time.Minute)
	g.requireStatus(schema.Status_ALREADY_FINISHED, finishes[0]) // Cluster version 4 does not renew it.
	g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)})
	g.requireStatus(schema.Status_ALREADY_FINISHED, finishes[1])
	g.collectAfter(day - 5*time.Minute)
	g = g.openPeer()
	g.requireStatus(schema.Status_NO_SUCH_UPLOAD, finishes[0])
	g.requireOK(&schema.AbortUpload{Upload: &schema.UploadRef{Id: finishes[1].UploadId}})
	g.requireStatus(schema.Status_NO_SUCH_UPLOAD, finishes[1])
	g.collectAfter(day - 10*time.Minute)
	require.Equal(t, [][]byte{finishes[0].FileId, finishes[1].FileId}, listFiles())
	g.collectAfter(10 * time.Minute)
	require.Equal(t, [][]byte{finishes[1].FileId}, listFiles())
	g.collectAfter(10 * time.Minute)
	require.Empty(t, listFiles())
}

func TestRetentionStartsAtTheVersionRaiseALongerExpiryAndARestore(t *testing.T) {
	g := newGateway(t)
	getStartTimeMs := func() int64 { return g.runQuery(&schema.ListFinishedUploads{Limit: 1}).State.RetentionStartTimeMs }
	g.requireOK(&schema.CreateUpload{Nonce: computeMD5(""), Resumable: &schema.ResumableTarget{}})
	for index, applyChange := range []func(){
		func() { g.applyKind(&schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)}) },
		func() { g.requireOK(&schema.Settings{ResumableExpiryMs: (2 * day).Milliseconds()}) },
		func() { g.applyKind(&schema.RecordRestore{}); g.advanceTime(time.Second) },
	} {
		previousTimeMs := getStartTimeMs()
		g.advanceTime(time.Second)
		require.Equal(t, previousTimeMs, getStartTimeMs())
		applyChange()
		require.Greater(t, getStartTimeMs(), previousTimeMs, "change %d", index)
	}
}
