package importer

import (
	"hash/crc32"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func TestRequestThatOneReplicaHasLostIsKept(t *testing.T) {
	v := createVolume(t, 1, func(index int, replica *oldvolume.Volume) {
		putFile(replica, 1, "deleted")
		if putAt(replica, "first", time.Now().Add(time.Duration(index)*time.Hour)); index == 0 {
			replica.Delete(1)
			putAt(replica, "last", time.Now())
		}
		replica.Vacuum()
	})
	v.runPass(0)
	require.Equal(t, 2, v.runPass(1).FinalCopyCount)
	knownbug.ExpectFailure(t, "An import can undo a request that one old replica has lost", func(t require.TestingT) {
		require.NotContains(t, v.describeFiles(), uint64(1))
	})
	knownbug.ExpectFailure(t, "An import can undo a request that one old replica has lost", func(t require.TestingT) {
		held, _ := v.session.Find(2)
		require.Equal(t, crc32.Checksum([]byte("last"), castagnoli), decodeStamp(held.Stamp).Checksum)
	})
}
