package indexnode

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// newGateway returns a client that does not run, and so has no lease.
func (s *simulation) newGateway(t *testing.T) *indexclient.Client {
	pool := rpc.NewPool(rpc.Dialer{Connect: s.network.Listen("gateway:1").Connect})
	t.Cleanup(pool.Close)
	return indexclient.New(indexclient.GroupTransport{Group: rpc.NewGroup(pool, s.hosts[0].config.Addresses)})
}

func (s *simulation) startGateway(t *testing.T) *indexclient.Client {
	gateway := s.newGateway(t)
	var running sync.WaitGroup
	running.Go(func() { gateway.Run(t.Context()) })
	t.Cleanup(running.Wait)
	return gateway
}

func listObjects(ctx context.Context, gateway *indexclient.Client, bucketID uint64) ([]*schema.NamedObject, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	result, err := gateway.RunQuery(ctx, newListing(bucketID, "", nil))
	return result.GetObjects(), err
}

// stopArchive returns copies of the disks. The archive gets no later command.
func (s *archivedSimulation) stopArchive() (bucketID uint64, copies []*vfs.Memory) {
	bucketID = s.client.createBucket(s.t)
	time.Sleep(archiveDelay)
	s.storage.setFaults(storageFaults{refusesUploads: true})
	return bucketID, s.copyDisks()
}

func TestWritingGatewayDetectsARollbackOfUnarchivedWrites(t *testing.T) {
	runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
		bucketID, copies := s.stopArchive()
		gateway := s.startGateway(t)
		_, err := gateway.ApplyOperation(t.Context(), newPut(bucketID, "photo", 1))
		require.NoError(t, err)
		s.restartOnDisks(copies)
		time.Sleep(time.Minute) // The gateway renews its lease.
		s.requireRefusal(time.Second)
		require.Contains(t, s.joinProblems(), "a gateway has seen commands")
		require.Contains(t, s.joinProblems(), "restore the index")
		require.NotRegexp(t, "metadata|admin recover", s.joinProblems())

		s.restoreNodes(s.getNewestPoint(), s.hosts)
		s.storage.setFaults(storageFaults{isDown: true}) // The new log stays empty.
		_, err = listObjects(t.Context(), gateway, bucketID)
		require.Error(t, err)
		s.storage.setFaults(storageFaults{})
		_, err = listObjects(t.Context(), gateway, bucketID)
		require.NoError(t, err, "the same gateway uses the restored index")
	})
}

func TestReadingGatewayDetectsARollbackOfUnarchivedWrites(t *testing.T) {
	for name, delay := range map[string]time.Duration{"at once": 0, "after the log has grown": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
				bucketID, copies := s.stopArchive()
				gateway := s.newGateway(t)
				s.putObject(bucketID, "photo")
				s.restartOnDisks(s.copyDisks())
				objects, err := listObjects(t.Context(), gateway, bucketID)
				require.NoError(t, err)
				require.Len(t, objects, 1)
				s.restartOnDisks(s.copyDisks())
				_, err = listObjects(t.Context(), gateway, bucketID)
				require.NoError(t, err, "a restart is no rollback")

				s.restartOnDisks(copies)
				time.Sleep(delay)
				_, err = listObjects(t.Context(), gateway, bucketID)
				require.Error(t, err)
				require.Contains(t, s.joinProblems(), "has seen commands")
			})
		})
	}
}

func TestRemainingNodeDetectsARollbackOfUnarchivedWrites(t *testing.T) {
	for name, absence := range map[string]time.Duration{"at once": 0, "after an absence": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runArchivedSimulation(t, func(t *testing.T, s *archivedSimulation) {
				bucketID, copies := s.stopArchive()
				s.putObject(bucketID, "photo")
				time.Sleep(time.Second)
				for _, h := range s.hosts {
					h.crashNode(vfs.KeepUnsynced)
				}
				s.hosts[1].restartOnDisk(copies[1])
				s.hosts[2].restartOnDisk(copies[2])
				time.Sleep(absence)
				s.hosts[0].startNode()
				time.Sleep(10 * time.Second)
				objects, err := listObjects(t.Context(), s.newGateway(t), bucketID)
				require.True(t, err != nil || len(objects) == 1, "a listing lacks an acknowledged object")
			})
		})
	}
}
