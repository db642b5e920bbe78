package volumeserver

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/test/knownbug"
)

const longFileSize = 2 * storage.MaxAppendSize

func TestConcurrentRepairsFetchALongFileOnce(t *testing.T) {
	c := startCluster(t)
	id, content := c.assign(), makeContent(1, longFileSize)
	c.c.stop()
	c.a.put(id, content).expect(http.StatusCreated, "")
	c.c.start()
	// The delay makes the fetches overlap.
	delayFetch := func(context.Context, int) error {
		time.Sleep(10 * time.Millisecond)
		return nil
	}
	var repairs sync.WaitGroup
	for range 3 {
		repairs.Go(func() {
			assert.NoError(t, c.c.repairs.NewRepairer(c.c.manager.Get(testVolume)).Repair(t.Context(), []uint32{id.Key()}, delayFetch))
		})
	}
	repairs.Wait()
	require.True(t, c.c.hasCopy(id, content))
	require.Less(t, c.c.getStore().GetStats().SizeBytes, int64(longFileSize*3/2))
}

func TestUploadThatEndsAfterAnotherCopyOfItsFileLeavesNoGarbage(t *testing.T) {
	c := startCluster(t)
	id, content := c.assign(), makeContent(1, longFileSize)
	late := c.a.beginPut(id, len(content), content[:len(content)-1])
	c.waitUntil("the late upload is on the disk", func() bool { return c.a.getStore().GetStats().SizeBytes > longFileSize/2 })
	c.b.put(id, content).expect(http.StatusCreated, "")
	c.waitUntil("the first copy is stored", func() bool { return c.a.hasCopy(id, content) })
	late.write(content[len(content)-1:])
	late.readResponse().expect(http.StatusCreated, "")
	knownbug.ExpectFailure(t, "A replica can store a long file twice", "is not less than", func(t require.TestingT) {
		require.Less(t, c.a.getStore().GetStats().SizeBytes, int64(longFileSize*3/2))
	})
}
