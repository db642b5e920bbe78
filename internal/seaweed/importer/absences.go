package importer

import (
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// removeFilesWithoutReplica deletes the files that every replica lacks, if all have had a vacuum, and one has since the file was imported.
// Unlike removeVacuumedFiles it needs no clock, and no order between the revisions of different replicas, which a replacement breaks.
func (p *pass) removeFilesWithoutReplica(r replica) {
	h, name := &p.history, p.getReplicaName(r)
	record, previous, absences := h.Replicas[name], map[uint64]bool{}, map[uint64]bool{}
	maps.Copy(previous, h.StaleAbsences[name])
	maps.Copy(previous, h.Absences[name])
	delete(h.StaleAbsences, name)
	hasNewVacuum := record.Verified.Length > 0 && r.Revision > record.Revision
	inferred := stamp{Revision: r.Revision, Time: r.ModifiedAt.UnixNano(), IsInferred: true}
	replicaCount, isRewritten := p.countReplicas(), !r.HasIndexPrefix(record.Verified)
	h.Absences[name] = absences
	for held := range p.session.Entries() {
		if held.State != importclient.Live {
			continue
		}
		if entry, isListed := r.FindEntry(held.Key); isListed {
			if entry.IsDeleted() {
				h.addStaleAbsence(name, held.Key, false)
			}
			continue
		}
		// The upload of a higher key may have followed the vacuum.
		isVacuumLater := hasNewVacuum && held.Key <= record.HighestKey
		absences[held.Key] = isVacuumLater || previous[held.Key] || r.Revision > decodeStamp(held.Stamp).Revision
		switch _, wasAbsent := previous[held.Key]; {
		case wasAbsent:
		case isVacuumLater:
			h.LostKeys[held.Key] = decodeStamp(held.Stamp).Revision
		case isRewritten && !h.IsVerified:
			h.FinalReplicas = nil // Their last passes may precede the import of the key.
		}
		if h.isVacuumedEverywhere(held.Key, replicaCount) || p.getDeleteQuorum() == 1 && h.hasLostKey(name, held.Key, decodeStamp(held.Stamp)) {
			p.session.Delete(held.Key, inferred.encode())
			p.job.result.DeletedCount++
			delete(h.Votes, held.Key)
			for _, keys := range h.Absences {
				delete(keys, held.Key)
			}
		}
	}
	if len(absences) == 0 {
		delete(h.Absences, name)
	}
	maps.DeleteFunc(h.LostKeys, func(key uint64, _ uint16) bool {
		return !p.findHeldVersion(key).isLive || len(h.StaleAbsences) == 0 && !h.isVacuumedEverywhere(key, 1)
	})
}

func (h *history) addStaleAbsence(replicaName string, key uint64, hasLaterVacuum bool) {
	if h.StaleAbsences[replicaName] == nil {
		h.StaleAbsences[replicaName] = map[uint64]bool{}
	}
	h.StaleAbsences[replicaName][key] = hasLaterVacuum
}

// recordNewKeys notes that the earlier passes over the other replicas did not find the files that r may add to the map.
// It precedes their import, so that each checkpoint has it.
func (p *pass) recordNewKeys(r replica) {
	for name, record := range p.history.Replicas {
		if name == p.getReplicaName(r) {
			continue
		}
		for _, entry := range r.Entries() {
			if entry.Key <= record.HighestKey && !entry.IsDeleted() && !p.findHeldVersion(entry.Key).isLive && p.isChange(r, entry) {
				p.history.addStaleAbsence(name, entry.Key, false)
			}
		}
	}
}

// pruneStaleAbsences removes the keys that are not live.
func (p *pass) pruneStaleAbsences() {
	maps.DeleteFunc(p.history.StaleAbsences, func(_ string, keys map[uint64]bool) bool {
		maps.DeleteFunc(keys, func(key uint64, _ bool) bool { return !p.findHeldVersion(key).isLive })
		return len(keys) == 0
	})
}

// hasLostKey reports whether a vacuum of the replica may have removed key, and no replica that has it has had a vacuum since.
// Unlike mayHaveVacuumed, it holds if the revisions of the replicas were unequal.
func (h *history) hasLostKey(replicaName string, key uint64, version stamp) bool {
	revision, isLost := h.LostKeys[key]
	return isLost && h.Absences[replicaName][key] && version.Revision <= revision
}

func (h *history) isVacuumedEverywhere(key uint64, replicaCount int) bool {
	lackingCount, hasLaterVacuum := 0, false
	for _, keys := range h.Absences {
		if isLater, isAbsent := keys[key]; isAbsent {
			lackingCount, hasLaterVacuum = lackingCount+1, hasLaterVacuum || isLater
		}
	}
	return hasLaterVacuum && lackingCount >= replicaCount
}

// mayHaveVacuumed reports whether the replica may have had a vacuum after a delete of that version.
func (r replica) mayHaveVacuumed(version stamp) bool {
	return version.Revision < r.Revision && version.Time <= r.ModifiedAt.UnixNano()
}

// isAbsentEverywhere reports whether as many replicas lack key as the volume has, or as it should have.
func (p *pass) isAbsentEverywhere(key uint64) bool {
	lackingCount := 0
	for _, keys := range p.history.Absences {
		if _, isAbsent := keys[key]; isAbsent {
			lackingCount++
		}
	}
	return lackingCount >= p.countReplicas() || lackingCount >= p.copyCount && p.copyCount >= quorum
}

// refuseAmbiguousAbsences is judgeVacuumedFile for the order in which the vacuumed replica is read last.
// It refuses the imported files that such a replica lacks, until two other replicas have them, and those that all replicas lack.
func (p *pass) refuseAmbiguousAbsences(replicas []replica) {
	unreadKeys := p.listUnreadKeys()
	for held := range p.session.Entries() {
		if _, isUnread := slices.BinarySearch(unreadKeys, held.Key); isUnread || held.State != importclient.Live {
			continue
		}
		for _, r := range replicas {
			if _, isListed := r.FindEntry(held.Key); isListed {
				continue
			}
			// SeaweedFS writes no tombstone for a file that it lacks.
			if !p.history.IsVerified && p.isAbsentEverywhere(held.Key) {
				p.refuseAbsence(r, held, `no replica has the imported file any more, so it is either deleted or lost there: keep it with --switch, or delete it with "smalti rm"`)
				continue
			}
			if version := decodeStamp(held.Stamp); !r.mayHaveVacuumed(version) && !p.history.hasLostKey(p.getReplicaName(r), held.Key, version) {
				continue
			}
			votes := p.history.openVotes(held.Key)
			if delete(votes, p.getReplicaName(r)); len(votes) >= quorum {
				continue
			}
			p.refuseAbsence(r, held, `this replica has had a later vacuum and lacks the imported file, so it has either seen its delete or missed its upload: `+
				`import the other replicas, and then this one again; or vacuum the one that has the file to keep it, or delete it with "smalti rm"`)
		}
	}
}

func (p *pass) refuseAbsence(r replica, held importclient.Entry, cause string) {
	p.refusals[held.Key] = refusal{isDisputed: true, event: Refusal{
		Volume: p.job.volumeID, Path: r.BasePath, Key: formatKey(held.Key), Cause: cause,
		ID: fileid.Needle{Volume: p.job.volumeID, Key: held.Key, Cookie: held.Cookie}.String(),
	}}
}
