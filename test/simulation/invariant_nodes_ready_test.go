package simulation

import (
	"errors"
	"fmt"
	"net/http"
)

var _ = register(&invariants, invariant{name: "Recovery", checkConverged: func(s *simulation) error {
	var failures []error
	for _, m := range s.machines {
		failures = append(failures, s.checkReady(m))
	}
	return errors.Join(failures...)
}})

func (s *simulation) checkReady(m *machine) error {
	a := newAnswer("readiness check", m.address, nil)
	if s.sendHTTP(a, http.MethodGet, "readyz", nil); a.isSuccess() {
		return nil
	}
	if exitError := m.process.exitError.Load(); exitError != nil && a.status == 0 {
		return fmt.Errorf("%s has exited: %w", m, *exitError)
	}
	return fmt.Errorf("%s is not ready: %s", m, a.errorText)
}
