package replicaset

import "slices"

// A replica set is settled once no earlier set can serve a read without the log. Only a settled set
// serves such reads, so at most one former set can: the last one that was settled. The functions in this
// file take the addresses of that set, which are empty while the current set is settled.

// RecordChange returns the former addresses after a change to the set that was at previous.
func RecordChange(former, previous []string) []string {
	if len(former) > 0 {
		return former
	}
	return previous
}

// CanCoordinateDelete reports whether every set that can serve a read asks the current replica at address.
func CanCoordinateDelete(former []string, address string) bool {
	return len(former) == 0 || slices.Contains(former, address)
}

// CanSettle reports whether the current set is settled once the server at address has applied the log up to cursor.
// From finalSlot on, no delete that was validated before the last change can be committed.
func CanSettle(former []string, finalSlot uint64, address string, cursor uint64) bool {
	return cursor >= finalSlot && slices.Contains(former, address)
}
