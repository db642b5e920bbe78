package erasure

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestEncodedVolumeIsReadableWithoutAnyMetadataNode(t *testing.T) {
	requireFullSize(t)
	s := startSiteWith(t, cluster.Options{ExtraArguments: []string{"--racks=6", "--encode-after=1s"}, Environment: []string{"SMALTI_OUTAGE_READS=true"}})
	s.waitUntilComplete(0)
	s.waitUntilUsage(1.45)
	s.deleteFiles(2)
	time.Sleep(2 * time.Second) // The set of index replicas settles.
	cluster.Kill(s.MetadataNodes...)
	require.NoError(t, s.checkFiles())
}
