package simulation

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// Replica ids are never reused, so equal ones and an equal next id before and after the lookup mean that no move began between.
var _ = register(&operations, operation{name: "look up a volume", weight: 1, run: func(s *simulation) bool {
	before := s.drawVolume()
	if before == nil || s.round.severity == disaster { // A rebuild may undo a move.
		return false
	}
	a := newAnswer(lookupRequest, drawElement(s, s.metadataAddresses), nil)
	reply := s.sendHTTP(a, http.MethodGet, fmt.Sprint("dir/lookup?volumeId=", before.Id), nil)
	isSameReplica := func(a, b *protocol.ReplicaDetail) bool { return a.Id == b.Id && a.Address == b.Address }
	if !s.recordAnswer(a).isSuccess() {
		return false
	}
	after := s.getVolume(before.Id)
	if !slices.EqualFunc(before.Replicas, after.GetReplicas(), isSameReplica) || before.NextReplica != after.GetNextReplica() {
		return false
	}
	var lookup struct{ Locations []struct{ URL string } }
	require.NoError(s.t, json.Unmarshal(reply, &lookup))
	for _, location := range lookup.Locations {
		if !slices.ContainsFunc(before.Replicas, func(replica *protocol.ReplicaDetail) bool { return replica.Address == location.URL }) {
			s.failf("Linearizable: %s returned %s for the volume %v", a.route, reply, before)
		}
	}
	return true
}})
