package protocol

import "github.com/mosaic-lens/smalti/internal/cluster/replicaset"

// ReplicaSet returns Replicas without copying them. v may be nil.
func (v *Volume) ReplicaSet() replicaset.Set[*VolumeMember] { return v.GetReplicas() }

// Membership implements replicaset.Replica.
func (m *VolumeMember) Membership() replicaset.Member {
	return replicaset.Member{ID: m.GetId(), Replaces: m.GetReplaces(), IsIndex: m.GetIsIndex()}
}

// IsVoter is false if m is nil.
func (m *VolumeMember) IsVoter() bool { return m != nil && m.Membership().Role().IsVoter() }

// IsLearner is false if m is nil.
func (m *VolumeMember) IsLearner() bool { return m.Membership().Role().IsLearner() }
