package recovery

import (
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/replicaset"
)

// ensureCollection creates the collection of a volume if no source has its settings. It stays private, with a new key.
func (p *planner) ensureCollection(class *protocol.VolumeClass) {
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
