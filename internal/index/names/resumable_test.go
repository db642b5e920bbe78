package names_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestFinishedUploadIsListedUntilItsLastRepetitionExpires(t *testing.T) {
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
	require.Equal(t, [][]byte{finishes[1].FileId}, listFiles())
	g.collectAfter(10 * time.Minute)
	require.Empty(t, listFiles())
}
