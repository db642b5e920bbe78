package statuspage

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/readstate"
)

const (
	// lowSpaceFraction is the fraction of free bytes below which a disk is a problem.
	lowSpaceFraction = 0.05
	// minCertificateLifetime is the remaining validity below which a certificate is a problem.
	minCertificateLifetime = 24 * time.Hour
	maxNamesPerProblem     = 5
)

type problemList []string

func (p *problemList) add(isPresent bool, text string) {
	if isPresent {
		*p = append(*p, text)
	}
}

// addEach adds one problem for the items for which getName returns a name.
func addEach[Item any](problems *problemList, description string, items []Item, getName func(Item) (name string, isAffected bool)) {
	var names []string
	for _, item := range items {
		if name, isAffected := getName(item); isAffected {
			names = append(names, name)
		}
	}
	text := description + ": " + strings.Join(names[:min(len(names), maxNamesPerProblem)], ", ")
	if len(names) > maxNamesPerProblem {
		text += fmt.Sprintf(" and %d more", len(names)-maxNamesPerProblem)
	}
	problems.add(len(names) > 0, text)
}

// findProblems lists what needs an operator's attention: the verdicts, and then their causes.
func (o *Overview) findProblems() []string {
	problems := problemList{}
	for _, question := range o.ListQuestions() {
		problems.add(question.Level != LevelOK, question.String())
	}
	problems.add(!o.hasMajority(), "No majority: none of the metadata nodes that "+o.Address+" reaches is ready")
	problems.add(o.isUnconfirmed, "Unconfirmed history: too few volume servers have answered since the metadata nodes last had no majority; "+
		`start the absent nodes, or run "smalti admin drain --no-wait" for the lost servers`)
	if o.IsCurrent {
		waiting := maps.Clone(o.WaitingVolumes)
		if o.isRestoring {
			delete(waiting, readstate.Incomplete.String()) // They have lost two disks, and the remedy of a rebuild does not apply to a restore.
		}
		problems.addWaitingVolumes(waiting)
		problems.add(o.awaitsUnknownVolumes, "Unknown volume ids get 503, and backups are incomplete ("+o.describeUnknownVolumeRemedy()+")")
		addEach(&problems, "Former addresses of volumes whose deletes get 503 (start a server at one, or see "+protocol.ConfirmStoppedCommand+")",
			o.AwaitedAddresses, func(address string) (string, bool) { return address, true })
	}
	addEach(&problems, "Metadata nodes that do not answer", o.Metadata, func(node MetadataNode) (string, bool) {
		return node.Address, node.Report == nil
	})
	addEach(&problems, "Metadata nodes that are not ready", o.Metadata, func(node MetadataNode) (string, bool) {
		if node.Report == nil {
			return "", false
		}
		return node.Address + " (" + node.Report.NotReady + ")", !node.isReady()
	})
	addEach(&problems, "Metadata nodes whose certificate has expired or expires within a day", o.Metadata, func(node MetadataNode) (string, bool) {
		return node.Address, node.HasExpiredCertificate || node.Report != nil && isExpiring(node.Report.CertificateExpiryUnix)
	})
	addEach(&problems, "Refused volume servers", slices.Sorted(maps.Keys(o.RefusedServers)), func(address string) (string, bool) {
		return address + " (" + o.RefusedServers[address] + ")", true
	})
	if o.IsCurrent {
		problems.addStorageProblems(o.Storage.ClusterStatus, o.RefusedServers)
	}
	problems.add(o.Deletes.Level == LevelFailing, Question{"Deletes", o.Deletes}.String())
	problems.addIndexProblems(o.Index)
	problems.addAuditProblems(o)
	problems.addLeaseWaits(o)
	return problems
}

// describeUnknownVolumeRemedy names the command that ends the 503 of unknown volume ids.
func (o *Overview) describeUnknownVolumeRemedy() string {
	const declaration = `run "smalti admin recover --declare-loss"`
	switch {
	case o.hasUnseenRebuildRanges:
		return "rebuild again with any volume server that missed the rebuild; once no other disk will return, " + declaration
	case len(o.Storage.GetReclaim().GetRemovedDisks()) > 0:
		return `start any absent volume server, wipe the removed disks, and name them to "` + protocol.ConfirmWipedCommand + `"; ` +
			"for a disk that can neither return nor be wiped, " + declaration
	}
	return "start the absent volume servers; if they will not return, " + declaration
}

// findWarnings lists the risks that need a further failure to have an effect.
func (o *Overview) findWarnings() []string {
	warnings := problemList(o.findZoneWarnings())
	for _, group := range o.listQuorumGroups() {
		addEach(&warnings, "Nodes of the "+group.role+" that get no answer from ready peers", group.members, func(member quorumMember) (string, bool) {
			return member.address, member.isReady && slices.ContainsFunc(group.members, func(peer quorumMember) bool {
				return peer.isReady && slices.Contains(member.silentPeers, peer.index)
			})
		})
	}
	misplacedCount := o.Storage.GetEncoding().GetMisplacedVolumeCount()
	warnings.add(misplacedCount > 0, "Too many shards share a failure domain or a host in "+countVolumes(misplacedCount)+" (see docs/erasure-coding.md)")
	return warnings
}

func (p *problemList) addWaitingVolumes(waiting map[string][]uint32) {
	for state, description := range [...]string{
		readstate.Lost:        "Volumes without any disk, whose files get 503 (attach their disks, ",
		readstate.Unconfirmed: "Unconfirmed volumes, whose files get 503 (start their servers, ",
		readstate.Incomplete:  "Incomplete volumes, whose unsaved ids get 503 (rebuild the metadata with all their disks, ",
		readstate.Disputed:    "Volumes with disputed files, which get 503 (delete those files, ",
		readstate.Undecodable: "Encoded volumes with too few shards, some of whose files get 503 (attach their disks, ",
	} {
		addEach(p, description+"or see "+readstate.WaiverCommand+")", waiting[readstate.State(state).String()], func(id uint32) (string, bool) { return fmt.Sprint(id), true })
	}
}

func (p *problemList) addStorageProblems(storage *protocol.ClusterStatus, refusals map[string]string) {
	type namedDisk struct {
		*protocol.DiskDetail
		name string
	}
	var disks []namedDisk
	for _, server := range storage.Servers {
		for _, disk := range server.Disks {
			if server.Reachable && (isFailed(disk) || isSlow(disk) || isLowOnSpace(disk) || disk.UnknownBytes > 0) {
				name := server.Location.GetAddress() + " " + cmp.Or(disk.Path, fmt.Sprintf("disk 0x%016x", disk.Id))
				if disk.Reason != "" {
					name += " (" + disk.Reason + ")"
				}
				disks = append(disks, namedDisk{disk, name})
			}
		}
	}
	addEach(p, "Unreachable volume servers", storage.Servers, func(server *protocol.ServerStatus) (string, bool) {
		return server.Location.GetAddress(), !server.Reachable && server.ReplacedBy == 0 && server.MaintenanceEndUnix == 0 && refusals[server.Location.GetAddress()] == ""
	})
	addEach(p, "Volume servers that are cut off from others, and get no uploads", storage.Servers, func(server *protocol.ServerStatus) (string, bool) {
		return server.Location.GetAddress(), server.IsIsolated
	})
	isIsolated := map[string]bool{}
	for _, server := range storage.Servers {
		isIsolated[server.Location.GetAddress()] = isIsolated[server.Location.GetAddress()] || server.IsIsolated
	}
	addEach(p, "Volume servers that get no answer from running peers", storage.Servers, func(server *protocol.ServerStatus) (string, bool) {
		index := slices.IndexFunc(server.SilentPeers, func(address string) bool { return !isIsolated[address] })
		if index < 0 || server.IsIsolated {
			return "", false
		}
		return server.Location.GetAddress() + " (from " + server.SilentPeers[index] + ")", true
	})
	addEach(p, "Volume servers that returned without their disks", storage.Servers, func(server *protocol.ServerStatus) (string, bool) {
		hasReplicas := slices.ContainsFunc(server.Disks, func(disk *protocol.DiskDetail) bool { return !disk.IsEmpty() })
		return server.Location.GetAddress(), server.ReplacedBy != 0 && hasReplicas
	})
	addEach(p, "Volume servers with a failed or missing disk", disks, func(disk namedDisk) (string, bool) { return disk.name, isFailed(disk.DiskDetail) })
	addEach(p, "Volume servers with a slow disk", disks, func(disk namedDisk) (string, bool) { return disk.name, isSlow(disk.DiskDetail) })
	addEach(p, "Volume servers with a nearly full disk", disks, func(disk namedDisk) (string, bool) { return disk.name, isLowOnSpace(disk.DiskDetail) })
	addEach(p, "Disks with drops or files that the metadata lacks (see docs/recovery.md#after-a-rebuild)", disks, func(disk namedDisk) (string, bool) {
		return disk.name + " (" + humanize.IBytes(disk.UnknownBytes) + ")", disk.UnknownBytes > 0
	})
	addEach(p, "Volume servers whose certificate has expired or expires within a day", storage.Servers, func(server *protocol.ServerStatus) (string, bool) {
		return server.Location.GetAddress(), isExpiring(server.CertificateExpiryUnix)
	})
	addEach(p, "Drains that are stuck", storage.Servers, func(server *protocol.ServerStatus) (string, bool) {
		reason := server.Drain.GetStuckReason()
		return server.Location.GetAddress() + " (" + reason + ")", reason != ""
	})
	p.add(storage.StalledMoveCount > 0, fmt.Sprintf("Moves that make no progress: %d; the logs of their targets have the cause", storage.StalledMoveCount))
	p.add(storage.RepairPaused, "Repair is paused")
	p.add(storage.CompactionPaused, "Compaction is paused")
	p.add(storage.Encoding.GetIsPaused(), "Encoding is paused")
}

func isLowOnSpace(disk *protocol.DiskDetail) bool {
	return disk.Health == protocol.DiskHealth_DISK_HEALTH_HEALTHY && float64(disk.FreeBytes) < lowSpaceFraction*float64(disk.CapacityBytes)
}

// isExpiring is false for 0, which means that there is no certificate.
func isExpiring(expiryUnix int64) bool {
	return expiryUnix != 0 && time.Until(time.Unix(expiryUnix, 0)) < minCertificateLifetime
}
