package imports

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestImportWaitsForUnreachableServers(t *testing.T) {
	t.Parallel()
	s := newSite(t, cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, ExtraArguments: []string{"--first-volume-id=100"}}))
	cluster.Stop(s.VolumeServers[1:]...)
	time.Sleep(time.Second) // Every metadata node learns of the stops.
	results := make(chan error, 1)
	go func() {
		session, err := s.importer.Open(t.Context(), 1, importclient.Options{})
		if err == nil {
			err = session.Close()
		}
		results <- err
	}()
	time.Sleep(time.Second)
	cluster.Launch(s.VolumeServers[1:]...)
	require.NoError(t, <-results)
}
