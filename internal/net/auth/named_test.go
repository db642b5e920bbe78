package auth

import (
	"encoding/base64"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func TestNamedTokenIsLeasedAndKeepsItsLimitsInARedirect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, token := newAuthority(GenerateKey()), GenerateNamedToken(ScopeAPI)
		var hasOutage atomic.Bool
		authority.FollowNamedTokens(func() (map[TokenHash]NamedToken, error) {
			if hasOutage.Load() {
				return nil, errors.New("no majority")
			}
			return map[TokenHash]NamedToken{HashToken(token): {"token:a", ScopeAPI, time.Now().Add(time.Hour), []string{"", "albums"}}}, nil
		})
		require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(authority.VerifyToken(token, ScopeAPI)), "a request without a collection")
		require.Equal(t, rpc.Unauthenticated, rpc.CodeOf(authority.VerifyToken(strings.Replace(token, "_api_", "_admin_", 1), ScopeMonitor)))

		id := fileid.ID{Volume: 1, BaseKey: 2, BatchCount: 1}
		narrowed, err := authority.NarrowDeleteToken(token, id)
		require.NoError(t, err)
		identity, err := authority.IdentifyDeleter(narrowed, id)
		require.NoError(t, err)
		require.Equal(t, rpc.Caller{Name: "token:a", Collections: []string{"", "albums"}}, identity.Caller)
		bare, _, _ := strings.Cut(narrowed, limitsSeparator)
		for _, altered := range []string{bare, bare + limitsSeparator + base64.RawURLEncoding.EncodeToString([]byte("token:b")), appendSignedSuffix(bare, []byte("token:b"))} {
			_, err := authority.IdentifyDeleter(altered, id)
			require.Equal(t, rpc.Unauthenticated, rpc.CodeOf(err))
		}

		hasOutage.Store(true)
		time.Sleep(NamedTokenLease - time.Millisecond)
		require.NoError(t, authority.VerifyToken(token, ScopeMonitor))
		time.Sleep(time.Millisecond)
		require.Equal(t, rpc.Unavailable, rpc.CodeOf(authority.VerifyToken(token, ScopeMonitor)))
	})
}
