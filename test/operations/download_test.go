package operations

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestOpenedFileOutlastsItsDelete(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3})
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	defer store.Close()
	info, err := store.Upload(t.Context(), bytes.NewReader(make([]byte, 1<<20)), client.Attributes{})
	require.NoError(t, err)
	file, err := store.Get(t.Context(), info.ID)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, store.Delete(t.Context(), info.ID))
	_, err = io.ReadAll(file)
	require.NoError(t, err)
}
