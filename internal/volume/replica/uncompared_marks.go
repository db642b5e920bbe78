package replica

import (
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/disk/catalog"
	"github.com/mosaic-lens/smalti/internal/disk/storage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/copystate"
)

// Release 0.3.0 marked the copies in earlier volumes from their held bits alone. So marked copies are compared too, until the
// catalog records that all were. Meanwhile such a copy counts as unmarked.

// hasTrustedMarks reports whether a mark proves its copy.
func (r *Replica) hasTrustedMarks() bool {
	return r.HasMarks() || r.disk.catalog.AreMarksCompared(r.volumeID, r.id)
}

// hasUncomparedMark reports whether only an untrusted mark vouches for the local copy of key, which has digest.
func (r *Replica) hasUncomparedMark(key uint32, digest storage.Digest) bool {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.states.AwaitsComparison(key) && r.disk.catalog.GetMark(r.volumeID, key) == catalog.ComputeMark(digest[:])
}

// CheckReplaceable fails if a server of release 0.3.0, which trusts its marks, could overrule the marked local copy.
func (r *Replica) CheckReplaceable(key uint32, digest storage.Digest) error {
	if r.manager.config.Version.Get() < version.Cluster4 && r.hasUncomparedMark(key, digest) {
		return rpc.Errorf(rpc.Unavailable, "no other replica confirms this copy of key %d of volume %d; start and upgrade all servers, and run smalti admin finalize", key, r.volumeID)
	}
	return nil
}

// recordComparedMarks ends the comparisons once every marked copy is verified, and release 0.3.0 can add no mark.
func (r *Replica) recordComparedMarks() {
	if r.hasTrustedMarks() || r.manager.config.Version.Get() < version.Cluster4 {
		return
	}
	r.mutex.RLock()
	remaining, wasLoaded := r.states.ListUncompared(), r.states.Phase() != copystate.Unloaded
	remaining.AddAll(r.states.ListUnproven())
	r.mutex.RUnlock()
	if marked := r.disk.catalog.ListMarkedKeys(r.volumeID); len(marked) == 0 || wasLoaded && !slices.ContainsFunc(marked, remaining.Contains) {
		r.disk.catalog.SetComparedReplica(r.volumeID, r.id)
	}
}
