package statuspage

import (
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/internal/cluster/clientlinks"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/log/replog"
)

// OverviewPath is where a metadata node serves its Overview.
const OverviewPath = "/cluster/overview"

// Overview is one metadata node's view of the cluster. The page and "smalti status" display it.
type Overview struct {
	ClusterID string `json:"clusterId"`
	// Address is the node that answered.
	Address string `json:"address"`
	// IsCurrent is set if that node is ready, and knows which volume servers are reachable. Otherwise Storage is what it last knew.
	IsCurrent bool `json:"isCurrent"`
	// Uploads and Reads say whether requests work, and Data whether files are at risk.
	Uploads Verdict `json:"uploads"`
	Reads   Verdict `json:"reads"`
	Data    Verdict `json:"data"`
	// Deletes says up to which time the bytes of deleted files are erased. It is a problem only with LevelFailing.
	Deletes Verdict `json:"deletes"`
	// Problems is empty in a healthy cluster.
	Problems []string `json:"problems"`
	// Warnings are risks in the configuration, which do not make the cluster unhealthy.
	Warnings []string       `json:"warnings"`
	Metadata []MetadataNode `json:"metadata"`
	Storage  Storage        `json:"storage"`
	// Racks sums up the servers of Storage.
	Racks []protocol.RackSummary `json:"racks"`
	// Index is empty in a cluster without a name index.
	Index []IndexNode `json:"index"`
	// RefusedServers has, by address, why running volume servers serve nothing, and what to do.
	RefusedServers map[string]string `json:"refusedServers"`
	// ServerStates has an entry for each server id in Storage.
	ServerStates map[uint32]Verdict `json:"serverStates"`
	// WaitingVolumes has, by the name of their readstate.State, the volumes that refuse reads until disks return or an operator acts.
	WaitingVolumes map[string][]uint32 `json:"waitingVolumes"`
	// AwaitedAddresses are the former addresses of the volumes that refuse deletes, because no server runs at any of those.
	AwaitedAddresses []string `json:"awaitedAddresses"`

	// isEvidenceStale is set if the node was behind the log while it collected Storage and the probes, or just before.
	isEvidenceStale bool
	// isUnconfirmed is set while the node waits for registered volume servers to confirm its history.
	isUnconfirmed bool
	// isRestoring is set until "smalti restore" has finished, whether it runs or not.
	isRestoring bool
	// awaitsUnknownVolumes is set while volume ids that a restart or a rebuild has skipped get 503.
	awaitsUnknownVolumes bool
	// hasUnseenRebuildRanges is set if a rebuild has skipped some of those ids.
	hasUnseenRebuildRanges bool
}

// Question is a Verdict with its subject.
type Question struct {
	Subject string
	Verdict
}

func (q Question) String() string { return q.Subject + ": " + q.Summary }

// ListQuestions returns the verdicts in the order of their display.
func (o *Overview) ListQuestions() []Question {
	return []Question{{"Uploads", o.Uploads}, {"Reads", o.Reads}, {"Data", o.Data}}
}

// MetadataNode is a member of the log and its lane.
type MetadataNode struct {
	replog.MemberStatus
	// Report is nil if the node did not answer.
	Report *NodeReport `json:"report"`
	// HasExpiredCertificate is set if that is why.
	HasExpiredCertificate bool `json:"hasExpiredCertificate"`
}

func (n *MetadataNode) isReady() bool { return n.Report != nil && n.Report.NotReady == "" }

// NodeReport is what a metadata node says about itself.
type NodeReport struct {
	Version string `json:"version"`
	Zone    string `json:"zone"`
	// SilentPeers has the indexes of the nodes that have not answered this one as voters recently.
	SilentPeers []int `json:"silentPeers"`
	// Clients has the volume servers and gateways that reach the node. It is nil before release 0.4.1.
	Clients []clientlinks.Client `json:"clients"`
	// NotReady is why the node refuses requests, or empty.
	NotReady     string `json:"notReady"`
	AppliedIndex uint64 `json:"appliedIndex"`
	WALBytes     int64  `json:"walBytes"`
	// AuditProblem is why the node cannot write its audit log, or empty.
	AuditProblem string `json:"auditProblem,omitempty"`
	// CertificateExpiryUnix is 0 in a cluster without credentials.
	CertificateExpiryUnix int64 `json:"certificateExpiryUnix"`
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
