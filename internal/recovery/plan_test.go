package recovery

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mosaic-lens/smalti/internal/metadata"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/version"
)

func TestSkippedIDsAreNotTakenForAbsentParts(t *testing.T) {
	const endReserved = 100_000
	const afterSkip = endReserved + metadata.MinSkippedVolumeCount
	for name, test := range map[string]struct {
		volumeIDs            []uint32
		end, absentDiskCount uint32
		expected             bool
	}{
		"no gap":                      {[]uint32{1, endReserved}, endReserved + 1, 0, false},
		"skipped ids":                 {[]uint32{1, afterSkip}, afterSkip + 1, 0, false},
		"skipped ids at the end":      {[]uint32{1}, afterSkip, 0, false},
		"three absent disks":          {[]uint32{1, afterSkip}, afterSkip + 1, 3, true},
		"gap after the reserved ids":  {[]uint32{1, afterSkip - 1}, afterSkip, 0, true},
		"gap before the reserved ids": {[]uint32{endReserved}, endReserved + 1, 0, true},
		"gap at the end":              {[]uint32{1, endReserved}, endReserved + 2, 0, true},
	} {
		p := &planner{
			plan: &plan{summary: &protocol.RecoveryPlan{AbsentDiskCount: test.absentDiskCount}},
			cluster: metadata.RecoveredCluster{
				Version: version.Cluster3, NextVolume: 1, ImportSettings: &protocol.ImportSettings{FirstReserved: 2, EndReserved: endReserved},
			},
		}
		for _, id := range test.volumeIDs {
			p.skipVolumesBelow(id)
			p.cluster.NextVolume++
			p.summary.VolumeCount++
		}
		p.skipVolumesBelow(test.end + skippedVolumeCount)
		p.summary.UnknownVolumeCount -= skippedVolumeCount + endReserved - 2
		p.assessAbsentParts(test.end)
		assert.Equal(t, test.expected, p.summary.MayLackParts, name)
	}
}
