package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

func TestOnlyAbsentImportsAndServersAreTakenForAbsentParts(t *testing.T) {
	const endReserved = 100_000
	absent := &metadata.Server{Disks: []metadata.Disk{{ID: 1}, {ID: 2}, {ID: 3}}}
	repairing := &metadata.Server{Disks: []metadata.Disk{{ID: 1, Missing: true}}}
	failed := &metadata.Server{Disks: []metadata.Disk{{ID: 2, Missing: true}}}
	for name, test := range map[string]struct {
		volumeIDs                 []uint32
		importCount               uint32
		servers                   []*metadata.Server
		expected                  bool
		expectedAbsentImportCount uint32
	}{
		"no gap":                  {[]uint32{1, endReserved}, 1, nil, false, 0},
		"skipped ids":             {[]uint32{1, endReserved + metadata.MinSkippedVolumeCount}, 1, nil, false, 0},
		"forgotten drops":         {[]uint32{endReserved + 1, endReserved + 3}, 1, nil, false, 0},
		"part after the position": {[]uint32{1, endReserved}, 0, nil, false, 0},
		"one absent server":       {[]uint32{1, endReserved}, 1, []*metadata.Server{absent}, false, 0},
		"two absent servers":      {[]uint32{1, endReserved}, 1, []*metadata.Server{absent, absent}, true, 0},
		"two disks under repair":  {[]uint32{1, endReserved}, 1, []*metadata.Server{repairing, repairing}, false, 0},
		"two newly failed disks":  {[]uint32{1, endReserved}, 1, []*metadata.Server{failed, failed}, true, 0},
		"no volume":               {nil, 1, nil, true, 0},
		"parts among skipped ids": {[]uint32{1, endReserved + metadata.MinSkippedVolumeCount}, 3, nil, true, 2},
	} {
		p := &planner{
			plan: &plan{summary: new(protocol.RecoveryPlan)}, servers: &serverSet{servers: test.servers, moveSources: map[uint64]bool{1: true}},
			cluster: metadata.RecoveredCluster{
				Version: version.Cluster3, NextVolume: 1, ImportSettings: &protocol.ImportSettings{FirstReserved: 2, EndReserved: endReserved},
			},
			newestPosition: &history.Position{ImportCount: test.importCount}, importSources: map[uint32]bool{2: true},
		}
		for _, id := range test.volumeIDs {
			p.skipVolumesBelow(id)
			p.cluster.NextVolume++
			p.summary.VolumeCount++
		}
		p.skipVolumesBelow(max(p.cluster.NextVolume, endReserved) + skippedVolumeCount)
		p.summary.UnknownVolumeCount -= skippedVolumeCount + endReserved - 2
		p.assessAbsentParts()
		assert.Equal(t, test.expected, p.summary.MayLackParts, name)
		assert.Equal(t, test.expected, !p.cluster.UnknownVolumes[0].HasNoParts, name)
		assert.Equal(t, test.expectedAbsentImportCount, p.cluster.AbsentImportCount, name)
	}
}
