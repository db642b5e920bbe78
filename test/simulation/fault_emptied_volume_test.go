package simulation

import (
	"errors"
	"time"
)

// The cluster drops a sealed volume without live files.
var _ = register(&faults, fault{name: "emptied volume", severity: transient, inject: func(s *simulation, _ *machine) bool {
	volume := s.drawFile().volume
	err := s.runAdmin(10*time.Second, "seal %d --immediate", volume)
	return errors.Join(err, s.deleteFiles(filterElements(s.files, func(f *file) bool { return f.volume == volume }))) == nil
}})

func (s *simulation) deleteFiles(files []*file) error {
	return s.visitFiles(files, func(f *file) error {
		if a := s.deleteFile(f, s.drawRoute(f)); !a.isSuccess() {
			return errors.New(a.String())
		}
		return nil
	})
}
