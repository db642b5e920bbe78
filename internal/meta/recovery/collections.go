package recovery

import (
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// repairClassName replaces a name that release 0.4.0 has overwritten, if the true one can be derived. class may be nil.
// A rebuild raises the cluster version, so no finalize does that afterwards.
func (p *planner) repairClassName(class *protocol.VolumeClass) {
	if !collection.DecodeClass(class).HasValidName() {
		resolved, _ := p.cluster.Collections.ResolveImportClass(class)
		class.Collection = resolved.Collection
	}
}

// ensureCollection repairs the name in the class of a volume, and creates its collection if no source has the settings. It stays private, with a new key.
func (p *planner) ensureCollection(class *protocol.VolumeClass) {
	p.repairClassName(class)
	if p.cluster.Collections.Find(class.GetCollection()) != nil {
		return
	}
	settings := &protocol.Collection{Name: class.Collection, Revision: 1, IsPrivate: class.IsPrivate}
	if class.IsPrivate {
		settings.ReadKey = collection.GenerateReadKey()
	}
	p.cluster.Collections = p.cluster.Collections.Merge(settings)
}

// replaceUnconfirmedCredentials replaces every read key, and revokes every named token, if the absent servers may be the only ones that have synced a revocation.
func (p *planner) replaceUnconfirmedCredentials(serverCount int) {
	if len(p.summary.AbsentServers) < max(replicaset.Quorum, replicaset.GetRevocationQuorum(serverCount)) {
		return
	}
	for _, settings := range p.cluster.Collections.List() {
		if !settings.IsPrivate && len(settings.NamedTokens) == 0 {
			continue
		}
		replaced := proto.CloneOf(settings)
		if replaced.Revision, replaced.NamedTokens = settings.Revision+1, nil; settings.IsPrivate {
			replaced.ReadKey = collection.GenerateReadKey()
		}
		p.cluster.Collections, p.summary.ReplacesCredentials = p.cluster.Collections.Merge(replaced), true
	}
}

// renewCollectionRevisions makes the rebuilt settings replace all that the volume servers have.
func (p *planner) renewCollectionRevisions() {
	renewed := p.cluster.Collections.List()
	for index, settings := range renewed {
		renewed[index] = proto.CloneOf(settings)
		renewed[index].Revision = max(p.cluster.Collections.Revision(), uint64(p.recoveryCount)*protocol.EpochsPerRecovery) + 1
	}
	p.cluster.Collections = p.cluster.Collections.Merge(renewed...)
}
