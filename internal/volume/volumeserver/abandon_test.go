package volumeserver

import (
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
