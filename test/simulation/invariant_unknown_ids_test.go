package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// A failed upload of the Go client returns no id, so no read finds its file. If that has no holder after a disaster, the
// operator deletes it as docs/confirmation.md says. Its volume is not repaired until then.
var _ = register(&invariants, invariant{name: "Unknown ids can be deleted", checkConverged: func(s *simulation) error {
	if s.round.severity != disaster {
		return nil
	}
	listing, err := callMetadata(s, protocol.ListFiles, &protocol.ListFilesRequest{OmitsHeldFiles: true})
	var ids []fileid.ID
	for _, listed := range listing.GetVolumes() {
		for index, key := range listed.Keys {
			id := fileid.ID{Volume: listed.Volume, BaseKey: key, BatchCount: 1, MAC: listed.Macs[index]}
			if _, isKnown := s.filesByKey[fileKey{id.Volume, id.Key()}]; !isKnown && s.giveUpClassFile(id) {
				ids = append(ids, id)
			}
		}
	}
	return errors.Join(err, visitInBatches(s, ids, s.deleteUnknownID))
}})

// deleteUnknownID fails after the client's retry timeout if the volume has one replica left, although the delete takes effect.
func (s *simulation) deleteUnknownID(id fileid.ID) error {
	s.logf("deleting %s, which has no holder", id)
	a := newAnswer(deleteRequest, goClientRoute, nil)
	s.callGoClient(a, http.StatusAccepted, func(ctx context.Context) error { return s.goClient.Delete(ctx, id.String()) })
	if !a.isSuccess() {
		return fmt.Errorf("%s has no holder: %v", id, a)
	}
	return nil
}
