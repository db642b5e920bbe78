package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func TestVacuumedDeleteOfOneOfTwoReplicasIsRefusedInEachOrder(t *testing.T) {
	for firstIndex := range 2 {
		v := createVolume(t, 1, func(_ int, replica *oldvolume.Volume) {
			putFile(replica, 1, "deleted")
			putFile(replica, 2, "kept")
		})
		v.replicas[0].Delete(1)
		v.replicas[0].Vacuum()
		for range 2 {
			v.runPass(firstIndex)
			result := v.runPass(1 - firstIndex)
			require.Equal(t, []int{1, 1}, []int{result.RefusedCount, result.FinalCopyCount}, "first replica %d", firstIndex)
		}
		v.replicas[1].Vacuum()
		v.runPass(1)
		require.Equal(t, 1, v.runPass(0).RefusedCount, "a vacuum of the replica that has the file proves nothing")
		v.listLiveKeys(2)
		require.Equal(t, 2, v.runPass(0).FinalCopyCount)
		require.Len(t, v.describeFiles(), 1)
	}
}

func TestDeleteOfADamagedIDKeepsTheIntactFile(t *testing.T) {
	v := createVolume(t, 2, func(index int, replica *oldvolume.Volume) {
		if putFile(replica, 2, "other"); index > 0 {
			putFile(replica, 1, "content")
			return
		}
		replica.Put(oldvolume.File{Key: 1, Cookie: 0xbad, Content: []byte("content"), Name: "a"})
		replica.Delete(1)
	})
	for firstIndex := range v.replicas {
		v.clearMap()
		require.Len(t, v.runUntilComplete(firstIndex), 2, "first replica %d", firstIndex)
	}
}

func TestTombstoneWithADamagedCookieDeletesItsFile(t *testing.T) {
	v := createVolume(t, 0, putOneFile)
	v.runPass(0)
	status, err := os.Stat(v.replicas[0].BasePath + ".dat")
	require.NoError(t, err)
	v.replicas[0].Delete(1)
	v.replicas[0].FlipBits(".dat", status.Size(), 1)
	require.Equal(t, 1, v.runPass(0).DeletedCount)
}

type switchedSession struct{ session }

func (switchedSession) IsSwitched() bool { return true }

func TestClusterWithOtherKeysIsRefusedAfterAVacuumOfEither(t *testing.T) {
	for vacuumedIndex := range 2 {
		v := createVolume(t, 0, func(index int, replica *oldvolume.Volume) {
			if putFile(replica, uint64(3-index), fmt.Sprint(index)); index == vacuumedIndex {
				replica.Vacuum()
			}
		})
		v.session = switchedSession{v.session}
		v.runPass(0)
		expected := v.describeFiles()
		require.Equal(t, StateRefused, v.runPass(1).State, "vacuumed cluster %d", vacuumedIndex)
		for _, extension := range []string{".dat", ".idx"} {
			require.NoError(t, os.Rename(v.replicas[1].BasePath+extension, v.replicas[0].BasePath+extension))
		}
		require.Equal(t, StateRefused, v.runPass(0).State, "vacuumed cluster %d, at the same path", vacuumedIndex)
		require.Equal(t, expected, v.describeFiles())
	}
}

func TestKeyStaysDisputedWhileAnOldServerIsStopped(t *testing.T) {
	master := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(w, `{"volumeOrFileId": "1", "locations": [{"url": "a:8080"}]}`)
	}))
	defer master.Close()
	v := createVolume(t, 1, putOneFile)
	v.settings.OldMasters = []string{master.URL}
	v.runPass(0)
	v.session.SetProgress([]byte(`{"servers": ["http://a:8080", "http://b:8080"], "votes": {"1": {"b": {"cookie": 1}}}}`))
	v.runPass(0)
	decoded, err := decodeHistory(v.session.Progress(), "")
	require.NoError(t, err)
	require.Contains(t, decoded.Votes, uint64(1))
	require.NotContains(t, decoded.Votes[1], "b")
}
