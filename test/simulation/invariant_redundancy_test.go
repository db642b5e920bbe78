package simulation

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
	"github.com/mosaic-lens/smalti/internal/meta/statuspage"
)

// The status must become healthy, and the disks must then bear it out.
var _ = register(&invariants, invariant{name: "Redundancy", checkConverged: checkHealth, checkAfterConvergence: func(s *simulation) error {
	s.sleep(time.Second) // The third copy of the last upload.
	copies, isEncoded := s.scanDisks(), map[uint32]bool{}
	if s.hasStripes() { // The invariant Stripes checks those. A volume is encoded before it loses a full replica, so the scan comes first.
		s.waitUntilResolved(func() error {
			volumes, err := s.listVolumes()
			for _, volume := range volumes {
				isEncoded[volume.Id] = volume.Stripe != nil
			}
			return err
		})
	}
	for _, f := range s.listAllFiles() {
		if f.savedContent == nil || f.mayBeDeleted || isEncoded[f.volume] || f.isImported && s.hasStripes() {
			continue
		}
		stored := copies[f.savedContent.serial]
		if len(slices.CompactFunc(slices.Clone(stored), func(a, b storedCopy) bool { return a.server == b.server })) < replicaset.VoterCount {
			s.logState()
			return fmt.Errorf("the status is healthy, but %s has only the copies %v:\n%s", f.id, stored, strings.Join(f.history, ""))
		}
	}
	return nil
}})

// checkHealth is "smalti status --check", and also waits for the moves.
func checkHealth(s *simulation) error {
	a := newAnswer("status", drawElement(s, s.metadataAddresses), nil)
	reply := s.sendHTTP(a, http.MethodGet, strings.TrimPrefix(statuspage.OverviewPath, "/"), nil)
	if !a.isSuccess() {
		return errors.New(a.String())
	}
	var overview statuspage.Overview
	require.NoError(s.t, json.Unmarshal(reply, &overview))
	if storage := overview.Storage; len(overview.Problems) > 0 || storage.DegradedVolumeCount > 0 || storage.MoveCount > 0 {
		return fmt.Errorf("%d degraded volumes, %d moves: %s", storage.DegradedVolumeCount, storage.MoveCount, strings.Join(overview.Problems, "\n"))
	}
	return nil
}
