package metadata

import "github.com/mosaic-lens/smalti/internal/cluster/replicaset"

// ReplicaSet returns Replicas without copying them.
func (v *Volume) ReplicaSet() replicaset.Set[ReplicaPlacement] { return v.Replicas }

// Membership implements replicaset.Replica.
func (r ReplicaPlacement) Membership() replicaset.Member {
	return replicaset.Member{ID: r.ID, Replaces: r.Replaces, IsIndex: r.IsIndex}
}

// IsVoter reports whether r is no target of a move.
func (r ReplicaPlacement) IsVoter() bool { return r.Membership().Role().IsVoter() }

// IsLearner reports whether r is the target of a move.
func (r ReplicaPlacement) IsLearner() bool { return r.Membership().Role().IsLearner() }
