package simulation

var _ = register(&faults, fault{name: "corrupt copies", severity: destructive, roles: []role{volumeRole}, inject: func(s *simulation, target *machine) (hasEffect bool) {
	defer s.cutPower(target)()
	copies := s.scanDisks()
	for range 10 {
		for _, c := range s.drawFile().contents {
			for _, stored := range filterElements(copies[c.serial], func(stored storedCopy) bool { return stored.server == target }) {
				s.corruptFile(stored.disk.device, stored.path, stored.offset+int64(markerLength))
				hasEffect = true
			}
		}
	}
	return hasEffect
}})
