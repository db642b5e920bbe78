package disaster

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/log/history"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	serverCount     = 600
	disksPerServer  = 12
	volumeCount     = 300_000
	openVolumeCount = serverCount * disksPerServer / 3
	// Each word has 63 live files and a deleted one.
	wordsPerVolume = 212
)

// simulatedFleet has the locations of servers that answer only the calls of a recovery, without disk I/O.
type simulatedFleet []*protocol.Location

func (f simulatedFleet) describeVolume(id uint32) *protocol.Volume {
	volume := &protocol.Volume{Id: id, Epoch: 1, Secret: make([]byte, fileid.SecretSize), NextReplica: 4}
	for index := range uint32(3) {
		disk := (3*id + index) % (serverCount * disksPerServer)
		volume.Replicas = append(volume.Replicas, &protocol.VolumeMember{Id: index + 1, Disk: uint64(disk) + 1, Location: f[disk%serverCount]})
	}
	return volume
}

func (f simulatedFleet) listEvidence(server uint32, request *protocol.ListEvidenceRequest) *protocol.ListEvidenceResponse {
	response := new(protocol.ListEvidenceResponse)
	stored, deleted := slices.Repeat([]uint64{math.MaxUint64 - 1}, wordsPerVolume), slices.Repeat([]uint64{1}, wordsPerVolume)
	for id := request.FirstVolume; id <= volumeCount; id++ {
		if 3*id%serverCount != server/3*3 {
			continue
		}
		if id >= request.EndVolume {
			response.NextVolume = id
			break
		}
		volume := f.describeVolume(id)
		replica := volume.Replicas[server%3]
		response.Evidence = append(response.Evidence, &protocol.Evidence{VolumeId: id, Volume: volume, Deleted: deleted, Replicas: []*protocol.StoredReplica{
			{Id: replica.Id, Disk: replica.Disk, Stored: stored, IsVerified: id <= volumeCount-openVolumeCount, SizeBytes: 30 << 30},
		}})
	}
	return response
}

func (f simulatedFleet) startServer(t *testing.T, clusterID string, index uint32) {
	server := rpc.NewServer(clusterID, func(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil })
	listener := httptest.NewUnstartedServer(server)
	f[index] = &protocol.Location{Address: listener.Listener.Addr().String()}
	source := &protocol.RecoverySource{MaxClusterVersion: uint32(version.MaxCluster), Location: f[index], Positions: []*history.Position{{Incarnation: 1}}}
	for disk := range uint32(disksPerServer) {
		source.Disks = append(source.Disks, &protocol.DiskStatus{Disk: uint64(disk*serverCount+index) + 1, CapacityBytes: 8 << 40})
	}
	protocol.DescribeSource.Handle(server, func(context.Context, *protocol.Empty) (*protocol.RecoverySource, error) { return source, nil })
	protocol.ListEvidence.Handle(server, func(_ context.Context, request *protocol.ListEvidenceRequest) (*protocol.ListEvidenceResponse, error) {
		return f.listEvidence(index, request), nil
	})
	protocol.ListStoredDigests.Handle(server, func(_ context.Context, request *protocol.ListStoredDigestsRequest) (*protocol.ListStoredDigestsResponse, error) {
		return &protocol.ListStoredDigestsResponse{Digests: slices.Repeat([][]byte{make([]byte, 16)}, len(request.Keys)), Marks: make([]uint32, len(request.Keys))}, nil
	})
	listener.Start()
	t.Cleanup(listener.Close)
	t.Cleanup(server.Close)
}

func TestRecoveryAtFullSize(t *testing.T) {
	if os.Getenv("SMALTI_TEST_FULL") == "" {
		t.Skip(`run with "make test-recovery-scale"`)
	}
	s := startSite(t, cluster.Options{})
	cluster.Kill(s.VolumeServers...)
	s.changeDisks((*cluster.Node).WipeDisk, s.MetadataNodes...)
	command := s.MetadataNodes[0].Command
	fleet := make(simulatedFleet, serverCount)
	for index := range uint32(serverCount) {
		fleet.startServer(t, command[slices.Index(command, "--cluster-id")+1], index)
	}
	pool := rpc.NewPool(rpc.Dialer{})
	defer pool.Close()
	go func() {
		for async.Sleep(t.Context(), protocol.AnnouncementInterval) {
			for _, location := range fleet {
				protocol.AnnounceServer.Send(pool.Client(s.MetadataNodes[0].Address), location)
			}
		}
	}()

	startTime := time.Now()
	output := string(s.RunCommand("admin", "recover", "--yes"))
	t.Logf("the command took %v\n%s", time.Since(startTime), output)
	require.Contains(t, output, fmt.Sprintf("%d live, %d deleted", volumeCount*wordsPerVolume*63, volumeCount*wordsPerVolume))
	require.Contains(t, string(s.RunCommand("admin", "volumes", fmt.Sprint(volumeCount))), fmt.Sprint(wordsPerVolume*63))
}
