package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const maxMetadataDelay = time.Second

var _ = register(&invariants, invariant{name: "No election", checkAnswer: func(s *simulation, a *answer) error {
	hasFailed, delay := a.status == 0 || a.status >= http.StatusInternalServerError, harness.GetElapsed()-a.startTime
	switch isMetadataRequest := a.kind == assignRequest || a.kind == lookupRequest; {
	case s.round.severity != tolerated || slices.Contains(s.round.victims, s.findMachine(a.route)):
	case s.isUndecidedRefusal(a):
	case isMetadataRequest && (hasFailed || delay >= maxMetadataDelay):
		return fmt.Errorf("a metadata node of the majority fails, or is late, after %v", delay)
	case a.kind == uploadRequest && a.file != nil: // Competing contents may split the votes, and the volume may be sealed.
	case strings.Contains(a.errorText, rpc.ImportableMarker): // A conditional delete must wait for the end of the import.
	case hasFailed && (a.route == goClientRoute || a.route == gatewayAddress):
		return errors.New("a call with failover fails under tolerated faults")
	}
	return nil
}})

// isUndecidedRefusal reports whether a is the 503 of an id whose failed upload is stored, after a possible restart of a
// majority; see "Single ids that wait" in docs/confirmation.md. An unconditional delete does not depend on the content.
func (s *simulation) isUndecidedRefusal(a *answer) bool {
	// The gateway retries a 503 for longer than the application waits.
	isRefused := a.status == http.StatusServiceUnavailable || a.status == 0 && a.route == gatewayAddress
	if !isRefused || s.maxSeverity == tolerated || a.file == nil || a.kind == deleteRequest && a.header == nil {
		return false
	}
	// A call with failover may report the error of a victim instead.
	namesRemedy := strings.Contains(a.errorText, "smalti rm") || a.route == goClientRoute || a.route == gatewayAddress
	return namesRemedy && a.file.savedRound == nil && !a.file.isImported && s.countVotersWithCopy(a.file) > 0
}
