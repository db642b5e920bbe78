package simulation

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
)

// One rebuild with every server that is not lost must suffice.
var _ = register(&remedies, remedy{
	name: "rebuild", priority: 20,
	pattern: regexp.MustCompile(`(?m)smalti admin recover(?: if | includes|\)|$)|(smalti admin recover again|rebuild the metadata with all|rebuild again with it)`),
	apply: func(s *simulation, matches [][]string) error {
		isFeasible := func(match []string) bool { return match[1] == "" || len(s.round.lostServers) == 0 }
		if s.round.appliedRemedies["rebuild"] || !slices.ContainsFunc(matches, isFeasible) {
			return errNotApplicable
		}
		err := s.rebuildMetadata()
		if wiped := s.listNodesToEmpty(fmt.Sprint(err)); len(wiped) > 0 {
			s.logf("restarting %v on empty directories", wiped)
			defer s.cutPower(wiped...)()
			s.wipeDisks(wiped...)
			delete(s.round.appliedRemedies, "declare the loss")
		}
		return err
	},
})

// listNodesToEmpty returns those that the refusal of a rebuild names.
func (s *simulation) listNodesToEmpty(refusal string) []*machine {
	nodes := s.listMachines(metadataRole)
	switch {
	case strings.Contains(refusal, "restart a majority of them on empty directories"):
		return drawSubset(s, nodes, len(nodes)/2+1)
	case strings.Contains(refusal, "can recover from it, on an empty directory"):
		return filterElements(nodes, func(m *machine) bool { return strings.Contains(refusal, m.address) })
	}
	return nil
}

func (s *simulation) rebuildMetadata() error {
	s.round.mayBeRebuilt = true
	var inventory []byte
	for _, server := range s.listMachines(volumeRole) {
		inventory = fmt.Appendln(inventory, server)
	}
	require.NoError(s.t, os.WriteFile("inventory.txt", inventory, 0o600))
	return s.runAdmin(time.Minute, "recover --yes --inventory inventory.txt%s", s.round.formatAbsentFlag())
}
