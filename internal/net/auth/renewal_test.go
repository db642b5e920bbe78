package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenewalKeepsTheKeyAndTheLimitsOfAnUploadToken(t *testing.T) {
	var authority, foreign Authority
	authority.SetKeys([]*Key{GenerateKey()})
	foreign.SetKeys([]*Key{GenerateKey()})
	past, future, limits := time.Now().Add(-time.Hour), time.Now().Add(time.Minute), Limits{MaxSize: 5, ContentTypes: []string{"image/*"}}
	expired := limits.Restrict(authority.IssueUploadToken(7, 9, past))
	renewed, err := authority.RenewUploadToken(expired, 7, 9, future)
	require.NoError(t, err)
	require.NoError(t, authority.VerifyUploadToken(renewed, 7, 9))
	require.Equal(t, limits, GetLimits(renewed))
	for _, token := range []string{
		"", expired[:tokenLength], foreign.IssueUploadToken(7, 9, past), authority.IssueUploadToken(7, 8, past), authority.IssueAbandonToken(7, 9, 1, past),
	} {
		_, err := authority.RenewUploadToken(token, 7, 9, future)
		require.Error(t, err)
	}
}
