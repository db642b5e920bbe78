package fencing

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/meta/metaserver"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

const shortReclaimDeadline = 20 * time.Second

var shortDeadlineOptions = options{editMetadataConfig: func(config *metaserver.Config) {
	enableEncoding(config)
	config.ReclaimDeadline = shortReclaimDeadline
}}

func (c *cluster) isErasureReported(deleteTime time.Time) bool {
	return c.getStatus().Reclaim.ErasedBeforeUnixMilli > deleteTime.UnixMilli()
}

func (c *cluster) setCompactionPaused(isPaused bool) {
	_, err := protocol.Pause.Call(c.t.Context(), c.admin, &protocol.PauseRequest{Compaction: &isPaused})
	require.NoError(c.t, err)
}

// requireShardHoldsErasureTime keeps a lease on leased, whose stripe has a file that was deleted at deleteTime, until it is the last shard of that stripe.
func (v *sealedVolume) requireShardHoldsErasureTime(leased storedShard, deleteTime time.Time) {
	v.t.Helper()
	stripeName, _, _ := strings.Cut(strings.TrimPrefix(leased.path, "/data/"), ".")
	countShards := func() int {
		return len(slices.DeleteFunc(v.listShardFiles(), func(path string) bool { return !strings.Contains(path, "/"+stripeName+".") }))
	}
	renewLease := func() {
		_, _ = protocol.RenewShardLease.Call(v.t.Context(), v.peers.Client(leased.address), leased.locator) // countShards shows a lost lease.
		require.False(v.t, v.isErasureReported(deleteTime), "%s has the shard %s", leased.address, leased.path)
	}
	v.setCompactionPaused(false)
	v.waitUntil("one shard of the stripe remains", func() bool {
		renewLease()
		return countShards() == 1 && v.countFullCopies() == 0
	})
	for range 20 {
		time.Sleep(250 * time.Millisecond)
		renewLease()
	}
	require.Equal(v.t, 1, countShards())
	require.EqualValues(v.t, 1, v.getStatus().Reclaim.OverdueDiskCount)
	v.waitUntil("the status reports the erasure", func() bool { return v.isErasureReported(deleteTime) })
	require.Zero(v.t, countShards())
	v.requireFiles()
}

func TestMovedShardKeepsTheAgeOfItsDeletes(t *testing.T) {
	for name, restartsTarget := range map[string]bool{"running target": false, "restarted target": true} {
		t.Run(name, func(t *testing.T) {
			simulateSealedVolumeWithOptions(t, smallCodeServerCount, shortDeadlineOptions, func(v *sealedVolume) {
				v.requestEncoding()
				v.waitUntilConverted()
				v.setCompactionPaused(true)
				v.deleteFile(v.ids[5])
				deleteTime, source := time.Now(), v.listRemoteShards()[0]
				time.Sleep(shortReclaimDeadline)
				_, err := protocol.DrainServer.Call(v.t.Context(), v.admin, &protocol.DrainServerRequest{Server: source.address})
				require.NoError(v.t, err)
				getTarget := func() storedShard { return v.listShards()[source.locator.Index] }
				v.waitUntil("the shard has moved", func() bool { return getTarget().address != source.address })
				if target := getTarget(); restartsTarget {
					v.startReady(target.address, v.powerOff(target.server)...)
				}
				v.requireShardHoldsErasureTime(getTarget(), deleteTime)
			})
		})
	}
}

func TestNewStripeKeepsTheAgeOfADeleteDuringItsEncoding(t *testing.T) {
	simulateSealedVolumeWithOptions(t, smallCodeServerCount, shortDeadlineOptions, func(v *sealedVolume) {
		v.setCompactionPaused(true)
		v.requestEncoding()
		volume := v.waitForPendingStripe()
		encoder := v.findServer(volume.FindMember(volume.PendingStripe.EncoderReplica).Location.Address)
		var hasListedFiles atomic.Bool
		encoder.mounts[0].Load().SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationRead && strings.HasSuffix(path, ".data") && !hasListedFiles.Swap(true) {
				time.Sleep(5 * time.Second)
			}
			return nil
		})
		v.waitUntil("the encoder reads a file", hasListedFiles.Load)
		v.deleteFile(v.ids[5])
		deleteTime := time.Now()
		v.waitUntil("the stripe is active", func() bool { return v.getState().Stripe != nil })
		time.Sleep(shortReclaimDeadline)
		v.requireShardHoldsErasureTime(v.listRemoteShards()[0], deleteTime)
	})
}

func TestFailedDiskWithoutAReportBecomesOverdue(t *testing.T) {
	simulateWith(t, 1, []int{1, 1, 1}, shortDeadlineOptions, func(c *cluster, _ []*server) {
		c.waitUntil("the disks have reported", func() bool { return c.getStatus().Reclaim.UnknownDiskCount == 0 })
		device := newDisk()
		device.SetHook(func(_ vfs.Operation, path string) error {
			if strings.Contains(path, "reclaim.json") {
				time.Sleep(3 * time.Second)
			}
			return nil
		})
		added := c.startReady(c.newAddress(), device)
		require.EqualValues(c.t, 1, c.getStatus().Reclaim.UnknownDiskCount)
		c.powerOff(added)
		time.Sleep(shortReclaimDeadline / 2)
		require.Zero(c.t, c.getStatus().Reclaim.OverdueDiskCount)
		c.startMetadataNode(0, c.powerOffMetadataNode(0))
		time.Sleep(shortReclaimDeadline/2 + 5*time.Second)
		status := c.getStatus().Reclaim
		require.EqualValues(c.t, 1, status.UnknownDiskCount)
		require.EqualValues(c.t, 1, status.OverdueDiskCount)
	})
}

func TestRemovedDiskGivesNoErasureTimeUntilItsWipeIsConfirmed(t *testing.T) {
	for _, returns := range []bool{false, true} {
		simulateWith(t, 1, []int{2, 2, 2, 2}, shortDeadlineOptions, func(c *cluster, _ []*server) {
			const content = "the deleted content"
			id := c.assign()
			c.sendToAny(http.StatusCreated, http.MethodPut, id, content)
			time.Sleep(2 * time.Second)
			member := c.getVolume(id).Replicas[0]
			confirmWipe := func() error {
				_, err := protocol.ConfirmWiped.Call(c.t.Context(), c.admin, &protocol.ConfirmWipedRequest{Disks: []uint64{member.Disk}})
				return err
			}
			require.Equal(c.t, rpc.Conflict, rpc.CodeOf(confirmWipe()))
			owner := c.findServer(member.Location.Address)
			disks := c.powerOff(owner)
			c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
			deleteTime := time.Now()
			owner = c.startReady(owner.address, slices.DeleteFunc(slices.Clone(disks), func(d disk) bool { return len(listFilesWith(d, content)) > 0 })...)
			c.waitUntil("the disk is removed", func() bool { return len(c.getStatus().Reclaim.RemovedDisks) == 1 })
			time.Sleep(2 * shortReclaimDeadline)
			status := c.getStatus().Reclaim
			require.Equal(c.t, member.Disk, status.RemovedDisks[0].Id)
			require.Zero(c.t, status.ErasedBeforeUnixMilli)
			require.EqualValues(c.t, 1, status.OverdueDiskCount)
			if returns {
				c.powerOff(owner)
				owner = c.startReady(owner.address, disks...)
			} else {
				require.NoError(c.t, confirmWipe())
			}
			c.waitUntil("the status reports the erasure", func() bool { return c.isErasureReported(deleteTime) })
			for _, device := range owner.mounts.ListDisks() {
				require.Empty(c.t, listFilesWith(device, content))
			}
		})
	}
}

func TestRunningUploadOfADeletedIDHoldsTheErasureTime(t *testing.T) {
	simulateWith(t, 1, threeServers, shortDeadlineOptions, func(c *cluster, servers []*server) {
		const marker = "<a part of the video>"
		id := c.assign()
		body, sender := io.Pipe()
		defer sender.Close()
		request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPut, "http://"+servers[0].address+"/"+id, body)
		require.NoError(c.t, err)
		request.ContentLength = 12 << 20
		go func() {
			if response, err := c.client.Do(request); err == nil {
				c.t.Logf("the upload got %s", response.Status)
				response.Body.Close()
			}
		}()
		_, err = io.WriteString(sender, strings.Repeat(marker+strings.Repeat(" ", 1<<20), 10))
		require.NoError(c.t, err)
		hasContent := func() bool {
			return slices.ContainsFunc(servers, func(s *server) bool { return len(listFilesWith(s.mounts[0].Load().Clone(), marker)) > 0 })
		}
		c.waitUntil("a disk has content", hasContent)
		c.expect(http.StatusAccepted, http.MethodDelete, servers[1], id, "")
		deleteTime := time.Now()
		time.Sleep(3 * time.Second)
		require.True(c.t, hasContent())
		require.False(c.t, c.isErasureReported(deleteTime))
		sender.CloseWithError(io.ErrUnexpectedEOF)
		c.waitUntil("the status reports the erasure", func() bool { return c.isErasureReported(deleteTime) })
		require.False(c.t, hasContent())
	})
}

// findStripeGarbage returns what "admin compact" learns about the shard at address.
func (v *sealedVolume) findStripeGarbage(address string) *protocol.DeletedContent {
	response, err := protocol.FindDeletedContent.Call(v.t.Context(), v.peers.Client(address), new(protocol.FindDeletedContentRequest))
	require.NoError(v.t, err)
	index := slices.IndexFunc(response.Contents, func(content *protocol.DeletedContent) bool { return content.Replica == 0 && content.GarbageBytes > 0 })
	require.NotEqual(v.t, -1, index, "%v", response)
	return response.Contents[index]
}

func TestStripeThatBeganBeforeADeleteIsNoProofOfItsErasure(t *testing.T) {
	simulateSealedVolumeWithOptions(t, smallCodeServerCount, options{editMetadataConfig: enableEncoding}, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitUntilConverted()
		address := v.listRemoteShards()[0].address
		for _, shard := range v.listShards() {
			shard.server.mounts[0].Load().SetHook(func(operation vfs.Operation, path string) error {
				if operation == vfs.OperationSync && strings.Contains(path, ".shard") {
					time.Sleep(2 * time.Second)
				}
				return nil
			})
		}
		v.deleteFile(v.ids[4])
		v.waitUntil("the volume is encoded again", func() bool {
			response, err := protocol.Compact.Call(v.t.Context(), v.admin, new(protocol.CompactRequest))
			require.NoError(v.t, err)
			return response.RemainingCount > 0 && !response.IsIdle
		})
		pendingNumber := v.waitForPendingStripe().PendingStripe.Number
		time.Sleep(time.Second)
		v.deleteFile(v.ids[5])
		earlier := v.findStripeGarbage(address)
		v.waitUntil("the new stripe is active", func() bool { return v.getState().Stripe.Number == pendingNumber })
		later := v.findStripeGarbage(v.listRemoteShards()[0].address)
		require.Equal(v.t, pendingNumber, later.FirstSegment)
		require.LessOrEqual(v.t, later.FirstSegment, earlier.LastSegment)
	})
}

func TestCompactionIsIdleWhileAStripeCannotBeEncodedAgain(t *testing.T) {
	awaitServers := func(config *metaserver.Config) {
		enableEncoding(config)
		config.RepairGracePeriod = time.Hour
	}
	simulateSealedVolumeWithOptions(t, smallCodeServerCount-1, options{editMetadataConfig: awaitServers}, func(v *sealedVolume) {
		v.requestEncoding()
		v.waitUntilConverted()
		for _, shard := range v.listRemoteShards()[:2] {
			v.powerOff(shard.server)
		}
		v.deleteFile(v.ids[5])
		time.Sleep(10 * time.Second)
		for range 10 {
			response, err := protocol.Compact.Call(v.t.Context(), v.admin, new(protocol.CompactRequest))
			require.NoError(v.t, err)
			require.EqualValues(v.t, 1, response.RemainingCount)
			require.True(v.t, response.IsIdle)
			time.Sleep(time.Second)
		}
	})
}

func TestSearchNeverOmitsADroppedReplicaThatADownloadKeeps(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		id := c.assign()
		parsed, err := fileid.Parse(id)
		require.NoError(c.t, err)
		c.expect(http.StatusCreated, http.MethodPut, servers[1], id, strings.Repeat("content ", 1<<18))
		time.Sleep(time.Second)
		c.sealImmediately(id)
		file, err := servers[0].service.(blobapi.Backend).OpenFile(httptest.NewRequestWithContext(c.t.Context(), "GET", "/", nil), parsed, blobapi.Range{})
		require.NoError(c.t, err)
		defer file.Close()
		c.expect(http.StatusAccepted, http.MethodDelete, servers[1], id, "")
		request := &protocol.FindDeletedContentRequest{Volumes: []uint32{parsed.Volume}}
		for startTime := time.Now(); time.Since(startTime) < 10*time.Second; time.Sleep(5 * time.Millisecond) {
			response, err := protocol.FindDeletedContent.Call(c.t.Context(), c.peers.Client(servers[0].address), request)
			require.NoError(c.t, err)
			require.NotEmpty(c.t, response.Contents)
		}
		c.expectEverywhere(http.StatusNotFound, id, "dropped")
		require.NotEmpty(c.t, listFilesWith(servers[0].mounts[0].Load().Clone(), "content content "))
	})
}

func TestRebuildKeepsARemovedDiskUntilItsWipeIsConfirmed(t *testing.T) {
	for name, removesServer := range map[string]bool{"removed disk": false, "removed server": true} {
		t.Run(name, func(t *testing.T) {
			simulateWith(t, 1, []int{2, 2, 2, 2}, shortDeadlineOptions, func(c *cluster, _ []*server) {
				const content = "the deleted content"
				id := c.assign()
				c.sendToAny(http.StatusCreated, http.MethodPut, id, content)
				time.Sleep(2 * time.Second)
				owner := c.findServer(c.getVolume(id).Replicas[0].Location.Address)
				disks := c.powerOff(owner)
				c.sendToAny(http.StatusAccepted, http.MethodDelete, id, "")
				deleteTime, removedCount := time.Now(), 1
				if removesServer {
					removedCount = len(disks)
					_, err := protocol.DrainServer.Call(c.t.Context(), c.admin, &protocol.DrainServerRequest{Server: owner.address})
					require.NoError(c.t, err)
					c.waitUntil("the server is removed", func() bool {
						_, err := protocol.RemoveServer.Call(c.t.Context(), c.admin, &protocol.RemoveServerRequest{Server: owner.address})
						return err == nil
					})
				} else {
					c.startReady(owner.address, slices.DeleteFunc(slices.Clone(disks), func(d disk) bool { return len(listFilesWith(d, content)) > 0 })...)
				}
				c.waitUntil("the disks are removed", func() bool { return len(c.getStatus().Reclaim.RemovedDisks) == removedCount })
				for range 2 {
					time.Sleep(4 * time.Second) // The disks store the list of servers.
					c.rebuildFromRunningServers()
					c.waitUntil("the disks have reported", func() bool { return c.getStatus().Reclaim.UnknownDiskCount == 0 })
					require.Len(c.t, c.getStatus().Reclaim.RemovedDisks, removedCount)
					require.False(c.t, c.isErasureReported(deleteTime))
				}
				request := new(protocol.ConfirmWipedRequest)
				for _, removed := range c.getStatus().Reclaim.RemovedDisks {
					require.Equal(c.t, owner.address, removed.Address)
					request.Disks = append(request.Disks, removed.Id)
				}
				require.Len(c.t, request.Disks, removedCount)
				_, err := protocol.ConfirmWiped.Call(c.t.Context(), c.admin, request)
				require.NoError(c.t, err)
				c.waitUntil("the status reports the erasure", func() bool { return c.isErasureReported(deleteTime) })
			})
		})
	}
}

// deleteImportedFiles saves two files in a pass, records a delete of the first and one with a wrong cookie
// of the second, and returns their contents once the status reports those deletes as erased.
func (c *cluster) deleteImportedFiles(publishesMap bool) (deleted, live string) {
	c.startMigration()
	host := c.network.listen("importer:1")
	defer host.Close()
	store, err := client.New(client.Config{Addresses: c.metadataAddresses, LocalAddress: host.Endpoint, SpoolLimit: -1})
	require.NoError(c.t, err)
	defer store.Close()
	session, err := importclient.New(store).Open(c.t.Context(), sourceWithPart, importclient.Options{Owner: "test"})
	require.NoError(c.t, err)
	contents := map[uint64]string{2: "the deleted content", 3: "the content with another cookie"}
	for key, content := range contents {
		reader := io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))
		_, err := session.Save(c.t.Context(), key, uint32(key), importclient.Stamp{1}, reader, importclient.Attributes{}, nil)
		require.NoError(c.t, err)
	}
	if publishesMap {
		require.NoError(c.t, session.Commit(c.t.Context(), importclient.CommitOptions{}))
	}
	time.Sleep(time.Second)
	require.Equal(c.t, 3, c.countCopies(contents[2]))
	require.NoError(c.t, session.Close())
	for key := range contents {
		record := &protocol.ChangeImportRequest{Action: protocol.ChangeImportRequest_RECORD_DELETE, Source: sourceWithPart, NeedleKey: key, Cookie: 2}
		_, err = protocol.ChangeImport.Call(c.t.Context(), c.admin, record)
		require.NoError(c.t, err)
	}
	deleteTime := time.Now()
	c.waitUntil("the status reports the erasure", func() bool { return c.isErasureReported(deleteTime) })
	return contents[2], contents[3]
}

func TestImportedFileWithARecordedDeleteIsErased(t *testing.T) {
	simulateWith(t, 1, threeServers, shortDeadlineOptions, func(c *cluster, _ []*server) {
		deleted, live := c.deleteImportedFiles(true)
		require.Zero(c.t, c.countCopies(deleted))
		require.Equal(c.t, 3, c.countCopies(live))
	})
}

func TestUnpublishedFileWithARecordedDeleteIsErased(t *testing.T) {
	simulateWith(t, 1, threeServers, shortDeadlineOptions, func(c *cluster, _ []*server) {
		deleted, _ := c.deleteImportedFiles(false)
		require.Zero(c.t, c.countCopies(deleted), "copies remain")
	})
}
