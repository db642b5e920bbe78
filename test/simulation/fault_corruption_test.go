package simulation

import (
	"errors"
	"os"

	"github.com/stretchr/testify/require"
)

var _ = register(&faults, fault{name: "corrupt copies", severity: destructive, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) (hasEffect bool) {
	defer s.cutPower(target)()
	copies := s.scanDisks()
	for range 10 {
		for _, c := range s.drawFile().contents {
			for _, stored := range filterElements(copies[c.serial], func(stored storedCopy) bool { return stored.server == target }) {
				s.logf("corrupting %v in %v", c, stored)
				handle, err := stored.disk.device.OpenFile(stored.path, os.O_RDWR)
				require.NoError(s.t, err)
				_, err = handle.WriteAt([]byte("corruption"), stored.offset+int64(markerLength))
				require.NoError(s.t, errors.Join(err, handle.Sync(), handle.Close()))
				hasEffect = true
			}
		}
	}
	return hasEffect
}})
