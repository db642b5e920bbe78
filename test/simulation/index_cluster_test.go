package simulation

import (
	"context"
	"flag"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/gateway"
	"github.com/mosaic-lens/smalti/internal/api/tus"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/indexserver"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const (
	indexRole role = "index"
	s3Role    role = "S3 gateway"
	// One in indexSeedPeriod of the finalized clusters has an index from the start.
	indexSeedPeriod = 4
)

var (
	hasIndexInEverySeed = flag.Bool("index", false, "give every seed a name index")

	indexAddresses = []string{"i0:1", "i1:1", "i2:1"}
	s3Addresses    = []string{"s0:1", "s1:1"}
)

// indexLimits make snapshots, flushes, trims and archived checkpoints happen several times in a round.
var indexLimits = indexnode.Limits{
	Log:          replog.Limits{SegmentBytes: 16 << 10, SnapshotBytes: 4 << 10, SnapshotInterval: 2 * time.Second, RetentionTime: 2 * time.Second},
	JournalBytes: 16 << 10, SegmentBytes: 4 << 10, MemtableBytes: 64 << 10, CacheBytes: 1 << 20, PageBytes: 512, ArchiveJournalBytes: 512 << 10,
}

var indexSettings = &schema.Settings{LeaseDurationMs: 10_000, GarbageDelayMs: 8000, PartRetentionMs: 8000, ResumableExpiryMs: 15_000}

// nameIndex is the part of a cluster that serves S3.
type nameIndex struct {
	restorePoint archive.Point
	// prefixes has those whose histories are checked. The last one gets the requests.
	prefixes    []*objectPrefix
	prefixCount int
	// contentsByETag has every content that was sent.
	contentsByETag map[string]*content
	// lastUpload is the latest tus upload that may still exist.
	lastUpload *resumableUpload
	// hasUnauditedRestore permits the next audit to find damaged objects and orphans.
	hasUnauditedRestore bool
	// permittedOrphans has the files that a waiver or a restore of the index may have left without an owner.
	permittedOrphans map[fileKey]bool
	// openUploadIDs has the multipart uploads that may be unfinished. Each has one part, which a restore leaves as an orphan.
	openUploadIDs map[string]bool
	// abandonedPartCount is the number of those parts that may be orphans, besides permittedOrphans.
	abandonedPartCount int
	// auditedFiles has the files of the index's collections at the last audit. The archive has their owners. It is empty if tus uploads may have outlasted that audit.
	auditedFiles map[fileid.ID]bool
	// restoreAudit is nil before the first audit that follows a restore.
	restoreAudit *restoreAudit
	// lostFileCount is that of the last audit. It may grow only in a round that loses two volume servers.
	lostFileCount uint64
	// hasLostArchiveFiles is set from such a round on, while the archive lists an unavailable file.
	hasLostArchiveFiles bool
	// unreadableTime is when the status began to report files without a holder, or 0.
	unreadableTime time.Duration
}

// prepareIndex adds an index to the running cluster, if the seed or the round's first fault needs one.
func (s *simulation) prepareIndex(first fault, roundIndex int) {
	isRequired := first.needsIndex || *hasIndexInEverySeed
	isDrawn := harness.IsDeterministic && roundIndex == 0 && rand.New(rand.NewPCG(s.seed, 38)).IntN(indexSeedPeriod) == 0
	if s.index != nil || !isRequired && !isDrawn {
		return
	}
	if members, _ := callMetadata(s, protocol.Members, new(protocol.Empty)); version.Cluster(members.GetClusterVersion()) < version.MaxCluster {
		if !isRequired {
			return
		}
		s.waitUntilResolved(func() error { return s.runAdmin(10*time.Second, "finalize") })
	}
	s.addIndex(map[string]*content{})
	s.createAccessKey()
	if reply := s.sendS3(http.MethodPut, "", nil, nil); reply.status != http.StatusOK {
		s.failf("create a bucket: %v", reply)
	}
	s.waitUntilArchived()
	s.waitForConvergence()
}

// addIndex starts the index nodes and the S3 gateways.
func (s *simulation) addIndex(contentsByETag map[string]*content) {
	s.index = &nameIndex{contentsByETag: contentsByETag, permittedOrphans: map[fileKey]bool{}, openUploadIDs: map[string]bool{}}
	for _, m := range s.listMachines(metadataRole) { // They get the flag --index in a rolling restart.
		newService := m.newService
		m.newService = func(system vfs.FS, directories []string, environment node.Environment) (node.Service, error) {
			indexrpc.RegisterNodeList(environment.RPC, indexAddresses)
			return newService(system, directories, environment)
		}
		s.crashMachines(vfs.KeepUnsynced, m)()
		s.waitUntilResolved(func() error { return s.checkReady(m) })
	}
	for nodeIndex, address := range indexAddresses {
		m := &machine{address: address, role: indexRole, disks: []*disk{s.newDisk()}}
		m.newService = func(system vfs.FS, directories []string, environment node.Environment) (node.Service, error) {
			return indexserver.New(s.newIndexConfig(nodeIndex, system, directories[0]), s.metadataAddresses, environment)
		}
		require.NoError(s.t, indexnode.Bootstrap(context.Background(), s.newIndexConfig(nodeIndex, m.disks[0].device, "/data")))
		s.addMachine(m)
	}
	for _, address := range s3Addresses {
		s.addMachine(&machine{address: address, role: s3Role, newService: s.newS3Gateway})
	}
	s.waitUntilResolved(func() error { return s.checkReady(s.listMachines(indexRole)[0]) })
}

func (s *simulation) createAccessKey() {
	require.NoError(s.t, os.WriteFile("secret", []byte(s3Secret), 0o600))
	if err := s.runAdmin(time.Minute, "access-key create --id %s --secret-file secret", s3AccessKey); err != nil {
		s.failf("create an access key: %v", err)
	}
}

// listTargets returns the machines that f may strike. A fault of the disks of any role includes those of the index.
func (s *simulation) listTargets(f fault) []*machine {
	if slices.Equal(f.roles, storageRoles) {
		return s.listMachines(metadataRole, volumeRole, indexRole)
	}
	return s.listMachines(f.roles...)
}

func (s *simulation) newIndexConfig(nodeIndex int, system vfs.FS, directory string) indexnode.Config {
	return indexnode.Config{
		ClusterID: clusterID, FS: system, Directory: directory, Addresses: indexAddresses, NodeIndex: nodeIndex,
		Limits: indexLimits, Settings: indexSettings, RestorePoint: s.index.restorePoint,
	}
}

// s3Gateway serves S3 and tus on the only port of its machine.
type s3Gateway struct{ *gateway.S3Server }

func (g s3Gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if tus.HasPath(r.URL.Path) {
		g.Server.ServeHTTP(w, r)
		return
	}
	r.URL, _ = url.ParseRequestURI(r.RequestURI) // The node has parsed it, and then cleaned the path.
	g.GetSecondaryAPI().ServeHTTP(w, r)
}

func (s *simulation) newS3Gateway(_ vfs.FS, _ []string, environment node.Environment) (node.Service, error) {
	server, err := gateway.New(gateway.Config{
		Client: client.Config{Addresses: s.metadataAddresses, SpoolLimit: -1, RetryTimeout: client.DefaultRetryTimeout}, Address: gatewayAddress, MemoryLimit: 256 << 20,
	}, environment)
	if err != nil {
		return nil, err
	}
	return s3Gateway{server.AddS3(nil, environment)}, nil
}
