package importer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

// LiveIDs has, by volume, the ids that the application still refers to.
type LiveIDs map[uint32][]fileid.Needle

func compareNeedles(a, b fileid.Needle) int {
	return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Cookie, b.Cookie))
}

// conflicts describes the keys of a volume in which a replica opposes the map. They prevent the cutover.
type conflicts struct {
	keyCount int
	// pendingCount of them await a pass over some replica, and are not refused.
	pendingCount int
	// blockedNames has the replicas with a refused or a chosen difference.
	blockedNames map[string]bool
	// hasNewChoice is set if another pass may import a file that the operator has just chosen.
	hasNewChoice bool
}

// reviewConflicts applies the operator's flags to the conflicting keys, and refuses those that remain.
// It waits for all replicas, unless the volume is served before: after a routine vacuum, each one differs from the map until the last is read.
func (p *pass) reviewConflicts() {
	hasAllReplicas := len(p.history.FinalReplicas) >= p.copyCount || len(p.census.settledNames) >= p.census.replicaCount
	remedy := `decide with --live-ids whether the file exists, and with --prefer-replica which content it has, or delete it with "smalti rm"`
	if !hasAllReplicas {
		remedy = "import the other replicas; or " + remedy
	}
	isDecidable := hasAllReplicas || p.options.ForcesSwitch || p.session.IsSwitched()
	p.conflicts = conflicts{blockedNames: map[string]bool{}}
	for _, key := range p.pruneDifferences() {
		held := p.findHeldVersion(key)
		c := p.compareKey(key, held)
		opponents := c.listOpponents()
		if _, isRefused := p.refusals[key]; isRefused || len(opponents) == 0 {
			continue
		}
		event := p.describeConflict(key, c, opponents)
		isChosen := func(name string) bool { return p.history.Differences[name][key].State == chosen }
		if selected, isResolved := c.resolve(p.findListedIDs(key), p.listPreferredReplicas(key)); isDecidable && isResolved && !slices.ContainsFunc(opponents, isChosen) {
			p.recordChoice(key, held, c, selected)
			event.Cause += "; the flags select " + describeResult(selected)
			if p.Report(Warning(event)); !slices.ContainsFunc(opponents, isChosen) {
				continue
			}
			p.conflicts.hasNewChoice = true
		}
		if p.conflicts.keyCount++; !isDecidable || slices.ContainsFunc(opponents, isChosen) {
			p.conflicts.pendingCount++
		} else {
			event.Cause += ": " + remedy
			p.refusals[key] = refusal{event: event}
		}
		for _, name := range opponents {
			p.conflicts.blockedNames[name] = isDecidable
		}
	}
}

// pruneDifferences removes those that a delete through the cluster has ended. It returns the keys of the others, in ascending order.
func (p *pass) pruneDifferences() (keys []uint64) {
	maps.DeleteFunc(p.history.Differences, func(_ string, differences map[uint64]difference) bool {
		maps.DeleteFunc(differences, func(key uint64, d difference) bool {
			return d.State != outdated && (d.getResult() == p.findHeldVersion(key).getResult() || d.IsLive && p.session.IsDeleted(key, d.Cookie))
		})
		keys = slices.AppendSeq(keys, maps.Keys(differences))
		return len(differences) == 0
	})
	slices.Sort(keys)
	return slices.Compact(keys)
}

// recordChoice applies a delete at once. Only a pass over a replica that has a file can import it.
func (p *pass) recordChoice(key uint64, held heldVersion, c comparison, selected result) {
	for name, d := range c.differences {
		if d.State = overruled; d.getResult() == selected {
			d.State = chosen
		}
		p.history.setDifference(name, key, d)
	}
	if held.IsLive && !selected.isLive {
		p.applyDelete(key, held, held.inferDelete())
	}
}

// findListedIDs returns nil if the list has no id of the volume, since it may be the export of another part of the application.
func (p *pass) findListedIDs(key uint64) (isListed func(cookie uint32) bool) {
	ids := p.options.LiveIDs[p.job.volumeID]
	if len(ids) == 0 {
		return nil
	}
	return func(cookie uint32) bool {
		_, found := slices.BinarySearchFunc(ids, fileid.Needle{Key: key, Cookie: cookie}, compareNeedles)
		return found
	}
}

// listPreferredReplicas returns the replicas that match Options.PreferredReplicas, and whose observation of key is known.
func (p *pass) listPreferredReplicas(key uint64) (names []string) {
	for _, pattern := range p.options.PreferredReplicas {
		host, directory, _ := strings.Cut(pattern, ":")
		for _, name := range slices.Sorted(maps.Keys(p.history.Replicas)) {
			if strings.HasPrefix(name, host+":"+strings.TrimRight(directory, "/")+"/") || name == pattern {
				names = append(names, name)
			}
		}
	}
	return slices.DeleteFunc(names, func(name string) bool { return p.history.Differences[name][key].State == outdated })
}

func (p *pass) describeConflict(key uint64, c comparison, opponents []string) Refusal {
	id, parts := fileid.Needle{Volume: p.job.volumeID, Key: key, Cookie: c.held.Cookie}, []string(nil)
	for _, name := range slices.Sorted(maps.Keys(p.history.Replicas)) {
		if d, differs := c.differences[name]; differs {
			parts = append(parts, name+" has "+describeResult(d.getResult()))
		} else if slices.Contains(c.settledNames, name) {
			parts = append(parts, name+" has "+describeResult(c.held.getResult()))
		}
	}
	if !c.isHeldSupported() {
		parts = append(parts, "an earlier run has found "+describeResult(c.held.getResult()))
	}
	if !c.held.IsLive {
		id.Cookie = c.differences[opponents[0]].Cookie
	}
	return Refusal{Volume: id.Volume, Key: formatKey(key), ID: id.String(), Cause: "the replicas conflict (" + strings.Join(parts, ", ") + ")"}
}

func describeResult(r result) string {
	if !r.isLive {
		return "no file"
	}
	return fmt.Sprintf("checksum %08x", r.Checksum)
}
