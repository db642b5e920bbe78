package simulation

import "regexp"

// The operator sometimes starts empty servers before the declaration, and otherwise when nothing else helps.
var _ = register(&remedies, newReplacementRemedy(30, 2), newReplacementRemedy(70, 1))

// newReplacementRemedy returns one that applies at one in attemptCount attempts.
func newReplacementRemedy(priority, attemptCount int) remedy {
	return remedy{name: "replace lost servers", priority: priority, pattern: regexp.MustCompile(`is not ready`), apply: func(s *simulation, _ [][]string) error {
		if s.round.restoreLostPower == nil || !s.drawOneIn(attemptCount) {
			return errNotApplicable
		}
		s.startLostServers(false)
		return nil
	}}
}
