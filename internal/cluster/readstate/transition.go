package readstate

// Loss has the facts on which an operator's waiver of a volume depends.
type Loss struct {
	// IsDeclared is set if a declaration of loss has completed since the last rebuild.
	IsDeclared bool
	// CoversAllReplicas is set if the disk of every replica and shard is declared lost.
	CoversAllReplicas bool
	// HasUnwaivedReplica is set if a lost replica, or a removed voter that may have uncommitted copies, is not waived yet.
	HasUnwaivedReplica bool
	// HasAwaitedReplica is set if a replica can neither confirm the volume nor is declared lost.
	HasAwaitedReplica bool
}

// Transition is the outcome of a waiver. All other changes of a State follow from what replicas report, or from a rebuild.
type Transition uint8

const (
	// Unchanged volumes need no waiver.
	Unchanged Transition = iota
	// Waive leads to Waived.
	Waive
	// Drop removes the volume.
	Drop
	// AwaitReplica refuses, since a disk that may return could still confirm the volume.
	AwaitReplica
	// AwaitDeclaration refuses, since a disk that no record names may return.
	AwaitDeclaration
)

// AcceptLoss returns what a waiver does to a volume with state s.
func (s State) AcceptLoss(loss Loss) Transition {
	switch {
	case loss.CoversAllReplicas:
		return Drop
	case !s.IsWaiting() && !loss.HasUnwaivedReplica:
		return Unchanged
	case s <= Unconfirmed && loss.HasAwaitedReplica:
		return AwaitReplica
	case !loss.IsDeclared:
		return AwaitDeclaration
	}
	return Waive
}
