package simulation

import "errors"

// A delete without an acknowledgement is only in the metadata, so a disaster may undo it.
var _ = register(&invariants, invariant{name: "Linearizable", checkAnswer: func(s *simulation, a *answer) error {
	if a.reportsPresence() && a.before.vanishedRound == s.round && s.round.severity != disaster {
		return errors.New("a file returns after it was reported as deleted")
	}
	return nil
}})
