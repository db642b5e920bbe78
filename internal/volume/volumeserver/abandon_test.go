package volumeserver

import (
	"hash/crc32"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestOnlyTheAbandonTokenOfAnIDAbandonsIt(t *testing.T) {
	c := startCluster(t)
	content, expiry := []byte("content"), time.Now().Add(time.Hour)
	id, other := c.save(content), c.save(content)
	c.authority.SetKeys([]*auth.Key{auth.GenerateKey()})
	abandonFile := func(fileID, token string) error {
		_, err := protocol.Abandon.Call(t.Context(), c.a.getClient(), &protocol.AbandonRequest{FileId: fileID, Token: token})
		return err
	}
	token := c.authority.IssueAbandonToken(id.Volume, id.BaseKey, 1, expiry)
	for refused, expected := range map[string]rpc.Code{
		"": rpc.Unauthenticated,
		c.authority.IssueAbandonToken(id.Volume, id.BaseKey, 1, time.Now().Add(-time.Hour)): rpc.Unauthenticated,
		c.authority.IssueAbandonToken(id.Volume+1, id.BaseKey, 1, expiry):                   rpc.PermissionDenied,
		c.authority.IssueUploadToken(id.Volume, id.BaseKey, expiry):                         rpc.PermissionDenied,
		c.authority.IssueToken(auth.ScopeAssign, expiry):                                    rpc.PermissionDenied,
	} {
		require.Equal(t, expected, rpc.CodeOf(abandonFile(id.String(), refused)))
	}
	require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(abandonFile(other.String(), token)))
	require.Error(t, abandonFile(id.String()+"_1", token))
	c.a.delete(id, "Authorization", "Bearer "+token).expect(http.StatusForbidden, "scope")
	c.b.get(id).expectContent(content)

	info, err := protocol.StatAbandoned.Call(t.Context(), c.a.getClient(), &protocol.AbandonRequest{FileId: id.String(), Token: token})
	require.NoError(t, err)
	require.EqualValues(t, len(content), info.Size)
	_, err = protocol.StatAbandoned.Call(t.Context(), c.a.getClient(), &protocol.AbandonRequest{FileId: other.String(), Token: token})
	require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(err))

	statStoredCopy := func(id fileid.ID, token string) (*protocol.FileInfo, error) {
		request := &protocol.AbandonRequest{FileId: id.String(), Token: token, DescribesStoredCopy: true}
		return protocol.StatAbandoned.Call(t.Context(), c.a.getClient(), request)
	}
	require.Eventually(t, func() bool {
		stored, _ := statStoredCopy(id, token)
		return stored.GetSize() == info.Size && stored.GetChecksum() == info.Checksum
	}, 20*time.Second, time.Millisecond)
	_, err = statStoredCopy(other, token)
	require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(err))

	require.NoError(t, abandonFile(id.String(), token))
	c.b.get(id).expect(http.StatusNotFound, "")
	c.b.get(other).expectContent(content)
}

func TestDeleteThatNamesItsContentKeepsAnyOther(t *testing.T) {
	c := startCluster(t)
	summarizeContent := func(content string) *protocol.ContentSummary {
		return &protocol.ContentSummary{Size: uint64(len(content)), Checksum: crc32.Checksum([]byte(content), crc32.MakeTable(crc32.Castagnoli))}
	}
	for name, deleteFile := range map[string]func(fileid.ID, *protocol.ContentSummary) error{
		"Remove": func(id fileid.ID, expected *protocol.ContentSummary) error {
			request := protocol.EncodeFileID(id)
			request.ExpectedContent = expected
			_, err := protocol.Remove.Call(t.Context(), c.a.getClient(), request)
			return err
		},
		"Abandon": func(id fileid.ID, expected *protocol.ContentSummary) error {
			token := c.authority.IssueAbandonToken(id.Volume, id.BaseKey, 1, time.Now().Add(time.Hour))
			_, err := protocol.Abandon.Call(t.Context(), c.a.getClient(), &protocol.AbandonRequest{FileId: id.String(), Token: token, ExpectedContent: expected})
			return err
		},
	} {
		saved, unused := c.save([]byte("photo")), c.assign()
		for _, otherContent := range []string{"video", "photos", ""} {
			require.Equal(t, rpc.Conflict, rpc.CodeOf(deleteFile(saved, summarizeContent(otherContent))), name)
		}
		c.b.get(saved).expectContent([]byte("photo"))
		for range 2 {
			require.NoError(t, deleteFile(saved, summarizeContent("photo")), name)
		}
		c.b.get(saved).expect(http.StatusNotFound, rpc.DeletedMarker)
		require.NoError(t, deleteFile(unused, summarizeContent("photo")), name)
		c.b.get(unused).expect(http.StatusNotFound, rpc.DeletedMarker)
	}
}

func TestDeleteThatNamesItsContentFailsWithTheRead(t *testing.T) {
	c := startCluster(t)
	id := c.save([]byte("photo"))
	request := protocol.EncodeFileID(id)
	request.ExpectedContent = &protocol.ContentSummary{Size: 1}
	releaseBarriers := c.metadata.delayCalls("Sync")
	defer releaseBarriers()
	_, err := protocol.Remove.Call(t.Context(), c.a.getClient(), request)
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(err))
	releaseBarriers()
	c.b.get(id).expectContent([]byte("photo"))
}
