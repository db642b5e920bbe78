package capture

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/backup/clusterclient"
	"github.com/mosaic-lens/smalti/internal/backup/repository"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

const (
	// unseenVolumeTimeout lets the volume servers show, after a restart of the cluster, that they have no unknown volume.
	unseenVolumeTimeout      = 10 * time.Second
	unseenVolumePollInterval = 500 * time.Millisecond
	maxNamedVolumeCount      = 20
)

// describeCluster compares the cluster's history with that of earlier, which may be nil.
func (b *backup) describeCluster(ctx context.Context, earlier *protocol.ClusterDescription) (*protocol.ClusterDescription, error) {
	description, err := clusterclient.Call(ctx, b.Cluster, protocol.DescribeCluster, &protocol.DescribeClusterRequest{EarlierPosition: earlier.GetPosition()})
	if description.GetIsRestoring() {
		return nil, errors.New(`"smalti restore" has not finished in this cluster`)
	}
	return description, err
}

// describeSettledCluster is describeCluster, but waits up to unseenVolumeTimeout while the cluster may lack volumes.
func (b *backup) describeSettledCluster(ctx context.Context, earlier *protocol.ClusterDescription) (*protocol.ClusterDescription, error) {
	for deadline := time.Now().Add(unseenVolumeTimeout); ; {
		description, err := b.describeCluster(ctx, earlier)
		if !description.GetMayLackVolumes() || time.Now().After(deadline) {
			return description, err
		}
		if !async.Sleep(ctx, unseenVolumePollInterval) {
			return nil, ctx.Err()
		}
	}
}

// describeOmission returns why the volumes that cluster lists may lack saved files, or "".
func describeOmission(cluster *protocol.ClusterDescription) string {
	if cluster.MayLackVolumes {
		return "absent volume servers may have volumes that the metadata lacks"
	}
	if ids := cluster.IncompleteVolumes; len(ids) > 0 {
		return fmt.Sprintf("absent disks may have further files of %d volumes, first %v", len(ids), ids[:min(len(ids), maxNamedVolumeCount)])
	}
	return ""
}

// listTargetHashes returns the value of protocol.BackupRecord.TargetHashes in a request. Disks that share a Location differ in their repositories.
func (b *backup) listTargetHashes() []uint64 {
	if b.Location == "" {
		return nil
	}
	return []uint64{xxh3.HashString(b.Location), xxh3.HashString(b.repository.GetID())}
}

// listCopyHashes returns one more target if record, which was read before the previous manifest, has a later backup than this
// repository, and no other target. A copy of the repository then shares its Location.
func (b *backup) listCopyHashes(record *protocol.BackupRecord) []uint64 {
	if b.Location == "" || !slices.Equal(record.GetTargetHashes(), b.listTargetHashes()) || record.StartTimeUnix <= b.previous.GetStartTimeMs()/1000 {
		return nil
	}
	return []uint64{xxh3.HashString("copy of " + b.repository.GetID())}
}

// openRepository creates a repository only where the cluster knows that it has had none, or the operator says so.
func (b *backup) openRepository(ctx context.Context) (*repository.Repository, error) {
	incarnation, reason := b.start.Position.GetIncarnation(), b.explainKnownTarget()
	if reason == "" || b.IsNewTarget {
		return repository.OpenOrCreate(ctx, b.Target, b.Key, incarnation)
	}
	opened, err := repository.OpenForCluster(ctx, b.Target, b.Key, incarnation)
	if errors.Is(err, repository.ErrNoBackup) {
		return nil, fmt.Errorf("%s has no backup, but %s; mount its file system, or pass --new-target to start a new backup there", b.Location, reason)
	}
	return opened, err
}

// explainKnownTarget returns why Location may have had a backup, or "".
func (b *backup) explainKnownTarget() string {
	switch record := b.start.Backup; {
	case b.Location == "":
		return ""
	case slices.Contains(record.GetTargetHashes(), xxh3.HashString(b.Location)):
		return "the cluster has been backed up to it"
	case b.start.Position.GetRecoveryCount() > 0:
		return "the cluster has forgotten its targets in a rebuild"
	case record.MayLackTargets():
		return "the cluster has backups whose targets it has not recorded"
	}
	return ""
}
