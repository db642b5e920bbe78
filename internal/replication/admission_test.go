package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdmissionRefusesOnlyManySlowUploads(t *testing.T) {
	var a admission
	for range overloadUploadCount + 2 {
		require.NoError(t, a.begin())
	}
	a.end(time.Second)
	require.ErrorIs(t, a.begin(), errOverloaded)
	a.end(time.Millisecond)
	require.NoError(t, a.begin())
	a.end(time.Second)
	a.end(time.Second)
	require.NoError(t, a.begin())
}
