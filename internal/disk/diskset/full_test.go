package diskset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullDiskRecordsThatAnotherIsHung(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Second)
		f.SetCapacity(0)
		resume := f.injectHang(firstPath + "/probe")
		defer resume()
		time.Sleep(time.Minute)
		require.NoError(t, f.restart(func() {}))
		f.requireHealth(failed, healthy, healthy)
	})
}
