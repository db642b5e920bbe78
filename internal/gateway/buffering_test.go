package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestBufferingEndsBeforeATokenThatCannotBeRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, test := range []struct {
			isSecured                 bool
			ownToken                  string
			timeSinceExpiry, expected time.Duration
		}{
			{true, "", 0, 151 * time.Second},
			{true, "", 200 * time.Second, 70 * time.Second},
			{true, "", 285 * time.Second, time.Second},
			{true, "token", 285 * time.Second, 151 * time.Second},
			{false, "", 285 * time.Second, 151 * time.Second},
		} {
			a := &authorizer{isSecured: test.isSecured}
			a.ownToken.Store(&test.ownToken)
			assert.Equal(t, test.expected, a.extendBufferingTime(time.Second, time.Now().Add(-test.timeSinceExpiry)), "%+v", test)
		}
	})
}
