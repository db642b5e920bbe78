package replication

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func beginUploads(t *testing.T, a *admission, count int) {
	t.Helper()
	for range count {
		require.NoError(t, a.begin())
	}
}

func TestAdmissionRefusesOnlyManyUploadsThatStaySlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a admission
		beginUploads(t, &a, 2*overloadUploadCount)
		a.end(2 * overloadLatency)
		time.Sleep(overloadDuration)
		a.end(2 * overloadLatency)
		require.ErrorIs(t, a.begin(), errOverloaded)
		for range overloadUploadCount - 1 {
			a.end(2 * overloadLatency)
		}
		require.NoError(t, a.begin(), "below the count")
		require.ErrorIs(t, a.begin(), errOverloaded)
		a.end(overloadLatency)
		beginUploads(t, &a, overloadUploadCount)
	})
}

func TestAdmissionAcceptsTheBacklogOfOneStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stallTime, backlogCount = 600 * time.Millisecond, 4000
		var a admission
		for range 3 {
			beginUploads(t, &a, backlogCount)
			time.Sleep(stallTime)
			for index := range backlogCount {
				a.end(stallTime * time.Duration(backlogCount-index) / backlogCount)
				beginUploads(t, &a, 1)
				time.Sleep(50 * time.Microsecond)
			}
		}
	})
}

func TestAdmissionAcceptsAStandingQueueWithinThePromisedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var a admission
		beginUploads(t, &a, 4*overloadUploadCount)
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			a.end(600 * time.Millisecond)
			beginUploads(t, &a, 1)
		}
	})
}
