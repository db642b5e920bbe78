package volumeserver

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/digest"
	"github.com/mosaic-lens/smalti/internal/protocol"
	"github.com/mosaic-lens/smalti/internal/version"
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
