package indexnode

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/index/archive"
	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// archiveDelay is an interval of the archiver, and its upload.
const archiveDelay = 6 * time.Second

// requireRefusal requires that no node answers a query or a write for duration.
func (s *archivedSimulation) requireRefusal(duration time.Duration) {
	s.t.Helper()
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
		for _, node := range s.client.nodes {
			ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
			_, queryErr := indexrpc.Query.Call(ctx, node, newListing(1, "", nil))
			_, submitErr := indexrpc.Submit.Call(ctx, node, schema.NewCommand(&schema.Command_OpenLease{OpenLease: &schema.OpenLease{}}))
			cancel()
			require.Error(s.t, queryErr)
			require.Error(s.t, submitErr)
		}
	}
}

// joinProblems concatenates the problems of all nodes, since any majority of them may be the first to halt.
func (s *archivedSimulation) joinProblems() (text string) {
	for _, h := range s.hosts {
		text += h.node.GetStatus().Problem + "\n"
	}
	return text
}

var garbageID = fileid.ID{Volume: 2, BatchCount: 1, MAC: 1}

// makeGarbage queues garbageID, which is due after a second.
func (s *archivedSimulation) makeGarbage() {
	ids := [][]byte{schema.EncodeFileID(garbageID)}
	_, err := s.client.openSession(s.t).submitBatch(s.t.Context(),
		&schema.Operation{Kind: &schema.Operation_ChangeSettings{ChangeSettings: &schema.Settings{GarbageDelayMs: 1000}}},
		&schema.Operation{Kind: &schema.Operation_ClaimFiles{ClaimFiles: &schema.ClaimFiles{FileIds: ids}}},
		&schema.Operation{Kind: &schema.Operation_ReleaseFiles{ReleaseFiles: &schema.ReleaseFiles{FileIds: ids}}})
	require.NoError(s.t, err)
}

func TestCopiesFromBeforeAnArchivedWriteNeverServe(t *testing.T) {
	for name, faults := range map[string]storageFaults{"storage up": {}, "storage down": {isDown: true}, "last file unavailable": {unavailableMAC: 2}} {
		t.Run(name, func(t *testing.T) {
			runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
				bucketID := s.client.createBucket(t)
				time.Sleep(archiveDelay)
				copies := s.copyDisks()
				s.requireArchivedWithin(archiveDelay, s.putObject(bucketID, "archived"))
				s.storage.setFaults(faults)
				s.restartOnDisks(copies)
				s.requireRefusal(20 * time.Second)
				s.storage.setFaults(storageFaults{})
				s.requireRefusal(5 * time.Second)
				require.Contains(t, s.joinProblems(), "the archive has command")
			})
		})
	}
}

// unprovenArchive names and reads the unavailable file, as clusterfiles.UnprovenArchive does if a replica has a copy.
type unprovenArchive struct{ nodeArchive }

func (a unprovenArchive) ListFiles(ctx context.Context) ([]archive.File, error) {
	files, err := a.nodeArchive.ListFiles(ctx)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for index, file := range files {
		files[index] = a.files[file.ID.MAC]
		files[index].Err = file.Err
	}
	return files, err
}

func (a unprovenArchive) ReadFile(_ context.Context, id fileid.ID) ([]byte, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.contents[id.MAC], nil
}

func TestRestartedIndexServesBesideAnUndecidedArchiveFile(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
			bucketID := s.client.createBucket(t)
			time.Sleep(archiveDelay)
			copies := s.copyDisks()
			s.requireArchivedWithin(archiveDelay, s.putObject(bucketID, "photo"))
			if !isRolledBack {
				copies = s.copyDisks()
			}
			files, err := s.storage.ListFiles(t.Context())
			require.NoError(t, err)
			s.storage.setFaults(storageFaults{unavailableMAC: files[len(files)-1].ID.MAC})
			for index, h := range s.hosts {
				h.config.ComparedArchive = unprovenArchive{nodeArchive{s.storage, index}}
			}
			s.restartOnDisks(copies)
			if isRolledBack {
				s.requireRefusal(10 * time.Second)
				require.Contains(t, s.joinProblems(), "the archive has command")
				return
			}
			time.Sleep(time.Minute)
			require.NoError(t, s.hosts[0].node.CheckReady(t.Context()))
			require.Len(t, s.client.listValues(t, bucketID, ""), 1)
		})
	}
}

func TestCopiesFromBeforeTheFirstBucketNeverServe(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		s.client.openSession(t)
		copies := s.copyDisks()
		s.requireArchivedWithin(archiveDelay, s.putObject(s.client.createBucket(t), "archived"))
		s.restartOnDisks(copies)
		s.requireRefusal(10 * time.Second)
		require.ErrorContains(t, s.hosts[0].node.CheckReady(t.Context()), "which this index lacks")
	})
}

func TestLongerLogWithOtherCommandsHalts(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID := s.client.createBucket(t)
		time.Sleep(archiveDelay)
		original := s.copyDisks()
		s.storage.setFaults(storageFaults{refusesUploads: true})
		for number := range 50 {
			s.putObject(bucketID, fmt.Sprint(number))
		}
		diverged := s.copyDisks()
		s.restartOnDisks(original)
		s.storage.setFaults(storageFaults{})
		s.requireArchivedWithin(archiveDelay, s.putObject(bucketID, "archived"))
		s.restartOnDisks(diverged)
		s.requireRefusal(5 * time.Second)
		require.Contains(t, s.joinProblems(), "differs from that of the log")
	})
}

func TestRestartedMajorityWaitsForTheArchiveButOneNodeDoesNot(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID := s.client.createBucket(t)
		s.requireArchivedWithin(archiveDelay, s.putObject(bucketID, "photo"))
		s.storage.setFaults(storageFaults{isDown: true})
		s.hosts[0].restartOnDisk(s.hosts[0].disk.Clone())
		require.Len(t, s.client.selectNode(0).listValues(t, bucketID, ""), 1)
		s.restartOnDisks(s.copyDisks())
		s.requireRefusal(5 * time.Second)
		s.storage.setFaults(storageFaults{})
		require.Len(t, s.client.listValues(t, bucketID, ""), 1)
	})
}

func TestEmptyIndexBesideObjectFilesNeedsAWaiver(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		s.storage.setFaults(storageFaults{orphanKeys: []uint32{1}})
		s.requireRefusal(5 * time.Second)
		var disks []*vfs.Memory
		for _, h := range s.hosts {
			config, disk := h.config, vfs.NewMemory(1)
			config.FS, config.StartsEmpty = disk, true
			require.NoError(t, indexnode.Bootstrap(t.Context(), config))
			disks = append(disks, disk)
		}
		s.restartOnDisks(disks)
		s.client.createBucket(t)
	})
}

func TestNextNodeArchivesWhileTheFirstCannotUpload(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID := s.client.createBucket(t)
		time.Sleep(archiveDelay)
		s.storage.setFaults(storageFaults{hangsFirstNode: true})
		s.requireArchivedWithin(3*archiveDelay, s.putObject(bucketID, "first"))
		s.requireArchivedWithin(archiveDelay, s.putObject(bucketID, "second"))
	})
}

func TestArchiveAdvancesPastAnUnavailableCheckpoint(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID := s.client.createBucket(t)
		time.Sleep(archiveDelay)
		s.storage.setFaults(storageFaults{unavailableMAC: 1})
		s.hosts[0].restartOnDisk(s.hosts[0].disk.Clone())
		s.requireArchivedWithin(2*archiveDelay, s.putObject(bucketID, "photo"))
	})
}

func TestSegmentsShrinkOnFullDisks(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID := s.client.createBucket(t)
		time.Sleep(archiveDelay)
		s.storage.setFaults(storageFaults{refusesUploads: true})
		var sequence uint64
		for number := range 300 {
			sequence = s.putObject(bucketID, fmt.Sprintf("%01000d", number))
		}
		s.storage.setFaults(storageFaults{maxFileBytes: 256 << 10})
		s.requireArchivedWithin(archiveDelay, sequence)
	})
}

func TestGarbageAndLagFollowTheArchive(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		s.client.createBucket(t)
		time.Sleep(archiveDelay)
		s.storage.setFaults(storageFaults{refusesUploads: true})
		s.makeGarbage()
		time.Sleep(30 * time.Second)
		require.Zero(t, s.storage.countDeletedFiles(), "a restore would bring back the file's owner")
		for _, h := range s.hosts {
			require.Greater(t, h.node.GetStatus().ArchiveLagMs, int64(20_000))
		}
		s.storage.setFaults(storageFaults{})
		time.Sleep(15 * time.Second)
		require.NotZero(t, s.storage.countDeletedFiles())
		for _, h := range s.hosts {
			require.Less(t, h.node.GetStatus().ArchiveLagMs, int64(2000))
		}
	})
}

func TestWriteAtTheEndOfAnOutageIsNotBackdated(t *testing.T) {
	runSimulation(t, 1, 3, indexnode.Limits{}, func(t *testing.T, s *simulation) {
		bucketID, writer := s.client.createBucket(t), s.client.openSession(t)
		for _, h := range s.hosts[1:] {
			h.crashNode(vfs.KeepUnsynced)
		}
		time.Sleep(2 * time.Minute)
		// The two nodes vote at once, but report their clocks only after 3 s.
		startTime := time.Now()
		for _, h := range s.hosts[1:] {
			h.config.HaveClocksReached = func(context.Context, time.Time) (bool, error) {
				if time.Since(startTime) < 3*time.Second {
					return false, errStorageDown
				}
				return true, nil
			}
			h.startNode()
		}
		result, err := callWithRetries(t.Context(), s.client, indexrpc.Submit, writer.newBatch(newPut(bucketID, "photo", 1)))
		require.NoError(t, err)
		require.Equal(t, schema.Status_OK, result.Status)
		require.WithinRange(t, time.UnixMilli(result.TimeMs), startTime, time.Now())
	})
}

func TestLostCheckpointIsReplacedWithin30Seconds(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID := s.client.createBucket(t)
		time.Sleep(archiveDelay)
		require.NoError(t, nodeArchive{storage: s.storage}.DeleteFile(t.Context(), fileid.ID{MAC: 1}))
		require.Zero(t, s.getArchivedSequence())
		s.requireArchivedWithin(30*time.Second, s.putObject(bucketID, "photo"))
	})
}
