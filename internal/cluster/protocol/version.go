package protocol

import (
	"context"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var (
	// GetNodeVersion is served by metadata nodes and volume servers.
	GetNodeVersion = rpc.Declare[Empty, NodeVersion](110, "GetNodeVersion", rpc.RoleAdmin)
	// Finalize raises the cluster version to the highest that the metadata node supports. It fails
	// with Conflict unless every node answers and supports that version.
	Finalize = rpc.Declare[Empty, FinalizeResponse](111, "Finalize", rpc.RoleAdmin)
	// PersistCatalogs is served by volume servers. It succeeds once the catalogs of all their working disks
	// have synced their volumes under the request's values.
	PersistCatalogs = rpc.Declare[PersistCatalogsRequest, Empty](177, "PersistCatalogs", rpc.RoleNode)
)

// ServeNodeVersion is the handler of GetNodeVersion.
func ServeNodeVersion(context.Context, *Empty) (*NodeVersion, error) {
	return &NodeVersion{Build: version.Get(), MaxClusterVersion: uint32(version.MaxCluster)}, nil
}

// FormatVersion returns the cluster version at the creation of the volume. It never changes.
func (x *Volume) FormatVersion() version.Cluster { return version.DecodeCluster(x.GetFormat()) }
