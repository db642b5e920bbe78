package simulation

import (
	"errors"
	"regexp"
	"time"
)

var _ = register(&remedies, remedy{name: "drain lost servers", pattern: regexp.MustCompile(`smalti admin drain --no-wait`), priority: 30, apply: func(s *simulation, _ [][]string) error {
	if s.round.restoreLostPower == nil || s.round.appliedRemedies["drain lost servers"] {
		return errNotApplicable
	}
	var failures []error
	for _, server := range s.round.lostServers {
		failures = append(failures, s.runAdmin(10*time.Second, "drain %s --no-wait", server))
	}
	return errors.Join(failures...)
}})
