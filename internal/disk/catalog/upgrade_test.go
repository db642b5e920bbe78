package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// newVersion2Update returns the update in which release 0.2.0 records volume.
func newVersion2Update(volume *protocol.Volume, recoveryCount uint32) *Update {
	return &Update{Position: &history.Position{Length: 1, RecoveryCount: recoveryCount}, Entries: []*Entry{{Volume: volume}}}
}

func newLiveVolume(id uint32) *protocol.Volume {
	return &protocol.Volume{Id: id, Epoch: 1, Secret: []byte("secret"), Replicas: []*protocol.VolumeMember{{Id: 1}}}
}

func loadUpdates(t *testing.T, disk *vfs.Memory, updates ...*Update) *Catalog {
	c, _ := openCatalog(t, disk)
	for _, update := range updates {
		require.NoError(t, c.appendFrame(encodeFrame(update), 1, 0, true))
	}
	c, _ = openCatalog(t, disk)
	return c
}

func TestVersion2EntryHasTheRecoveryCountOfItsFrame(t *testing.T) {
	disk := vfs.NewMemory(1)
	c := loadUpdates(t, disk, newVersion2Update(newLiveVolume(6), 0), newVersion2Update(newLiveVolume(7), 1))
	for range 2 {
		require.False(t, c.MatchesVolume(metadata.EncodeDroppedVolume(6), 1))
		require.True(t, c.MatchesVolume(metadata.EncodeDroppedVolume(7), 1))
		require.NoError(t, c.rewrite(func() *history.Position { return &history.Position{Length: 2, RecoveryCount: 1} }))
		c, _ = openCatalog(t, disk)
	}
}

func TestVersion2DropGetsTheSecretOnlyWithinOneLog(t *testing.T) {
	for recoveryCount, expected := range []string{"secret", ""} {
		c := loadUpdates(t, vfs.NewMemory(1), newVersion2Update(newLiveVolume(7), 0), newVersion2Update(metadata.EncodeDroppedVolume(7), uint32(recoveryCount)))
		require.Equal(t, expected, string(c.GetVolume(7).Secret))
	}
}
