package gateway

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

func TestBufferingEndsBeforeATokenThatCannotBeRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var authority auth.Authority
		authority.SetKeys([]*auth.Key{auth.GenerateKey()})
		for _, test := range []struct {
			isSecured                 bool
			ownToken                  string
			timeSinceExpiry, expected time.Duration
		}{
			{true, "", 0, 151 * time.Second},
			{true, "", 200 * time.Second, 70 * time.Second},
			{true, "", 285 * time.Second, time.Second},
			{true, "token", 285 * time.Second, 151 * time.Second},
			{true, authority.IssueToken(auth.ScopeMonitor, time.Now().Add(time.Hour)), 285 * time.Second, time.Second},
			{false, "", 285 * time.Second, 151 * time.Second},
		} {
			a := &authorizer{isSecured: test.isSecured}
			a.ownToken.Store(&test.ownToken)
			assert.Equal(t, test.expected, a.extendBufferingTime(time.Second, time.Now().Add(-test.timeSinceExpiry)), "%+v", test)
		}
	})
}

func TestSubmitDoesNotBlameTheGatewayForAMissingToken(t *testing.T) {
	server := &Server{authorizer: &authorizer{isSecured: true}}
	_, _, err := server.SubmitFile(t.Context(), &blobapi.Upload{Request: httptest.NewRequest(http.MethodPost, "/submit", nil)})
	assert.Regexp(t, "^missing token", err)
}
