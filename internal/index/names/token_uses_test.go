package names_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func TestTokenCreatesOnlyItsCountOfUploads(t *testing.T) {
	g := newGateway(t)
	newCreation := func(tokenID uint64) *schema.CreateUpload {
		return &schema.CreateUpload{Nonce: computeMD5(""), Resumable: &schema.ResumableTarget{}, TokenUse: &schema.TokenUse{TokenId: tokenID, MaxCount: 2}}
	}
	initialRowCount := g.runAudit().RowCount
	for range 2 {
		g.requireOK(&schema.AbortUpload{Upload: &schema.UploadRef{Id: g.requireOK(newCreation(1)).UploadId}})
	}
	counter := &schema.UploadRef{Id: slices.Concat(bytes.Repeat([]byte{0xff}, 8), binary.BigEndian.AppendUint64(nil, 1), make([]byte, 8))}
	g.requireStatus(schema.Status_NO_SUCH_UPLOAD, &schema.AbortUpload{Upload: counter})
	g.requireStatus(schema.Status_NO_SUCH_UPLOAD, &schema.FinishUpload{UploadId: counter.Id, FileId: g.claimContent("1").FileId})
	require.Equal(t, schema.Status_NO_SUCH_UPLOAD, g.runQuery(&schema.ListParts{Upload: counter}).Status)
	g.advanceTime(59 * time.Minute)
	g.requireStatus(schema.Status_LIMIT_EXCEEDED, newCreation(1))
	g.requireOK(newCreation(2))
	g.collectAfter(2 * day)
	g.collectAfter(day)
	require.LessOrEqual(t, g.runAudit().RowCount, initialRowCount+2, "only a claim and a batch result may remain")
}

func TestFirstResumableUploadStartsTheHistory(t *testing.T) {
	x := newEmptyIndex(t)
	x.advanceTime(0)
	g := (&gateway{index: x}).openPeer()
	require.Zero(t, g.readState().HistoryId)
	g.requireOK(&schema.CreateUpload{Nonce: computeMD5(""), Resumable: &schema.ResumableTarget{}})
	historyID := g.readState().HistoryId
	require.NotZero(t, historyID)
	g.advanceTime(time.Minute)
	g.requireOK(&schema.CreateBucket{Name: "photos"})
	require.Equal(t, historyID, g.readState().HistoryId)
}
