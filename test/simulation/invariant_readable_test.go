package simulation

import "errors"

var _ = register(&invariants, invariant{name: "Readable", checkAnswer: func(_ *simulation, a *answer) error {
	// A waiver clears file.savedContent, also during the request.
	if a.reportsAbsence() && a.before.savedContent != nil && a.file.savedContent != nil && !a.file.mayBeDeleted {
		return errors.New("a saved file is not found")
	}
	return nil
}})
