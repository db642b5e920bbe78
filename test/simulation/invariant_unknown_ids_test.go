package simulation

import (
	"context"
	"errors"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

// unknownIDDeleteTimeout bounds one pass of deletes before the waiver of two lost servers.
// A delete can then take 10 s, and no remedy runs meanwhile.
const unknownIDDeleteTimeout = convergenceTimeout / 2

// A failed upload of the Go client returns no id, so no read finds its file. If that has no holder after a disaster, the
// operator deletes it as docs/confirmation.md says. Its volume is not repaired until then.
var _ = register(&invariants, invariant{name: "Unknown ids can be deleted", checkConverged: func(s *simulation) error {
	if s.round.severity != disaster {
		return nil
	}
	listing, err := callMetadata(s, protocol.ListFiles, &protocol.ListFilesRequest{OmitsHeldFiles: true})
	awaitsWaiver := s.round.mayHaveLostRequests() && !s.round.appliedRemedies["accept the loss"]
	deadline := harness.GetElapsed() + unknownIDDeleteTimeout
	for _, listed := range listing.GetVolumes() {
		for index, key := range listed.Keys {
			if awaitsWaiver && (s.round.defersUnknownIDs || harness.GetElapsed() > deadline) {
				s.round.defersUnknownIDs = true
				return errors.New("the deletes of files without a holder wait for the waiver")
			}
			id := fileid.ID{Volume: listed.Volume, BaseKey: key, BatchCount: 1, MAC: listed.Macs[index]}
			if _, isKnown := s.filesByKey[fileKey{id.Volume, id.Key()}]; !isKnown && s.giveUpClassFile(id) {
				s.logf("deleting %s, which has no holder", id)
				s.callGoClient(new(answer), http.StatusAccepted, func(ctx context.Context) error { return s.goClient.Delete(ctx, id.String()) })
			}
		}
	}
	return err
}})
