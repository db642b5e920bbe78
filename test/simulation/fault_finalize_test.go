package simulation

import (
	"math/rand/v2"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/meta/metadata"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
)

var _ = register(&faults, fault{name: "finalize", severity: transient, inject: func(s *simulation, _ *machine) bool {
	members, err := callMetadata(s, protocol.Members, new(protocol.Empty))
	return err == nil && version.Cluster(members.ClusterVersion) < version.MaxCluster && s.runAdmin(10*time.Second, "finalize") == nil
}})

// bootstrapMetadataNode starts one seed in three as an upgrade that is not finalized.
func (s *simulation) bootstrapMetadataNode(config metaserver.Config) error {
	if config.FirstVolumeID != 0 || rand.New(rand.NewPCG(s.seed, 3)).IntN(3) != 0 {
		return metaserver.Bootstrap(config)
	}
	state := metadata.New(1)
	state.ApplyOrdered(1, replog.ProcessID{}, metadata.Encode(&metadata.RaiseVersion{ClusterVersion: uint32(version.MinServing)}))
	return replog.Bootstrap(replog.Config{
		ClusterID: config.ClusterID, FS: config.FileSystem, Directory: config.Directory, Addresses: config.Addresses, NodeIndex: config.NodeIndex,
		InitialState: replog.SeedHistory(state.CaptureChanges(), 0),
	})
}
