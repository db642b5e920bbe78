package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/mosaic-lens/smalti/internal/seaweed/format"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// checkpointTimeout bounds the commit of an interrupted pass.
const checkpointTimeout = 5 * time.Second

// pass brings the map of one volume up to date with the local replicas.
type pass struct {
	*Importer
	job     *job
	session session
	history history
	// copyCount is how many replicas the volume has, or should have if that is more.
	copyCount int
	conflicts conflicts
	// localReplicas has those that this pass has started to read, by name.
	localReplicas map[string]replica

	// startReplica sets these. previousDifferences are those of the last pass over the replica. prepareChange precedes each change of the map.
	census              census
	previousDifferences map[uint64]difference
	prepareChange       func()

	// mutex guards refusals, keyConflicts, unprovenDeletes, job.result, and the votes and differences of history.
	mutex sync.Mutex
	// refusals has the latest version of each key that could not be imported. Another replica may still supply it.
	refusals     map[uint64]refusal
	keyConflicts []keyConflict
	// unprovenDeletes has the keys that a local replica has, and for which IsDeleteUnproven holds.
	unprovenDeletes map[uint64]Warning
}

type refusal struct {
	version    stamp
	event      Refusal
	cause      error
	isDisputed bool
}

// replica is an open source.
type replica struct {
	*format.Replica
	disk *disk
}

func (im *Importer) runPass(ctx context.Context, j *job) (outcome, error) {
	// This check comes before the lease, so that a refused volume takes no space in the cluster.
	replicas, failures := im.openReplicas(j)
	defer func() { closeReplicas(replicas) }()
	if len(replicas) == 0 {
		im.refuseVolume(j, failures...)
		return finished, nil
	}
	session, err := im.openSession(ctx, j)
	if err != nil {
		return busy, err
	}
	defer session.Close() // A lease that is not released expires.
	// A snapshot must not be older than the previous pass of another host, whose new files would look vacuumed.
	if slices.ContainsFunc(replicas, func(r replica) bool { return !r.IsCurrent() }) {
		closeReplicas(replicas)
		if replicas, failures = im.openReplicas(j); len(replicas) == 0 {
			im.refuseVolume(j, failures...)
			return finished, nil
		}
	}
	p := &pass{Importer: im, job: j, session: session, refusals: map[uint64]refusal{}, localReplicas: map[string]replica{}, unprovenDeletes: map[uint64]Warning{}}
	if p.history, err = decodeHistory(session.Progress(), j.result.Collection); err != nil {
		return finished, err
	}
	for _, r := range replicas {
		if r.Collection != p.history.Collection {
			im.refuseVolume(j, fmt.Errorf("%s: another volume with this id has the collection %q: expected the volumes of one cluster", r.BasePath, p.history.Collection))
			return finished, nil
		}
		err = errors.Join(err, p.checkOrigin(r))
	}
	if err = errors.Join(err, p.identifyReplicas(ctx, replicas)); err != nil {
		im.refuseVolume(j, err)
		return finished, ctx.Err()
	}
	return p.run(ctx, replicas, failures)
}

// openReplicas returns the readable replicas, starting with the one that has seen the most.
func (im *Importer) openReplicas(j *job) (replicas []replica, failures []error) {
	operationCounts := map[*format.Replica]int{}
	// The preferred replica is opened last, so that it is not behind the others if the volume is in use.
	for _, source := range slices.Backward(j.sources) {
		opened, err := format.OpenReplica(source.Location)
		if err != nil {
			failures = append(failures, err)
			continue
		}
		// SeaweedFS cannot make an erasure-coded volume refuse deletes, so only the operator can state that none will reach it.
		opened.IsReadOnly = opened.IsReadOnly || im.options.IsSourceStopped || opened.IsEncoded() && im.options.ForcesSwitch
		for _, entry := range opened.Entries() {
			operationCounts[opened] += 2*int(entry.DeleteCount) + int(entry.WriteCount)
		}
		replicas = slices.Insert(replicas, 0, replica{opened, source.disk})
	}
	slices.SortStableFunc(replicas, func(a, b replica) int {
		return cmp.Or(cmp.Compare(b.Revision, a.Revision), cmp.Compare(operationCounts[b.Replica], operationCounts[a.Replica]))
	})
	return replicas, failures
}

func closeReplicas(replicas []replica) {
	for _, r := range replicas {
		r.Close()
	}
}

func (p *pass) run(ctx context.Context, replicas []replica, failures []error) (outcome, error) {
	for _, r := range replicas {
		p.startReplica(r)
		p.compareUnlistedKeys(r)
		if err := p.copyReplica(ctx, r); err != nil {
			checkpointCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), checkpointTimeout)
			defer cancel()
			_ = p.session.Commit(checkpointCtx, importclient.CommitOptions{}) // The next run repeats what this loses.
			return finished, err
		}
		p.history.recordRevision(p.getReplicaName(r), r)
		p.history.recordVacuum(r.Replica, p.listUnreadKeys())
	}
	warnings := append(p.resolveRefusals(), p.resolveKeyConflicts()...)
	isFinal := p.updateFinalReplicas(replicas)
	p.reviewConflicts()
	result := p.chooseOutcome(replicas)
	// The cutover waits until no replica can have a file or a delete that the map lacks.
	isComplete := isFinal && len(p.history.FinalReplicas) >= p.copyCount && p.conflicts.keyCount == 0
	p.history.IsVerified = p.history.IsVerified || isComplete || p.options.ForcesSwitch
	options := importclient.CommitOptions{Progress: p.history.encode(), Switch: isComplete || p.options.ForcesSwitch}
	if err := p.session.Commit(ctx, options); err != nil || result != finished {
		return result, err
	}
	if p.options.ReadsBack && p.session.IsSwitched() {
		if err := p.readBack(ctx); err != nil {
			return finished, err
		}
	}
	p.reportResult(replicas, failures, warnings, isFinal)
	return finished, nil
}

// listUnreadKeys returns, in ascending order, the keys that the replicas have and the map may lack.
func (p *pass) listUnreadKeys() []uint64 {
	keys := slices.Collect(maps.Keys(p.refusals))
	for _, conflict := range p.keyConflicts {
		keys = append(keys, conflict.entry.Key, conflict.header.Key)
	}
	slices.Sort(keys)
	return keys
}

// resolveRefusals removes those whose file the cluster has after all. It returns a warning for each damaged one.
func (p *pass) resolveRefusals() (warnings []Warning) {
	for _, key := range slices.Sorted(maps.Keys(p.refusals)) {
		refused := p.refusals[key]
		held, found := p.session.Find(key)
		version, isDamaged := decodeStamp(held.Stamp), errors.Is(refused.cause, format.ErrDamaged)
		// Versions of different revisions have no order.
		isUnordered := isDamaged && held.State == importclient.Live && version.Revision != refused.version.Revision
		switch {
		case refused.isDisputed:
		case found && (held.State == importclient.Deleted || isUnordered || version.Revision == refused.version.Revision && !refused.version.hasHigherCounts(version)):
			delete(p.refusals, key)
			if isDamaged && held.State == importclient.Live {
				refused.event.Cause += "; another copy was imported"
				warnings = append(warnings, Warning(refused.event))
			}
		case found && held.State == importclient.Live:
			refused.event.Cause += "; an earlier version stays imported"
			p.refusals[key] = refused
		}
	}
	return warnings
}

func (p *pass) chooseOutcome(replicas []replica) outcome {
	for _, refused := range p.refusals {
		if missing, isMissing := errors.AsType[*chunkError](refused.cause); isMissing && p.awaitsChunks && !p.passedVolumes[missing.volume] {
			return lacksChunks
		}
	}
	// The change may be a request that was in progress when the replica became read-only, or the delete of a refused file.
	needsRepeat := func(r replica) bool { return (r.IsReadOnly || len(p.refusals) > 0) && !r.IsCurrent() }
	// The local replicas that were read before a disagreement vote in the next pass.
	needsVotes := len(replicas) > quorum && len(p.refusals) > 0 && len(p.history.Votes) > 0
	if p.job.repeatCount < maxRepeatCount && (needsVotes || p.conflicts.hasNewChoice || slices.ContainsFunc(replicas, needsRepeat)) {
		p.job.repeatCount++
		return changed
	}
	return finished
}

// updateFinalReplicas reports whether the local replicas have nothing more to give.
func (p *pass) updateFinalReplicas(replicas []replica) (areFinal bool) {
	areFinal = true
	for _, r := range replicas {
		name, isCurrent := p.getReplicaName(r), r.IsCurrent()
		isFinal := r.IsReadOnly && len(p.refusals) == 0 && isCurrent
		if !isCurrent {
			p.census.settledNames = slices.DeleteFunc(p.census.settledNames, func(settled string) bool { return settled == name })
		}
		if record := p.history.Replicas[name]; len(p.refusals) == 0 {
			record.Verified = r.GetIndexPrefix()
			p.history.Replicas[name] = record
		}
		p.history.setFinal(name, isFinal)
		areFinal = areFinal && isFinal
	}
	return areFinal
}

func (p *pass) reportResult(replicas []replica, failures []error, warnings []Warning, isFinal bool) {
	volumeID, result := p.job.volumeID, &p.job.result
	for _, err := range failures {
		p.Report(Warning{Volume: volumeID, Cause: err.Error() + "; another replica was imported"})
	}
	for _, r := range replicas {
		if len(r.MissingShards) > 0 {
			p.Report(Warning{Volume: volumeID, Path: r.BasePath, Cause: fmt.Sprintf(
				"the shards %v are missing, and their servers may have the only record of a delete: name their directories too, or repeat your application's deletes", r.MissingShards)})
		}
		if r.UnlistedFileCount > 0 {
			p.Report(Warning{Volume: volumeID, Path: r.BasePath, Cause: fmt.Sprintf("%d files in the shards are in no .ecx file, so SeaweedFS does not serve them; they are not imported", r.UnlistedFileCount)})
		}
		if r.UnreadableTailSize > 0 && r.IsCurrent() {
			p.Report(Warning{Volume: volumeID, Path: r.BasePath, Cause: fmt.Sprintf("the last %d bytes are not in the index, and are no needle", r.UnreadableTailSize)})
		}
	}
	for _, warning := range warnings {
		p.Report(warning)
	}
	if p.conflicts.pendingCount > 0 {
		p.Report(Warning{Volume: volumeID, Cause: fmt.Sprintf("%d keys that differ from the imported ones await a run on the other replicas", p.conflicts.pendingCount)})
	}
	for _, key := range slices.Sorted(maps.Keys(p.refusals)) {
		p.Report(p.refusals[key].event)
	}
	for _, key := range slices.Sorted(maps.Keys(p.unprovenDeletes)) {
		p.Report(p.unprovenDeletes[key])
	}
	lostCount := 0
	for held := range p.session.Entries() {
		if held.State == importclient.Live {
			result.FileCount++
		}
		if p.session.NeedsCopy(held.Key) {
			lostCount++
		}
	}
	if lostCount > 0 {
		p.Report(Warning{Volume: volumeID, Cause: fmt.Sprintf("%d files are still in a lost import volume; import the other replicas before its waiver", lostCount)})
	}
	if missingCount := p.session.CountMissingFiles(); missingCount > 0 {
		lostCount += missingCount
		p.Report(Warning{Volume: volumeID, Cause: fmt.Sprintf(
			"%d imported files are in a lost stripe or only on lost disks, or were not restored, and no pass copies them; save them from SeaweedFS before you remove the volume", missingCount)})
	}
	result.RefusedCount, result.CopyCount, result.FinalCopyCount = len(p.refusals), p.copyCount, 0
	for _, name := range p.history.FinalReplicas {
		if !p.conflicts.blockedNames[name] {
			result.FinalCopyCount++
		}
	}
	switch {
	case p.isDryRun():
		result.State = StateChecked
	case p.session.IsSwitched():
		result.State, result.IsRemovable = StateSwitched, isFinal && p.history.IsVerified && len(p.refusals)+len(p.unprovenDeletes)+p.conflicts.keyCount+lostCount == 0
	default:
		result.State = StateCopied
	}
}

func (im *Importer) refuseVolume(j *job, causes ...error) {
	for _, err := range causes {
		im.Report(Refusal{Volume: j.volumeID, Cause: err.Error()})
	}
	j.result.State = StateRefused
}
