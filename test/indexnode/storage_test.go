package indexnode

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// storage stands for the volume servers and the metadata nodes.
type storage struct {
	mutex    sync.Mutex
	files    map[uint64]archive.File // by MAC
	contents map[uint64][]byte
	lastMAC  uint64
	// deletedFileCount counts the deletes of garbage.
	deletedFileCount int
	storageFaults
}

type storageFaults struct {
	// isDown fails every call, and refusesUploads only SaveFile.
	isDown, refusesUploads bool
	// hangsFirstNode blocks the uploads of node 0.
	hangsFirstNode bool
	// unavailableMAC is the file that cannot be read, or 0.
	unavailableMAC uint64
	// maxFileBytes, unless 0, is the size above which an upload finds no space.
	maxFileBytes int
	// orphanKeys are the live files of objects.
	orphanKeys          []uint32
	isListingIncomplete bool
}

var errStorageDown = errors.New("the storage does not answer")

func (s *storage) setFaults(faults storageFaults) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.storageFaults = faults
}

func (s *storage) getFaults() storageFaults {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.storageFaults
}

func (s *storage) countDeletedFiles() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.deletedFileCount
}

// nodeArchive is the archive.Storage of one node.
type nodeArchive struct {
	*storage
	nodeIndex int
}

func (s *storage) ListFiles(context.Context) (files []archive.File, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDown {
		return nil, errStorageDown
	}
	for _, mac := range slices.Sorted(maps.Keys(s.files)) {
		file := s.files[mac]
		if mac == s.unavailableMAC {
			file = archive.File{ID: file.ID, Err: errStorageDown}
		}
		files = append(files, file)
	}
	return files, nil
}

func (a nodeArchive) SaveFile(ctx context.Context, name string, content []byte) error {
	switch faults := a.getFaults(); {
	case faults.hangsFirstNode && a.nodeIndex == 0:
		<-ctx.Done()
		return ctx.Err()
	case faults.isDown || faults.refusesUploads:
		return errStorageDown
	case faults.maxFileBytes > 0 && len(content) > faults.maxFileBytes:
		return rpc.Errorf(rpc.NoSpace, "no space for %d bytes", len(content))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.lastMAC++
	a.files[a.lastMAC] = archive.File{ID: fileid.ID{Volume: 1, BatchCount: 1, MAC: a.lastMAC}, Name: name, Size: int64(len(content)), ModifyTime: time.Now()}
	a.contents[a.lastMAC] = slices.Clone(content)
	return nil
}

func (a nodeArchive) ReadFile(_ context.Context, id fileid.ID) ([]byte, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isDown || id.MAC == a.unavailableMAC {
		return nil, errStorageDown
	}
	return a.contents[id.MAC], nil
}

func (a nodeArchive) DeleteFile(_ context.Context, id fileid.ID) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.files, id.MAC)
	return nil
}

// objectFiles implements indexnode.Files.
type objectFiles struct {
	storage *storage
}

func (f objectFiles) DeleteFile(context.Context, fileid.ID) error {
	f.storage.mutex.Lock()
	defer f.storage.mutex.Unlock()
	f.storage.deletedFileCount++
	return nil
}

func (objectFiles) CheckArchiveConfirmed(context.Context) error { return nil }

func (f objectFiles) CheckUnused(context.Context) error {
	if len(f.storage.getFaults().orphanKeys) > 0 {
		return errors.New("the cluster has files of objects")
	}
	return nil
}

// archivedSimulation has nodes with an archive.
type archivedSimulation struct {
	*simulation
	t       *testing.T
	storage *storage
}

func runArchivedSimulation(t *testing.T, test func(*testing.T, *archivedSimulation)) {
	runArchivedSimulationWithNodes(t, 3, test)
}

func runArchivedSimulationWithNodes(t *testing.T, nodeCount int, test func(*testing.T, *archivedSimulation)) {
	runSimulation(t, 1, nodeCount, indexnode.Limits{MemtableBytes: 256 << 10, CacheBytes: 1 << 20}, func(t *testing.T, base *simulation) {
		s := &archivedSimulation{base, t, &storage{files: map[uint64]archive.File{}, contents: map[uint64][]byte{}}}
		for index, h := range s.hosts {
			h.crashNode(vfs.KeepUnsynced)
			h.config.Archive, h.config.Files = nodeArchive{s.storage, index}, objectFiles{storage: s.storage}
			h.startNode()
		}
		test(t, s)
	})
}

func (s *archivedSimulation) getNewestPoint() (point archive.Point) {
	catalog, err := archive.LoadCatalog(s.t.Context(), nodeArchive{storage: s.storage})
	require.NoError(s.t, err)
	for _, history := range catalog {
		point = history.Summarize().Point
	}
	return point
}

func (s *archivedSimulation) getArchivedSequence() uint64 { return s.getNewestPoint().Sequence }

// putObject returns a sequence that no restore point reaches without the object.
func (s *archivedSimulation) putObject(bucketID uint64, name string) (sequence uint64) {
	writer := s.client.openSession(s.t)
	for _, h := range s.hosts {
		sequence = max(sequence, h.node.GetStatus().AppliedSequence)
	}
	_, err := writer.submitBatch(s.t.Context(), newPut(bucketID, name, 1))
	require.NoError(s.t, err)
	return sequence + 1
}

func (s *archivedSimulation) requireArchivedWithin(timeout time.Duration, sequence uint64) {
	s.t.Helper()
	time.Sleep(timeout)
	require.GreaterOrEqual(s.t, s.getArchivedSequence(), sequence)
}

func (s *archivedSimulation) copyDisks() (disks []*vfs.Memory) {
	for _, h := range s.hosts {
		disks = append(disks, h.disk.Clone())
	}
	return disks
}

func (s *archivedSimulation) restartOnDisks(disks []*vfs.Memory) {
	for _, h := range s.hosts {
		h.crashNode(vfs.DropUnsynced)
	}
	for index, h := range s.hosts {
		h.restartOnDisk(disks[index].Clone())
	}
}
