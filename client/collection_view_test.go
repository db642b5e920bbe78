package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWithoutRetryTimeoutChangesOnlyItsView(t *testing.T) {
	original := &Client{core: &core{config: Config{RetryTimeout: time.Minute}}}
	view := original.WithoutRetryTimeout()
	require.Equal(t, time.Minute, original.getRetryTimeout())
	require.Zero(t, view.getRetryTimeout())
	require.Zero(t, view.WithCollection("photos").getRetryTimeout())
}
