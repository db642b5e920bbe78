package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPhotosAreRefusedWhileManyHaveBeenSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &newTestController().NewUploadLimiter(nil, func(time.Duration) {}).Photos
		for range overloadPhotoCount + 2 {
			l.BeginWait()
		}
		l.EndWait(2 * overloadPhotoDelay)
		require.NoError(t, l.Admit(), "one stall")
		time.Sleep(overloadDuration)
		l.EndWait(2 * overloadPhotoDelay)
		require.ErrorIs(t, l.Admit(), errTooManyPhotos)
		l.EndWait(2 * overloadPhotoDelay)
		require.NoError(t, l.Admit(), "a short queue")
	})
}
