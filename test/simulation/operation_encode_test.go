package simulation

import (
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// A seal starts the encoding of a volume after encodeAfter, and a compaction another one, so that faults strike every step.
var _ = register(&operations, operation{name: "seal, encode or encode again", weight: 1, needsStripes: true, run: func(s *simulation) bool {
	if !s.drawOneIn(2) {
		return false
	}
	volume := s.drawVolume()
	switch {
	case volume == nil:
		return false
	case volume.Stripe != nil:
		_, err := callMetadata(s, protocol.Compact, &protocol.CompactRequest{Volume: volume.Id})
		return err == nil
	case volume.State == protocol.VolumeState_VOLUME_STATE_SEALED:
		_, err := callMetadata(s, protocol.EncodeVolumes, &protocol.EncodeVolumesRequest{Volumes: []uint32{volume.Id}})
		return err == nil
	}
	// An immediate seal fails uploads.
	_, err := callMetadata(s, protocol.SealVolume, &protocol.SealVolumeRequest{Volume: volume.Id, Immediate: s.round.severity > tolerated})
	return err == nil
}})

var _ = register(&rarePaths,
	rarePath{name: "a stripe is activated", logMessage: "a stripe is active"},
	rarePath{name: "a volume server aborts an encoding", logMessage: "a volume server has aborted an encoding"},
	rarePath{name: "the scheduler removes a stripe", logMessage: "removed a stripe"},
	rarePath{name: "a member of a group has moved", logMessage: "moved the shards of a member"},
	rarePath{name: "an encoded volume returns to replicas", logMessage: "an encoded volume returns to full replicas"},
)
