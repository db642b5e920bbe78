package importer

import (
	"maps"
	"slices"
	"sync"

	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// A pass records where its replica differs from the map, and changes the map only for a new key, a result that all replicas have,
// or a choice of the operator. Before the cutover it also copies a likely later request, which the other replicas must then confirm.

// startReplica precedes the reading of r, which records all its differences again.
func (p *pass) startReplica(r replica) {
	h, name := &p.history, p.getReplicaName(r)
	p.updateOnlySource(r)
	if slices.Contains(h.FinalReplicas, name) && r.GetIndexPrefix() != h.Replicas[name].Verified {
		h.FinalReplicas = nil // The volume may have been writable again.
	}
	p.previousDifferences, p.localReplicas[name] = h.Differences[name], r
	delete(h.Differences, name)
	p.census = census{settledNames: p.census.settledNames, copyCount: p.copyCount, replicaCount: p.countReplicas()}
	p.census.settledNames = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.census.settledNames, h.FinalReplicas, []string{name}))))
	if h.OnlyDirectoryID != "" && len(h.Replicas) == 1 {
		p.census.replicaCount = 1 // This replica has had every imported file.
	}
	if p.options.ForcesSwitch {
		p.census.forcedCount = quorum
		if !slices.ContainsFunc(r.Entries(), func(entry format.Entry) bool { return p.findHeldVersion(entry.Key).IsLive }) {
			p.census.forcedCount = min(quorum, len(h.Replicas)) // The operator has overruled checkUnrelatedReplica.
		}
	}
	// A checkpoint has the changes of the map, but not the differences that they cause.
	checkpoint := *h
	checkpoint.Replicas = maps.Clone(h.Replicas)
	checkpoint.discardComparisons()
	progress := checkpoint.encode()
	p.prepareChange = sync.OnceFunc(func() { p.session.SetProgress(progress) })
}

// compareUnlistedKeys reconciles the live keys of the map that the index of r lacks.
func (p *pass) compareUnlistedKeys(r replica) {
	for entry := range p.session.Entries() {
		if _, isListed := r.FindEntry(entry.Key); isListed || entry.State != importclient.Live {
			continue
		}
		name, held := p.getReplicaName(r), p.findHeldVersion(entry.Key)
		if p.recordDifference(name, entry.Key, held, observation{stamp: stamp{Revision: r.Revision}}) {
			p.applyDelete(entry.Key, held, held.inferDelete())
		}
	}
}

// recordDifference reports whether observed, which differs from held, must replace it.
func (p *pass) recordDifference(replicaName string, key uint64, held heldVersion, observed observation) bool {
	if !held.isKnown {
		return true
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	d := difference{observation: observed}
	if previous := p.previousDifferences[key]; previous.State != outdated && previous.getResult() == observed.getResult() {
		d.State = previous.State
	}
	p.history.setDifference(replicaName, key, d)
	isProvisional := d.State == undecided && held.precedes(observed.stamp) && (!held.isListed() || !p.session.IsSwitched())
	return d.State == chosen || isProvisional || p.compareKey(key, held).isUnanimous(observed.getResult())
}

func (p *pass) compareKey(key uint64, held heldVersion) comparison {
	c := comparison{census: p.census, held: held.observation, differences: map[string]difference{}}
	for name, differences := range p.history.Differences {
		if d, differs := differences[key]; differs && d.State != outdated {
			d.hasDamagedEntry = slices.Contains(p.history.DamagedKeys[key], name)
			c.differences[name] = d
		}
	}
	return c
}

// recordChange updates the differences after the map's result for key has changed from that of previous to current.
func (p *pass) recordChange(key uint64, previous heldVersion, current result, sourceName string) {
	if previous.getResult() == current {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	h, state := &p.history, undecided
	for _, differences := range h.Differences {
		if d := differences[key]; d.State == chosen && d.getResult() == current {
			state = overruled
		}
	}
	for name, record := range h.Replicas {
		d, differs := h.Differences[name][key]
		isObserved, isSettled := differs && d.State != outdated, slices.Contains(p.census.settledNames, name)
		switch {
		case name == sourceName || isObserved && d.getResult() == current:
			delete(h.Differences[name], key)
		case !previous.isKnown:
			if p.hasLackedNewKey(name, key) {
				h.setDifference(name, key, difference{observation: observation{stamp: stamp{Revision: record.Revision}}})
			}
		case !isSettled && state != overruled || differs && !isObserved:
			h.setDifference(name, key, difference{State: outdated})
		case differs:
			h.setDifference(name, key, difference{observation: d.observation, State: state})
		default:
			agreeing := previous.observation
			agreeing.Revision, agreeing.IsInferred = record.Revision, false
			h.setDifference(name, key, difference{observation: agreeing, State: state})
		}
	}
}

// hasLackedNewKey reports whether the last pass over a replica is known to have lacked a key that the map lacked too.
func (p *pass) hasLackedNewKey(replicaName string, key uint64) bool {
	if r, isLocal := p.localReplicas[replicaName]; isLocal {
		_, isListed := r.FindEntry(key) // Its file may have been refused.
		return !isListed
	}
	// A writable replica may have received a higher key since.
	record := p.history.Replicas[replicaName]
	return slices.Contains(p.history.FinalReplicas, replicaName) || record.Revision > 0 && record.Verified.Length > 0 && key <= record.HighestKey
}

// applyDelete removes the file of key from the map, or replaces the stamp of its delete.
func (p *pass) applyDelete(key uint64, held heldVersion, version stamp) {
	p.prepareChange()
	p.session.Delete(key, version.encode())
	if held.IsLive {
		p.recordChange(key, held, result{}, "")
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.job.result.DeletedCount++
		delete(p.history.Votes, key)
	}
}
