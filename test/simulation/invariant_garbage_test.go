package simulation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

// Once the volumes are sealed and compacted, the bytes of a deleted file must leave every disk.
var _ = register(&invariants, invariant{name: "Garbage", checkAfterConvergence: func(s *simulation) error {
	if !s.drawOneIn(3) { // Other rounds leave their garbage and open volumes to the next.
		return nil
	}
	s.round.severity = max(s.round.severity, transient) // An immediate seal fails uploads.
	s.waitUntilResolved(func() error {
		copies, examples := s.scanDisks(), map[uint32]error{}
		for _, f := range s.listAllFiles() {
			for _, c := range f.contents {
				// An imported file with a recorded delete keeps its space until another pass.
				if f.isDeleted && !f.isImported && len(copies[c.serial]) > 0 {
					// The Go client may have sent the content to another id first, and deleted that.
					volume := cmp.Or(copies[c.serial][0].getVolumeID(), f.volume)
					examples[volume] = fmt.Errorf("the deleted file %s remains in %v", f.id, copies[c.serial])
				}
			}
		}
		var failures []error
		for _, volume := range slices.Sorted(maps.Keys(examples)) {
			s.deleteUndecidedOrphans(volume)
			_, sealError := callMetadata(s, protocol.SealVolume, &protocol.SealVolumeRequest{Volume: volume, Immediate: true})
			_, compactError := callMetadata(s, protocol.Compact, &protocol.CompactRequest{Volume: volume})
			failures = append(failures, examples[volume], sealError, compactError)
		}
		return errors.Join(failures...)
	})
	s.forgetVerifiedFiles()
	s.waitForConvergence()
	return nil
}})

// deleteUndecidedOrphans deletes the uncommitted ids of a volume that the application never got, if their 503 says so.
// The Go client does not delete an id that it has abandoned while a server is absent that could show whose file it is.
func (s *simulation) deleteUndecidedOrphans(volume uint32) {
	listing, _ := callMetadata(s, protocol.ListUncommittedFiles, new(protocol.ListFilesRequest))
	for _, listed := range listing.GetVolumes() {
		for index, key := range listed.Keys {
			id := fileid.ID{Volume: listed.Volume, BaseKey: key, BatchCount: 1, MAC: listed.Macs[index]}
			if _, isKnown := s.filesByKey[fileKey{id.Volume, id.Key()}]; isKnown || id.Volume != volume {
				continue
			}
			a := newAnswer(lookupRequest, drawElement(s, s.metadataAddresses), nil)
			if s.sendHTTP(a, http.MethodGet, "dir/lookup?fileId="+id.String(), nil); strings.Contains(a.errorText, "smalti rm") {
				s.logf("deleting %s, which the Go client has abandoned", id)
				s.callGoClient(new(answer), http.StatusAccepted, func(ctx context.Context) error { return s.goClient.Delete(ctx, id.String()) })
			}
		}
	}
}
