package recovery

import (
	"google.golang.org/protobuf/proto"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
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

// renewCollectionRevisions makes the rebuilt settings replace all that the volume servers have.
func (p *planner) renewCollectionRevisions() {
	renewed := p.cluster.Collections.List()
	for index, settings := range renewed {
		renewed[index] = proto.CloneOf(settings)
		renewed[index].Revision = max(p.cluster.Collections.Revision(), uint64(p.recoveryCount)*protocol.EpochsPerRecovery) + 1
	}
	p.cluster.Collections = p.cluster.Collections.Merge(renewed...)
}
