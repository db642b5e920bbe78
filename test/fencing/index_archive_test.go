package fencing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/clusterfiles"
)

// The archiver saves a new checkpoint, and reports its lag, by this listing.
func TestArchiveListingReportsAKnownFileThatIsUnavailable(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, _ []*server) {
		store := c.startClient()
		storage := clusterfiles.NewArchiveStorage(store)
		require.NoError(c.t, storage.SaveFile(c.t.Context(), "checkpoint", []byte("page")))
		files, err := storage.ListFiles(c.t.Context())
		require.NoError(c.t, err)
		require.NoError(c.t, files[0].Err)

		c.replaceAllServers()
		time.Sleep(2 * time.Minute)
		files, err = clusterfiles.NewArchiveStorage(store).ListFiles(c.t.Context())
		require.NoError(c.t, err)
		require.Error(c.t, files[0].Err, "a new listing")
		files, err = storage.ListFiles(c.t.Context())
		require.NoError(c.t, err)
		require.Error(c.t, files[0].Err)
		require.Equal(c.t, "checkpoint", files[0].Name, "the comparison with the log needs only the name")
	})
}
