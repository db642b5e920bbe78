package importclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/needlemap"
)

func TestFilesOfALostStripeAreMissing(t *testing.T) {
	committed := bitmap.New([]uint32{1})
	parts := []*protocol.ImportPart{{Volume: 1, Committed: committed}, {Volume: 2, Committed: committed, HasLostStripe: true}}
	entries := []needlemap.Entry{{Key: 1, File: protocol.PackFile(1, 1)}, {Key: 2, File: protocol.PackFile(2, 1)}}
	require.Equal(t, map[uint64]bool{entries[1].File: true}, findMissingFiles(entries, parts))
}
