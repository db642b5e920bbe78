package lifecycle

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// diskGracePeriod is the repair grace period of a twelveDiskFixture.
const diskGracePeriod = 50 * time.Second

// replicatingServerCount leaves one spare server for a volume's replicas.
const replicatingServerCount = 4

// twelveDiskFixture is a cluster whose first volume server has twelve file systems.
type twelveDiskFixture struct {
	*fixture
	server *cluster.Node
	admin  *rpc.Client
	files  []file
}

func startTwelveDiskFixture(t *testing.T, fileSystem cluster.FileSystem, serverCount int, arguments ...string) *twelveDiskFixture {
	cluster.RequireNamespaces(t)
	f := &twelveDiskFixture{fixture: startFixture(t, cluster.Options{
		VolumeServerCount: serverCount, VolumeSize: "16MiB", ExtraArguments: arguments,
		Environment: []string{"SMALTI_REPAIR_GRACE_PERIOD=" + diskGracePeriod.String(), "SMALTI_READ_CACHE_SIZE=0"},
	})}
	pool := rpc.NewPool(rpc.Dialer{})
	t.Cleanup(func() { pool.Close() })
	f.server, f.admin = f.VolumeServers[0], pool.Client(f.MetadataNodes[0].Address)
	cluster.Stop(f.server)
	disks := make([]*cluster.Disk, 12)
	for index := range disks {
		disks[index] = cluster.CreateDisk(f.server, fmt.Sprint("disk", index), fileSystem, 400<<20)
	}
	f.server.AttachDisks(disks...)
	cluster.Restart(f.server)
	// The server ends with files in sealed and in writable volumes.
	for range 2 {
		f.sealAllVolumes()
		f.waitUntilHealthy()
		f.files = append(f.files, f.upload(300, 20_000)...)
	}
	f.waitUntilHealthy()
	return f
}

func (f *twelveDiskFixture) sealAllVolumes() {
	for name := range f.listReplicas() {
		if _, err := protocol.SealVolume.Call(f.t.Context(), f.admin, &protocol.SealVolumeRequest{Volume: name.volume}); rpc.CodeOf(err) != rpc.NotFound {
			require.NoError(f.t, err)
		}
	}
}

func (f *twelveDiskFixture) getStatus() *protocol.ClusterStatus {
	status, err := protocol.GetClusterStatus.Call(f.t.Context(), f.admin, new(protocol.Empty))
	require.NoError(f.t, err)
	return status
}

// describeDisk returns nil if the status names no disk in the directory.
func (f *twelveDiskFixture) describeDisk(disk *cluster.Disk) *protocol.DiskDetail {
	for _, server := range f.getStatus().Servers {
		for _, detail := range server.Disks {
			if detail.Path == disk.Directory {
				return detail
			}
		}
	}
	return nil
}

// waitUntilHealthy allows for the seal that ends the move of a writable volume.
func (f *twelveDiskFixture) waitUntilHealthy() {
	f.t.Helper()
	cluster.WaitUntil(f.t, 3*time.Minute, "the status check passes, and no move is running", func() bool {
		time.Sleep(200 * time.Millisecond)
		return f.getStatus().MoveCount == 0 && f.NewCommand("status", "--check").Run() == nil
	})
}

type replicaName struct{ volume, replica uint32 }

// listReplicas returns the disk of each replica.
func (f *twelveDiskFixture) listReplicas() map[replicaName]uint64 {
	response, err := protocol.ListVolumeDetails.Call(f.t.Context(), f.admin, new(protocol.ListVolumeDetailsRequest))
	require.NoError(f.t, err)
	disks := map[replicaName]uint64{}
	for _, volume := range response.Volumes {
		for _, replica := range volume.Replicas {
			disks[replicaName{volume.Id, replica.Id}] = replica.Disk
		}
	}
	return disks
}

// requireReplicasUnmoved compares the present replicas with before, apart from those on faultyDisk.
func (f *twelveDiskFixture) requireReplicasUnmoved(before map[replicaName]uint64, faultyDisk uint64) {
	f.t.Helper()
	after, volumes := f.listReplicas(), map[uint32]bool{}
	for name := range after {
		volumes[name.volume] = true
	}
	for name, disk := range before {
		if disk != faultyDisk && volumes[name.volume] {
			require.Contains(f.t, after, name, "a replica of a working disk was moved")
		}
	}
}

func (f *twelveDiskFixture) listVolumesOn(disk uint64) (volumes []string) {
	for name, replicaDisk := range f.listReplicas() {
		if replicaDisk == disk {
			volumes = append(volumes, strconv.Itoa(int(name.volume)))
		}
	}
	return volumes
}

// chooseFullestDisk returns the disk of the server that has the most files, and those files.
func (f *twelveDiskFixture) chooseFullestDisk() (chosen *cluster.Disk, chosenFiles []file) {
	for _, disk := range f.server.Disks {
		volumes := f.listVolumesOn(f.describeDisk(disk).Id)
		files := slices.DeleteFunc(slices.Clone(f.files), func(next file) bool { return !slices.Contains(volumes, next.getVolume()) })
		if len(files) > len(chosenFiles) {
			chosen, chosenFiles = disk, files
		}
	}
	require.NotNil(f.t, chosen, "the server has no file")
	return chosen, chosenFiles
}

// plainClient follows redirects, and neither hedges nor repeats a request.
var plainClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}, Timeout: 10 * time.Second}

func sendPlainRequest(method, url string, body []byte, expectedStatus int) ([]byte, error) {
	request, err := http.NewRequest(method, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := plainClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != expectedStatus {
		err = fmt.Errorf("%s %s: status %d, expected %d: %.300s", method, url, response.StatusCode, expectedStatus, content)
	}
	return content, err
}

func (f *twelveDiskFixture) readFromServer(next file) error {
	content, err := sendPlainRequest(http.MethodGet, f.server.URL("/"+next.id), nil, http.StatusOK)
	if err == nil && !bytes.Equal(content, next.makeContent()) {
		return fmt.Errorf("%s has wrong content", next.id)
	}
	return err
}

// uploadAndDelete sends its requests to the server, which redirects those for other volumes.
func (f *twelveDiskFixture) uploadAndDelete(size int) error {
	assignment, err := f.client.Assign(context.Background())
	if err != nil {
		return err
	}
	next := file{id: assignment.ID, seed: rand.Uint64(), size: size}
	if _, err := sendPlainRequest(http.MethodPut, f.server.URL("/"+next.id), next.makeContent(), http.StatusCreated); err != nil {
		return err
	}
	if err := f.readFromServer(next); err != nil || next.seed%2 == 0 {
		return err
	}
	_, err = sendPlainRequest(http.MethodDelete, f.server.URL("/"+next.id), nil, http.StatusAccepted)
	return err
}

// startLoad sends an open-loop load to the server, none of which may fail, and limits the server's threads and memory.
func (f *twelveDiskFixture) startLoad(popular []file) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var requests sync.WaitGroup
	var mutex sync.Mutex
	var requestCount, failureCount, maxThreadCount int
	var maxLatency time.Duration
	start := func(interval time.Duration, send func() error) {
		requests.Go(func() {
			for async.Sleep(ctx, interval) {
				requests.Go(func() {
					startTime := time.Now()
					err := send()
					mutex.Lock()
					defer mutex.Unlock()
					if requestCount, maxLatency = requestCount+1, max(maxLatency, time.Since(startTime)); err != nil {
						failureCount++
						if failureCount <= 5 {
							f.t.Error(time.Now().Format(time.TimeOnly), err)
						}
					}
				})
			}
		})
	}
	start(5*time.Millisecond, func() error { return f.readFromServer(popular[rand.N(len(popular))]) })
	start(20*time.Millisecond, func() error { return f.readFromServer(f.files[rand.N(len(f.files))]) })
	start(50*time.Millisecond, func() error { return f.uploadAndDelete(4000) })
	start(time.Second, func() error { return f.uploadAndDelete(300_000) })
	requests.Go(func() {
		for async.Sleep(ctx, time.Second) {
			threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", f.server.PID))
			maxThreadCount = max(maxThreadCount, len(threads))
		}
	})
	return func() {
		cancel()
		requests.Wait()
		peakMemory := f.server.GetMemoryBytes("VmHWM")
		f.t.Logf("%d of %d requests failed; longest %v; at most %d threads and %d MiB",
			failureCount, requestCount, maxLatency.Round(time.Millisecond), maxThreadCount, peakMemory>>20)
		assert.Less(f.t, maxThreadCount, 300)
		assert.Less(f.t, peakMemory, int64(1<<30))
	}
}
