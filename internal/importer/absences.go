package importer

import "github.com/mosaic-lens/smalti/internal/importclient"

// removeFilesWithoutReplica deletes the files that every replica lacks, if all have had a vacuum, and one has since the file was imported.
// Unlike removeVacuumedFiles it needs no clock, and no order between the revisions of different replicas, which a replacement breaks.
func (p *pass) removeFilesWithoutReplica(r replica) {
	h, name := &p.history, p.getReplicaName(r)
	record, previous, absences := h.Replicas[name], h.Absences[name], map[uint64]bool{}
	hasNewVacuum := record.Verified.Length > 0 && r.Revision > record.Revision
	inferred := stamp{Revision: r.Revision, Time: r.ModifiedAt.UnixNano(), IsInferred: true}
	replicaCount := p.copyCount
	if len(h.Servers) == 0 { // Otherwise the master has counted them, and the history may name one that was replaced.
		replicaCount = max(replicaCount, len(h.Replicas))
	}
	h.Absences[name] = absences
	for held := range p.session.Entries() {
		if _, isListed := r.FindEntry(held.Key); isListed || held.State != importclient.Live || r.Revision == 0 {
			continue
		}
		absences[held.Key] = hasNewVacuum || previous[held.Key] || r.Revision > decodeStamp(held.Stamp).Revision
		if h.isVacuumedEverywhere(held.Key, replicaCount) {
			p.session.Delete(held.Key, inferred.encode())
			p.job.result.DeletedCount++
			for _, keys := range h.Absences {
				delete(keys, held.Key)
			}
		}
	}
	if len(absences) == 0 {
		delete(h.Absences, name)
	}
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
