package protocol

import "cmp"

// SelectNewer returns the list with the later position. Either may be nil.
func (x *ServerList) SelectNewer(other *ServerList) *ServerList {
	a, b := other.GetPosition(), x.GetPosition()
	if cmp.Or(cmp.Compare(a.GetRecoveryCount(), b.GetRecoveryCount()), cmp.Compare(a.GetLength(), b.GetLength())) > 0 {
		return other
	}
	return x
}
