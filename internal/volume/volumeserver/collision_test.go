package volumeserver

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
	"github.com/mosaic-lens/smalti/internal/cluster/digest"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/cluster/version"
)

// makeCollision returns two contents with the same XXH3-128 and CRC-32C.
func makeCollision(t *testing.T, size int) (first, second []byte) {
	// A word that equals XXH3's secret cancels its product, so the following word is only added to
	// the state, and two such words commute. Their difference is the CRC polynomial divided by x+1.
	first = makeContent(1, size)
	copy(first[0:], binary.LittleEndian.AppendUint32([]byte{0xb8, 0xfe, 0x6c, 0x39}, 0))
	copy(first[64:], binary.LittleEndian.AppendUint32([]byte{0x7c, 0x01, 0x81, 0x2c}, 0xfca42daf))
	second = slices.Clone(first)
	copy(second[4:8], first[68:72])
	copy(second[68:72], first[4:8])
	scheme := digest.NewScheme(version.Cluster1, testSecret)
	firstSum, secondSum := scheme.ComputeSum(first), scheme.ComputeSum(second)
	require.Equal(t, firstSum.Digest, secondSum.Digest)
	require.Equal(t, firstSum.Checksum, secondSum.Checksum)
	return first, second
}

func forEachCollision(t *testing.T, sizes []int, test func(c *testCluster, first, second []byte)) {
	t.Parallel()
	for _, format := range []version.Cluster{version.Cluster1, version.Cluster2} {
		for _, size := range sizes {
			t.Run(fmt.Sprintf("format=%d,size=%d", format, size), func(t *testing.T) {
				first, second := makeCollision(t, size)
				test(startClusterOfVersion(t, format), first, second)
			})
		}
	}
}

func TestCollidingContentIsAConflict(t *testing.T) {
	forEachCollision(t, []int{smallSize, protocol.MaxInlineSize + 1, streamedSize}, func(c *testCluster, first, second []byte) {
		id := c.save(first)
		c.b.put(id, second).expect(http.StatusConflict, "other content")
		c.b.put(id, first).expect(http.StatusCreated, "")
		// Without a quorum, the coordinator compares the upload with the saved file.
		c.waitForHolders(id, 3)
		c.b.stop()
		c.c.stop()
		c.a.put(id, second).expect(http.StatusConflict, "other content")
		c.a.put(id, first).expect(http.StatusCreated, "")
	})
}

func TestLosingCopyOfCollidingContentIsNotServed(t *testing.T) {
	forEachCollision(t, []int{smallSize, protocol.MaxInlineSize + 1}, func(c *testCluster, first, second []byte) {
		id := c.assign()
		c.c.plant(id, second)
		c.a.put(id, first).expect(http.StatusCreated, "")
		c.c.put(id, second).expect(http.StatusConflict, "other content")
		c.c.get(id).expectContent(first)
		c.waitForHolders(id, 3)
		c.a.stop()
		c.b.stop()
		c.c.get(id).expectContent(first)
	})
}

// A replica whose disk is slow or corrupt asks the others for the content with its digest.
func TestLosingCopyOfCollidingContentIsNotSentToAnotherReplica(t *testing.T) {
	forEachCollision(t, []int{smallSize}, func(c *testCluster, first, second []byte) {
		id, savedDigest := c.assign(), c.computeDigest(first)
		c.c.plant(id, second)
		c.c.stop()
		c.a.put(id, first).expect(http.StatusCreated, "")
		c.a.stop()
		c.b.stop()
		c.c.start()
		_, err := protocol.ReadCopy.Call(c.t.Context(), c.c.getClient(), &protocol.ReadCopyRequest{
			Volume: id.Volume, Key: id.Key(), Length: smallSize, Digest: savedDigest[:],
		})
		require.Error(c.t, err)
	})
}

// repairCollision returns a saved file, and the disk of c from before its colliding copy was replaced.
func (c *testCluster) repairCollision(saved, losing []byte) (id fileid.ID, earlierDisk *vfs.Memory) {
	id = c.assign()
	c.c.plant(id, losing)
	earlierDisk = c.c.copyDisk()
	c.a.put(id, saved).expect(http.StatusCreated, "")
	c.c.get(id).expectContent(saved)
	c.waitForHolders(id, 3)
	return id, earlierDisk
}

func TestLosingCopyOfCollidingContentIsNotServedAfterARestore(t *testing.T) {
	forEachCollision(t, []int{smallSize}, func(c *testCluster, first, second []byte) {
		id, earlierDisk := c.repairCollision(first, second)
		c.a.stop()
		c.b.stop()
		c.c.restartOn(earlierDisk)
		c.c.get(id).expect(http.StatusServiceUnavailable, "")
		savedDigest := c.computeDigest(first)
		for _, request := range []*protocol.ReadCopyRequest{{Digest: savedDigest[:]}, {Holders: []uint32{3}}} {
			request.Volume, request.Key, request.Length = id.Volume, id.Key(), smallSize
			_, err := protocol.ReadCopy.Call(c.t.Context(), c.c.getClient(), request)
			require.Error(c.t, err)
		}
		c.a.start()
		c.c.get(id).expectContent(first)
	})
}

func TestEachHolderOfCollidingContentServesItAloneAfterARestart(t *testing.T) {
	forEachCollision(t, []int{smallSize}, func(c *testCluster, first, second []byte) {
		id, _ := c.repairCollision(first, second)
		for _, server := range c.replicas {
			server.stop()
		}
		for _, server := range c.replicas {
			server.start()
			server.get(id).expectContent(first)
			server.stop()
		}
	})
}

// The request opens the losing copy, and repair replaces it while the request waits for the metadata.
func TestCollidingCopyThatRepairReplacesMeanwhileIsNotSent(t *testing.T) {
	first, second := makeCollision(t, smallSize)
	c := startClusterOfVersion(t, version.Cluster1)
	id := c.assign()
	c.c.plant(id, second)
	c.a.put(id, first).expect(http.StatusCreated, "")
	c.a.get(id).expectContent(first)
	_, err := c.c.manager.Get(testVolume).LoadStates(t.Context())
	require.NoError(t, err)

	release, callCount := c.metadata.delayCalls("LookupFiles"), c.metadata.getCallCount("LookupFiles")
	defer release()
	contents := make(chan []byte)
	go func() {
		request := &protocol.ReadCopyRequest{Volume: id.Volume, Key: id.Key(), Length: smallSize, Holders: []uint32{3}}
		response, _ := protocol.ReadCopy.Call(t.Context(), c.c.getClient(), request)
		contents <- response.GetContent()
	}()
	c.waitUntil("a lookup", func() bool { return c.metadata.getCallCount("LookupFiles") > callCount })
	c.metadata.update(func() { delete(c.metadata.gates, "LookupFiles") })
	require.NoError(t, c.c.newMaintainedReplica(c.c.manager.Get(testVolume)).Repair(t.Context(), []uint32{id.Key()}, nil))
	release()
	require.False(t, bytes.Equal(second, <-contents), "the losing content was sent")
}

// A file without a holder is one whose replicas were all restored, or that a recovery left undecided.
func TestCollidingCopiesDoNotAgree(t *testing.T) {
	forEachCollision(t, []int{protocol.MaxInlineSize + 1}, func(c *testCluster, first, second []byte) {
		agreed, disputed := c.assign(), c.assign()
		for index, server := range c.replicas {
			server.plant(agreed, first)
			server.plant(disputed, [][]byte{second, first, first}[index])
		}
		c.metadata.update(func() { c.metadata.committed[agreed.Key()], c.metadata.committed[disputed.Key()] = true, true })
		digests := map[string]bool{}
		for index, server := range c.replicas {
			server.get(agreed).expectContent(first)
			server.get(disputed).expect(http.StatusServiceUnavailable, "")
			response, err := protocol.ListStoredDigests.Call(c.t.Context(), server.getClient(), &protocol.ListStoredDigestsRequest{
				Disk: server.getStore().Disk().ID(), Volume: testVolume, Replica: uint32(index + 1), Keys: []uint32{disputed.Key()},
				Format: uint32(c.metadata.format), Secret: testSecret,
			})
			require.NoError(c.t, err)
			digests[string(response.Digests[0])] = true
		}
		require.Len(c.t, digests, 2, "a recovery must tell the contents apart")
	})
}

func TestCopyThatArrivesDuringItsRepairIsNotDisplaced(t *testing.T) {
	forEachCollision(t, []int{smallSize}, func(c *testCluster, saved, colliding []byte) {
		local := c.c.manager.Get(testVolume)
		_, err := local.LoadStates(c.t.Context())
		require.NoError(c.t, err)
		defer c.metadata.delayCalls("GetFileStates")() // Maintenance must not fetch the files first.
		for expectedCount, arriving := range [][]byte{saved, colliding} {
			id, hasArrived := c.assign(), false
			c.a.plant(id, saved)
			c.b.plant(id, saved)
			c.metadata.update(func() { c.metadata.committed[id.Key()] = true })
			// The throttle is first called between the fetch and its write.
			require.NoError(c.t, c.c.repairs.NewRepairer(local).Repair(c.t.Context(), []uint32{id.Key()}, func(context.Context, int) error {
				if !hasArrived {
					hasArrived = true
					c.c.plant(id, arriving)
				}
				return nil
			}))
			require.True(c.t, hasArrived)
			require.True(c.t, c.c.hasCopy(id, saved))
			names, err := c.c.disk.ReadDir(c.c.getStore().Disk().Directory())
			require.NoError(c.t, err)
			require.Len(c.t, slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "displaced-") }), expectedCount)
		}
	})
}
