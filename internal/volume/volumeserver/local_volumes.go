package volumeserver

import (
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// listLocalVolumes lets a client route its reads while no metadata node answers.
func (s *Server) listLocalVolumes(context.Context, *protocol.Empty) (*protocol.VolumeIDs, error) {
	response := new(protocol.VolumeIDs)
	for _, local := range s.manager.ListReplicas() {
		response.Volumes = append(response.Volumes, local.VolumeID())
	}
	slices.Sort(response.Volumes)
	return response, nil
}
