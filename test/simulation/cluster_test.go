package simulation

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/gateway"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/internal/meta/statuspage"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/process/node"
	"github.com/mosaic-lens/smalti/internal/volume/volumeserver"
	"github.com/mosaic-lens/smalti/test/simulation/harness"
)

const (
	clusterID            = "simulated"
	gatewayAddress       = "localhost:1" // A gateway without TLS accepts no other Host header.
	repairGracePeriod    = 10 * time.Second
	garbageThreshold     = 0.25
	maxVolumeServerCount = 6
)

// cluster has the machines, and the clients on the application's host.
type cluster struct {
	network           *harness.Network
	machines          []*machine
	metadataAddresses []string
	hasZones          bool
	// firstVolumeID is 0 except in a cluster for a restore.
	firstVolumeID uint32
	processes     sync.WaitGroup

	// application has only an endpoint.
	application *machine
	goClient    *client.Client
	httpClient  *http.Client
}

func (s *simulation) startCluster() {
	s.network, s.round = harness.NewNetwork(s.seed), &round{severity: transient}
	s.application = &machine{address: "application:1", endpoint: s.network.Listen("application:1")}
	serverCount := maxVolumeServerCount - s.random.IntN(3)
	s.hasZones = serverCount == maxVolumeServerCount && !s.drawOneIn(4)
	if s.hasStripes() {
		serverCount = s.drawStripeServerCount()
	}
	for index := range drawElement(s, []int{3, 5}) {
		s.metadataAddresses = append(s.metadataAddresses, fmt.Sprintf("m%d:1", index))
	}
	for index := range s.metadataAddresses {
		s.addMetadataNode(index)
	}
	for range serverCount {
		s.addVolumeServer()
	}
	s.addMachine(&machine{address: gatewayAddress, role: gatewayRole, newService: func(_ vfs.FS, _ []string, environment node.Environment) (node.Service, error) {
		return gateway.New(gateway.Config{Client: client.Config{Addresses: s.metadataAddresses, SpoolLimit: -1}, Address: gatewayAddress, MemoryLimit: 256 << 20}, environment)
	}})
	var err error
	s.goClient, err = client.New(client.Config{Addresses: s.metadataAddresses, LocalAddress: s.application.endpoint, SpoolLimit: -1})
	require.NoError(s.t, err)
	s.httpClient = s.application.endpoint.NewHTTPClient()
	s.logf("machines %v", s.machines)
	s.waitForConvergence()
}

func (s *simulation) addMetadataNode(index int) {
	m := &machine{address: s.metadataAddresses[index], role: metadataRole, disks: []*disk{s.newDisk()}}
	newConfig := func(system vfs.FS, directory string) metaserver.Config {
		return metaserver.Config{
			ClusterID: clusterID, FileSystem: system, Directory: directory, Addresses: s.metadataAddresses, NodeIndex: index,
			VolumeSizeBytes: 16 << 20, RepairGracePeriod: repairGracePeriod, GarbageThreshold: garbageThreshold, EncodeAfter: s.getEncodeAfter(), FirstVolumeID: s.firstVolumeID,
			ReclaimDeadline: s.getReclaimDeadline(),
		}
	}
	s.labelMachine(m)
	m.newService = func(system vfs.FS, directories []string, environment node.Environment) (node.Service, error) {
		environment.Zone = m.zone
		server, err := metaserver.New(newConfig(system, directories[0]), environment)
		return gateway.WrapMetadataSubmit(statuspage.Wrap(server, clusterID, environment), server.CheckMajority, s.metadataAddresses, environment), err
	}
	require.NoError(s.t, s.bootstrapMetadataNode(newConfig(m.disks[0].device, "/data")))
	s.addMachine(m)
}

func (s *simulation) addVolumeServer() {
	m := &machine{address: fmt.Sprintf("v%d:1", len(s.listMachines(volumeRole))), role: volumeRole}
	for range 1 + s.random.IntN(2) {
		m.disks = append(m.disks, s.newDisk())
	}
	s.labelMachine(m)
	s.startVolumeServer(m)
}

func (s *simulation) startVolumeServer(m *machine) {
	m.newService = func(system vfs.FS, directories []string, environment node.Environment) (node.Service, error) {
		environment.Zone = m.zone
		server, err := volumeserver.New(volumeserver.Config{
			ClusterID: clusterID, Address: m.address, Rack: m.rack, MetadataAddresses: s.metadataAddresses,
			FileSystem: system, Directories: directories, DiskCapacity: 1 << 30, ReadCacheSize: 1 << 20, OutageReads: s.hasOutageReads(),
			OutageReadLease: s.getOutageReadLease(),
		}, environment)
		return gateway.WrapSubmit(server, s.metadataAddresses, environment), err
	}
	s.addMachine(m)
}

func (s *simulation) stopCluster() {
	s.crashMachines(vfs.KeepUnsynced, s.machines...)
	_ = s.application.endpoint.Close()
	_ = s.goClient.Close()
	s.processes.Wait()
}

// listMachines returns those with one of roles, or all if there is none.
func (s *simulation) listMachines(roles ...role) []*machine {
	return filterElements(s.machines, func(m *machine) bool { return len(roles) == 0 || slices.Contains(roles, m.role) })
}

// callMetadata calls any metadata node that answers.
func callMetadata[Request, Response any](s *simulation, procedure rpc.Procedure[Request, Response], request *Request) (response *Response, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	s.runUnlocked(func() { response, err = procedure.CallAny(ctx, s.goClient.MetadataNodes(), request) })
	return response, err
}

func (s *simulation) listVolumes() ([]*protocol.VolumeDetail, error) {
	response, err := callMetadata(s, protocol.ListVolumeDetails, new(protocol.ListVolumeDetailsRequest))
	return response.GetVolumes(), err
}

// drawVolume returns a volume with files, or nil.
func (s *simulation) drawVolume() *protocol.VolumeDetail {
	volumes, _ := s.listVolumes()
	volumes = filterElements(volumes, func(volume *protocol.VolumeDetail) bool { return volume.LiveFileCount+volume.DeletedFileCount > 0 })
	return cmp.Or(drawSubset(s, volumes, 1)...)
}

// getVolume returns nil after an error.
func (s *simulation) getVolume(id uint32) *protocol.VolumeDetail {
	response, err := callMetadata(s, protocol.ListVolumeDetails, &protocol.ListVolumeDetailsRequest{Volume: id})
	if err != nil || len(response.Volumes) == 0 {
		return nil
	}
	return response.Volumes[0]
}
