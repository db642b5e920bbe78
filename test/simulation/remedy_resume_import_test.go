package simulation

import (
	"regexp"
	"time"
)

var _ = register(&remedies, remedy{
	name: "resume the import", priority: 55, pattern: regexp.MustCompile(`smalti admin accept-loss --imports`),
	apply: func(s *simulation, _ [][]string) error {
		if !s.round.appliedRemedies["declare the loss"] {
			return errNotApplicable
		}
		if err := s.visitFiles(filterElements(s.files, func(f *file) bool { return f.isImported }), s.repeatDelete); err != nil {
			return err
		}
		return s.runAdmin(time.Minute, "accept-loss --imports --yes")
	},
})
