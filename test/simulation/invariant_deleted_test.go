package simulation

import "errors"

var _ = register(&invariants, invariant{name: "Deleted", checkAnswer: func(_ *simulation, a *answer) error {
	if a.reportsPresence() && a.before.isDeleted {
		return errors.New("a deleted file is served or accepted")
	}
	return nil
}})
