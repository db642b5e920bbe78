package simulation

import (
	"errors"
	"net/http"
)

// A refusal that describes the file must be true. A disaster may lose the evidence for it.
var _ = register(&invariants, invariant{name: "Refusals", checkAnswer: func(s *simulation, a *answer) error {
	switch {
	case !a.reportsAbsence():
	case a.status == http.StatusGone && !a.file.mayBeDeleted:
		return errors.New("an id that nobody deleted gets 410")
	case a.before.conflictRound == s.round && s.round.severity != disaster && !a.file.mayBeDeleted:
		return errors.New("an id without content got 409")
	case a.kind == deleteRequest && a.before.isDeleted && !a.before.isDeletedAtSource && s.maxSeverity != disaster:
		return errors.New("the repeat of an acknowledged delete gets 404")
	}
	return nil
}})
