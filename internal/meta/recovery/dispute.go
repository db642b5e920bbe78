package recovery

import (
	"bytes"
	"context"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/history"
)

// Diverged histories may both have issued a key. A key is disputed if one of them stored a file under it, and only
// the other, which never had its commit, deleted it. That delete may be of an unused id, so the file is kept, and gets 503
// until the delete is repeated or the operator accepts the loss.

func (s *Service) checkPositions(_ context.Context, request *protocol.CheckPositionsRequest) (*protocol.CheckPositionsResponse, error) {
	response := new(protocol.CheckPositionsResponse)
	for _, position := range request.Positions {
		response.IsLacking = append(response.IsLacking, s.log.History().Compare(position) > history.Replaced)
	}
	return response, nil
}

// findDivergedSources sets divergedSources of each node. Unless a node has halted, one that lacks a position only lags.
func findDivergedSources(ctx context.Context, nodes, servers []*source) error {
	survivors := slices.DeleteFunc(slices.Clone(nodes), func(member *source) bool { return len(member.Positions) == 0 })
	if !slices.ContainsFunc(survivors, func(member *source) bool { return !member.IsIntact && !member.IsRecovering }) {
		return nil
	}
	request, owners := new(protocol.CheckPositionsRequest), []*source(nil)
	for _, described := range slices.Concat(nodes, servers) {
		for _, position := range described.Positions {
			request.Positions, owners = append(request.Positions, position), append(owners, described)
		}
	}
	return callSources(ctx, survivors, func(ctx context.Context, target *source) error {
		response, err := protocol.CheckPositions.Call(ctx, target.client, request)
		target.divergedSources = map[*source]bool{}
		for index, isLacking := range response.GetIsLacking() {
			if isLacking {
				target.divergedSources[owners[index]] = true
			}
		}
		return err
	})
}

// findDisputes returns further evidence, whose volumes have only a secret and disputed keys.
func findDisputes(all Evidence) (disputes []*protocol.Evidence) {
	for _, deleter := range all.Reports {
		if len(deleter.Volume.GetSecret()) == 0 {
			continue
		}
		var saved, deleted bitmap.Bitmap
		for _, evidence := range all.Reports {
			if !all.HasDiverged(deleter, evidence) || !bytes.Equal(evidence.Volume.GetSecret(), deleter.Volume.Secret) {
				continue
			}
			saved.AddAll(evidence.Committed)
			deleted.AddAll(evidence.Deleted)
			for _, replica := range evidence.Replicas {
				saved.AddAll(replica.VerifiedKeys)
				saved.AddAll(replica.Stored)
			}
		}
		if keys := slices.Collect(saved.Subtract(deleted).Intersect(deleter.Deleted).Subtract(deleter.Committed).Keys()); len(keys) > 0 {
			disputes = append(disputes, &protocol.Evidence{Volume: &protocol.Volume{Secret: deleter.Volume.Secret, DisputedKeys: keys}})
		}
	}
	return disputes
}

// listVoidTombstones returns the tombstones of disputed keys in evidence, unless it follows the recovery that found the dispute.
func (v *MergedVolume) listVoidTombstones(evidence *protocol.Evidence) bitmap.Bitmap {
	return v.disputed.Subtract(bitmap.New(evidence.Volume.GetDisputedKeys())).Intersect(evidence.Deleted)
}

// renewMembers gives a new replica id to each member whose storage has a void tombstone, and so refuses that file.
// Its disk then copies all files again, so a member that alone holds one is left as it is.
func (v *MergedVolume) renewMembers() {
	for _, renewed := range v.members {
		// An absent member may have one too. It is left as it is if its return may decide a file or a delete.
		mayHaveVoidTombstone := v.hasVoidTombstone && !renewed.isPresent && v.hasQuorum() && len(v.undecidedKeys) == 0
		if !renewed.hasVoidTombstone && !mayHaveVoidTombstone {
			continue
		}
		unique := renewed.held.Subtract(v.deleted)
		for _, other := range v.members {
			if other != renewed && other.isPresent {
				unique = unique.Subtract(other.held)
			}
		}
		if unique.Count() == 0 && !v.getReplicaSet().IsMoving(renewed) {
			renewed.Id, renewed.held = v.NextReplica, nil
			v.NextReplica++
		}
	}
	sortReplicas(v.members)
}
