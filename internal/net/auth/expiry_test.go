package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTokenExpiriesFollowTheTokensInUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var authority, foreign Authority
		authority.SetKeys([]*Key{GenerateKey()})
		foreign.SetKeys([]*Key{GenerateKey()})
		oldExpiry, newExpiry := time.Now().Add(24*time.Hour), time.Now().Add(48*time.Hour)
		oldToken, newToken := authority.IssueToken(ScopeAPI, oldExpiry), authority.IssueToken(ScopeAPI, newExpiry)
		require.Error(t, authority.VerifyToken(foreign.IssueToken(ScopeAPI, oldExpiry), ScopeAPI))
		require.Empty(t, authority.GetTokenExpiries())

		require.NoError(t, authority.VerifyToken(oldToken, ScopeAPI))
		for _, expected := range []time.Time{oldExpiry, oldExpiry, newExpiry} {
			require.NoError(t, authority.VerifyToken(newToken, ScopeMonitor))
			require.Equal(t, map[Scope]int64{ScopeAPI: expected.Unix()}, authority.GetTokenExpiries())
			time.Sleep(expiryPeriod)
		}

		time.Sleep(24 * time.Hour)
		require.Empty(t, authority.GetTokenExpiries())
		require.ErrorIs(t, authority.VerifyToken(oldToken, ScopeAPI), ErrExpired)
		require.Equal(t, map[Scope]int64{ScopeAPI: oldExpiry.Unix()}, authority.GetTokenExpiries())
	})
}
