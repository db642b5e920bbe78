package simulation

import "errors"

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
