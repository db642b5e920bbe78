package transfer

import (
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// triggerReader is an empty reader that calls a function.
type triggerReader func()

func (trigger triggerReader) Read([]byte) (int, error) {
	trigger()
	return 0, io.EOF
}

func TestLongStreamSurvivesTheFailureOfItsCoordinator(t *testing.T) {
	const partSize = 24 << 20 // More than the client keeps in memory.
	for name, inject := range map[string]func(...*cluster.Node){"kill": cluster.Kill, "pause": cluster.Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, VolumeSize: "256MiB", DiskSize: "4GiB"})
			store := newClient(t, c)
			assignment, err := store.Assign(t.Context())
			require.NoError(t, err)
			injectFault := triggerReader(func() {
				// The key picks the replica that Put tries first.
				id, _ := fileid.Parse(assignment.ID)
				address := assignment.Locations[int(id.Key())%len(assignment.Locations)].Address
				inject(c.VolumeServers[slices.Index(cluster.ListAddresses(c.VolumeServers), address)])
			})
			hasher := xxh3.New()
			content := io.MultiReader(newContent(1, partSize), injectFault, newContent(2, partSize))
			info, err := store.Put(t.Context(), assignment, io.TeeReader(content, hasher), client.Attributes{})
			require.NoError(t, err)
			require.NoError(t, checkFile(t.Context(), store, info.ID, hasher.Sum128()))
		})
	}
}
