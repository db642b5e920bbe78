package simulation

import (
	"errors"
	"fmt"
	"strings"
)

var _ = register(&invariants, invariant{name: "No lasting 503", checkConverged: func(s *simulation) error {
	if a := s.assignFile(drawElement(s, s.metadataAddresses)); !a.isSuccess() {
		return errors.New(a.String())
	}
	if a := s.uploadNewFile(); !a.isSuccess() {
		return errors.New(a.String())
	}
	return s.visitFiles(filterElements(s.files, func(f *file) bool { return f.verifiedRound != s.round }), func(f *file) error {
		for _, server := range drawSubset(s, s.listMachines(volumeRole), 2) {
			if a := s.readFile(f, server.address); !a.isSuccess() && !a.reportsAbsence() {
				s.deleteUndecidedFile(a)
				return errors.New(a.String())
			}
		}
		f.verifiedRound = s.round
		return nil
	})
}})

// forgetVerifiedFiles makes the next check read every file again.
func (s *simulation) forgetVerifiedFiles() {
	for _, f := range s.files {
		f.verifiedRound = nil
	}
}

// deleteUndecidedFile deletes a file that the application does not need, if its refusal says so.
// After a restart of a metadata majority, the cluster cannot always prove that an id was never saved.
func (s *simulation) deleteUndecidedFile(refusal *answer) {
	f := refusal.file
	isNeeded := f.savedContent != nil && !f.mayBeDeleted
	if !isNeeded && strings.Contains(refusal.errorText, "smalti rm") {
		s.monitor.addCount(fmt.Sprint("undecided ids after faults that are ", s.round.severity))
		s.deleteFile(f, gatewayAddress)
	}
}
