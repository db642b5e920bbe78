package replica

import "github.com/mosaic-lens/smalti/internal/cluster/version"

// AdmitsOnlyRestore reports whether an upload needs protocol.RestoreTokenPrefix. Each id of the volume may have a content that only the backup knows.
func (r *Replica) AdmitsOnlyRestore() bool {
	return r.Volume().IsBeingRestored() && r.manager.config.Version.Get() >= version.Cluster5
}
