package statuspage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
)

// Level is the severity of a Verdict.
type Level string

// The levels.
const (
	LevelOK      Level = "ok"
	LevelWarning Level = "warning"
	LevelFailing Level = "failing"
	// LevelUnknown means that the answering node has no current evidence.
	LevelUnknown Level = "unknown"
)

// Verdict answers one question about the cluster.
type Verdict struct {
	Level   Level  `json:"level"`
	Summary string `json:"summary"`
}

func newVerdict(level Level, format string, arguments ...any) Verdict {
	return Verdict{level, fmt.Sprintf(format, arguments...)}
}

// assess sets the verdicts and the problems from the other fields, and from the results of ProbeUploads.
func (o *Overview) assess(probeResults []error) {
	isReady := slices.ContainsFunc(o.Metadata, func(node MetadataNode) bool { return node.Address == o.Address && node.isReady() })
	o.IsCurrent, o.isUnconfirmed = isReady && !o.isEvidenceStale, isReady && o.isUnconfirmed
	switch {
	case o.IsCurrent:
		storage := o.Storage.ClusterStatus
		o.Uploads, o.Reads, o.Data = assessUploads(storage, probeResults), assessReads(storage), assessData(storage)
		if volumeCount := len(o.WaitingVolumes[readstate.Unconfirmed.String()]); volumeCount > 0 && o.Reads.Level != LevelFailing {
			o.Reads = newVerdict(LevelFailing, "refused in the volumes that two replicas must first confirm: %d; see docs/confirmation.md", volumeCount)
		}
		if o.isRestoring && o.Reads.Level != LevelFailing {
			o.Reads = newVerdict(LevelFailing, `refused for the files that "smalti restore" has not restored yet; if it has stopped, run it again`)
		}
	case isReady:
		unknown := newVerdict(LevelUnknown, "unknown: %s has just caught up, and waits for the volume servers' heartbeats", o.Address)
		o.Uploads, o.Reads, o.Data = unknown, unknown, unknown
	case !o.hasMajority():
		o.Uploads = newVerdict(LevelFailing, "refused with 503")
		o.Reads = newVerdict(LevelFailing, "refused with 503, except in volumes whose replicas all run with outage-reads; see docs/outage-reads.md")
		o.Data = newVerdict(LevelUnknown, "unknown: volume servers cannot report without a majority")
	default:
		unknown := newVerdict(LevelUnknown, "unknown: %s is not ready, so ask another metadata node", o.Address)
		o.Uploads, o.Reads, o.Data = unknown, unknown, unknown
	}
	if o.isUnconfirmed {
		o.Uploads = newVerdict(LevelFailing, "refused with 503 until the history is confirmed")
		o.Reads = o.Uploads
	}
	if reason := o.Storage.GetMigrationError(); isReady && reason != "" {
		o.Uploads = newVerdict(LevelFailing, "refused with 503: %s", reason)
		o.Reads = o.Uploads
	}
	o.ServerStates = make(map[uint32]Verdict, len(o.Storage.Servers))
	for _, server := range o.Storage.Servers {
		o.ServerStates[server.Id] = newVerdict(LevelUnknown, "unknown")
		if o.IsCurrent {
			o.ServerStates[server.Id] = AssessServer(server)
		}
	}
	o.Racks, o.Deletes = o.Storage.SummarizeRacks(), o.assessReclaim()
	o.Problems, o.Warnings = o.findProblems(), o.findWarnings()
}

// hasMajority relies on readiness, which needs a read round with a majority.
func (o *Overview) hasMajority() bool {
	return slices.ContainsFunc(o.Metadata, func(node MetadataNode) bool { return node.isReady() })
}

func assessUploads(storage *protocol.ClusterStatus, probeResults []error) Verdict {
	failures := slices.DeleteFunc(slices.Clone(probeResults), func(err error) bool { return err == nil })
	refusals := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return errors.Is(err, protocol.ErrCoordinatorSilent) })
	switch hasSuccess := len(failures) < len(probeResults); {
	case !hasSuccess && storage.CreationError != "":
		return newVerdict(LevelFailing, "failing: %s", storage.CreationError)
	case len(probeResults) == 0:
		return newVerdict(LevelFailing, "failing: no writable volume has two available replicas")
	case !hasSuccess && len(refusals) == 0:
		return newVerdict(LevelUnknown, "unknown: %v", failures[0])
	case !hasSuccess:
		return newVerdict(LevelFailing, "failing: %v", refusals[0])
	case len(refusals) > 0:
		return newVerdict(LevelWarning, "failing at %d of %d sampled volumes: %v", len(refusals), len(probeResults), refusals[0])
	case len(failures) > 0:
		return newVerdict(LevelWarning, "unknown at %d of %d sampled volumes: %v", len(failures), len(probeResults), failures[0])
	case storage.CreationError != "":
		return newVerdict(LevelWarning, "working until the %d writable volumes are full: %s", storage.WritableVolumeCount, storage.CreationError)
	}
	return newVerdict(LevelOK, "working")
}

func assessReads(storage *protocol.ClusterStatus) Verdict {
	if volumeCount := storage.Redundancy.GetNoCopyVolumeCount(); volumeCount > 0 {
		return newVerdict(LevelFailing, "failing for files in %s with no complete, available replica; start the absent servers, or see smalti ls --without-holder and docs/confirmation.md",
			countVolumes(volumeCount))
	}
	if storage.AreImportsBlocked {
		return newVerdict(LevelFailing, "refused in the reserved volumes that are not switched, since the import is suspended: "+importphase.Remedy)
	}
	return newVerdict(LevelOK, "working")
}

func assessData(storage *protocol.ClusterStatus) Verdict {
	counts := storage.Redundancy
	var parts []string
	addPart := func(volumeCount uint64, description string) {
		if volumeCount > 0 {
			parts = append(parts, countVolumes(volumeCount)+" "+description)
		}
	}
	addPart(counts.GetNoCopyVolumeCount(), "with no complete copy available")
	addPart(counts.GetOneCopyVolumeCount(), "with one copy")
	isAtRisk := len(parts) > 0
	addPart(counts.GetTwoCopyVolumeCount(), "with two copies")
	addPart(counts.GetMissingShardVolumeCount(), "with a shard that is missing or not verified yet")
	addPart(counts.GetUnverifiedVolumeCount(), "with a copy that is not verified yet")
	switch {
	case isAtRisk:
		return newVerdict(LevelFailing, "AT RISK: %s", strings.Join(parts, ", "))
	case len(parts) > 0:
		return newVerdict(LevelWarning, "degraded: %s", strings.Join(parts, ", "))
	case storage.Encoding.GetConcentratedVolumeCount() > 0:
		return newVerdict(LevelWarning, "the shards of %s would not survive the loss of one failure domain, until they have moved or are encoded again",
			countVolumes(storage.Encoding.ConcentratedVolumeCount))
	case storage.DegradedVolumeCount > 0:
		return newVerdict(LevelWarning, "every file has three copies; a replica is unavailable in %s without files", countVolumes(storage.DegradedVolumeCount))
	case counts.GetMaintenanceVolumeCount() > 0: // New volumes then share a domain if too few others remain.
		return newVerdict(LevelOK, "every file has at least two copies; a replica is in maintenance in %s", countVolumes(counts.MaintenanceVolumeCount))
	case counts.GetSharedDomainVolumeCount() > 0:
		return newVerdict(LevelWarning, "every file has three copies; two share a %s in %s", storage.FailureDomain, countVolumes(counts.SharedDomainVolumeCount))
	}
	if storage.Encoding.GetEncodedVolumeCount() > 0 {
		return newVerdict(LevelOK, "every file has three copies or all its shards")
	}
	return newVerdict(LevelOK, "every file has three copies")
}

func countVolumes(volumeCount uint64) string { return english.Plural(int(volumeCount), "volume", "") }

// AssessServer returns the state of a volume server, in a few words.
func AssessServer(server *protocol.ServerStatus) Verdict {
	verdict := Verdict{Level: LevelOK}
	var parts []string
	addPart := func(isPresent bool, level Level, format string, arguments ...any) {
		if !isPresent {
			return
		}
		if parts = append(parts, fmt.Sprintf(format, arguments...)); len(parts) == 1 {
			verdict.Level = level
		}
	}
	var failedCount, slowCount, drainingCount int
	for _, disk := range server.Disks {
		if disk.Draining && !disk.Missing {
			drainingCount++
		}
		if isFailed(disk) {
			failedCount++
		} else if isSlow(disk) {
			slowCount++
		}
	}
	addPart(server.MaintenanceEndUnix != 0, LevelWarning, "maintenance until %s", time.Unix(server.MaintenanceEndUnix, 0).UTC().Format(time.RFC3339))
	addPart(!server.Reachable && server.ReplacedBy == 0, LevelFailing, "unreachable")
	addPart(server.IsIsolated, LevelFailing, "cut off from other servers")
	addPart(server.ReplacedBy != 0, LevelWarning, "replaced by server %d", server.ReplacedBy)
	addPart(server.Reachable && failedCount > 0, LevelFailing, "%s failed", english.Plural(failedCount, "disk", ""))
	addPart(server.Reachable && slowCount > 0, LevelWarning, "%s slow", english.Plural(slowCount, "disk", ""))
	if drain := server.Drain; drain != nil {
		addPart(drain.RemainingCount == 0 && server.Draining, LevelOK, "drained")
		addPart(drain.RemainingCount == 0 && !server.Draining && drainingCount > 0, LevelOK, "%s drained", english.Plural(drainingCount, "disk", ""))
		addPart(drain.RemainingCount == 0 && drain.KeptBytes > 0, LevelOK, "keeps uncommitted files")
		addPart(drain.StuckReason != "", LevelWarning, "drain stuck (%d left)", drain.RemainingCount)
		addPart(drain.RemainingCount > 0 && drain.StuckReason == "", LevelOK, "draining (%d left)", drain.RemainingCount)
	}
	verdict.Summary = cmp.Or(strings.Join(parts, ", "), "ready")
	return verdict
}

// isFailed is false for a disk that was taken out of its server and whose replicas are replaced.
func isFailed(disk *protocol.DiskDetail) bool {
	return (disk.Missing || disk.Health == protocol.DiskHealth_DISK_HEALTH_FAILED) && (!disk.IsEmpty() || disk.Path != "")
}

func isSlow(disk *protocol.DiskDetail) bool {
	return disk.Health == protocol.DiskHealth_DISK_HEALTH_SLOW
}
