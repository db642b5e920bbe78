package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/client"
)

const fullCollection = "full"

// A collection that has reached its quota refuses assigns after the next round's faults too, and takes uploads once the quota is removed.
var _ = register(&invariants, invariant{name: "Quota", checkAfterConvergence: func(s *simulation) error {
	if !s.collections.isCreated || s.seed%4 != 0 {
		return nil
	}
	if s.collections.hasFullCollection && len(s.round.lostServers) == 0 {
		s.waitUntilResolved(s.checkQuotaRefusal)
	}
	s.waitUntilResolved(func() error {
		if err := s.runAdmin(10*time.Second, "collection set %s --quota 0", fullCollection); err != nil {
			return errors.Join(err, s.runAdmin(10*time.Second, "collection create %s", fullCollection))
		}
		a := newAnswer(uploadRequest, goClientRoute, nil)
		s.callGoClient(a, http.StatusCreated, func(ctx context.Context) error {
			_, err := s.goClient.WithCollection(fullCollection).Upload(ctx, strings.NewReader("two bytes or more"), client.Attributes{})
			return err
		})
		if !a.isSuccess() {
			return fmt.Errorf("a collection without a quota takes no upload: %v", a)
		}
		return s.runAdmin(10*time.Second, "collection set %s --quota 1", fullCollection)
	})
	s.waitUntilResolved(s.checkQuotaRefusal)
	s.collections.hasFullCollection = true
	return nil
}})

func (s *simulation) checkQuotaRefusal() error {
	for _, m := range s.listMachines(metadataRole) {
		a := newAnswer(assignRequest, m.address, nil)
		if s.sendHTTP(a, http.MethodGet, "dir/assign?collection="+fullCollection, nil); a.status != http.StatusInsufficientStorage || !strings.Contains(a.errorText, "quota") {
			return fmt.Errorf("a collection is over its quota, but: %v", a)
		}
	}
	return nil
}
