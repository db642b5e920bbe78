package protocol

import "slices"

// HasIndexReplica reports whether a voter or a learner of v reads its files from the stripe.
func (v *Volume) HasIndexReplica() bool {
	return slices.ContainsFunc(v.GetReplicas(), (*VolumeMember).GetIsIndex)
}
