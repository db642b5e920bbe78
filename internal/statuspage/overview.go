package statuspage

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/replog"
)

// OverviewPath is where a metadata node serves its Overview.
const OverviewPath = "/cluster/overview"

// lowSpaceFraction is the fraction of free bytes below which a disk is a problem.
const lowSpaceFraction = 0.05

// Overview is one metadata node's view of the cluster. The page and "smalti status" display it.
type Overview struct {
	ClusterID string `json:"clusterId"`
	// Address is the node that answered.
	Address string `json:"address"`
	// Problems is empty in a healthy cluster.
	Problems []string       `json:"problems"`
	Metadata []MetadataNode `json:"metadata"`
	Storage  Storage        `json:"storage"`
}

// MetadataNode is a member of the log and its lane.
type MetadataNode struct {
	replog.MemberStatus
	// Report is nil if the node did not answer.
	Report *NodeReport `json:"report"`
}

// NodeReport is what a metadata node says about itself.
type NodeReport struct {
	Version string `json:"version"`
	// NotReady is why the node refuses requests, or empty.
	NotReady     string `json:"notReady"`
	AppliedIndex uint64 `json:"appliedIndex"`
	WALBytes     int64  `json:"walBytes"`
	// Counters has the totals of assigns, commits, deletes and lookups at UnixMilli.
	Counters  map[string]float64 `json:"counters"`
	UnixMilli int64              `json:"unixMilli"`
	// CommitLatency is a cumulative histogram of CommitCount calls.
	CommitLatency []Bucket `json:"commitLatency"`
	CommitCount   uint64   `json:"commitCount"`
}

// Bucket counts the calls that took at most Seconds.
type Bucket struct {
	Seconds float64 `json:"seconds"`
	Count   uint64  `json:"count"`
}

// Storage is a ClusterStatus in the standard JSON form of protobuf.
type Storage struct{ *protocol.ClusterStatus }

// MarshalJSON implements json.Marshaler.
func (s Storage) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{EmitUnpopulated: true}.Marshal(s.ClusterStatus)
}

// UnmarshalJSON implements json.Unmarshaler.
func (s *Storage) UnmarshalJSON(text []byte) error {
	s.ClusterStatus = new(protocol.ClusterStatus)
	return protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, s.ClusterStatus)
}

// findProblems lists what needs an operator's attention, the most serious first.
func findProblems(nodes []MetadataNode, storage *protocol.ClusterStatus) []string {
	problems := []string{}
	report := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			problems = append(problems, fmt.Sprintf(format, arguments...))
		}
	}
	reportEach := func(description string, addresses []string) {
		const maxNameCount = 5
		names := strings.Join(addresses[:min(len(addresses), maxNameCount)], ", ")
		if len(addresses) > maxNameCount {
			names += fmt.Sprintf(" and %d more", len(addresses)-maxNameCount)
		}
		report(len(addresses) > 0, "%s: %s", description, names)
	}
	var silentNodes, unreadyNodes, silentServers, missingDisks, fullDisks []string
	for _, node := range nodes {
		if node.Report == nil {
			silentNodes = append(silentNodes, node.Address)
		} else if node.Report.NotReady != "" {
			unreadyNodes = append(unreadyNodes, node.Address)
		}
	}
	for _, server := range storage.Servers {
		address := server.Location.GetAddress()
		switch {
		case !server.Reachable:
			silentServers = append(silentServers, address)
		case slices.ContainsFunc(server.Disks, func(disk *protocol.DiskDetail) bool { return disk.Missing && disk.ReplicaCount > 0 }):
			missingDisks = append(missingDisks, address)
		case slices.ContainsFunc(server.Disks, isLowOnSpace):
			fullDisks = append(fullDisks, address)
		}
	}
	readyCount, reachableCount := len(nodes)-len(silentNodes)-len(unreadyNodes), len(storage.Servers)-len(silentServers)
	report(readyCount <= len(nodes)/2, "No majority: %d of %d metadata nodes are ready", readyCount, len(nodes))
	report(reachableCount < 3, "New volumes need 3 volume servers, and %d are reachable", reachableCount)
	reportEach("Metadata nodes that do not answer", silentNodes)
	reportEach("Metadata nodes that are not ready", unreadyNodes)
	reportEach("Unreachable volume servers", silentServers)
	reportEach("Volume servers with a failed or missing disk", missingDisks)
	reportEach("Volume servers with a nearly full disk", fullDisks)
	report(storage.DegradedVolumeCount > 0, "Volumes without three complete replicas: %d", storage.DegradedVolumeCount)
	report(storage.RepairPaused, "Repair is paused")
	report(storage.CompactionPaused, "Compaction is paused")
	return problems
}

func isLowOnSpace(disk *protocol.DiskDetail) bool {
	return !disk.Missing && float64(disk.FreeBytes) < lowSpaceFraction*float64(disk.CapacityBytes)
}
