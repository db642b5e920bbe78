package importer

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func TestDeleteIsFoundAfterAVacuumOfEveryReplica(t *testing.T) {
	for _, cause := range []string{"clock", "unequal revisions"} {
		t.Run(cause, func(t *testing.T) {
			v := createVolume(t, 2, func(index int, replica *oldvolume.Volume) {
				putFile(replica, 1, "kept")
				if putFile(replica, 2, "deleted"); index == 0 && cause != "clock" {
					replica.Vacuum()
				}
			})
			require.Len(t, v.runUntilComplete(0), 2)
			for _, replica := range v.replicas {
				replica.Delete(2)
				if replica.Vacuum(); cause == "clock" {
					require.NoError(t, os.Chtimes(replica.BasePath+".dat", time.Time{}, time.Unix(1, 0)))
				}
			}
			v.runPass(0)
			require.Len(t, v.describeFiles(), 2, "one replica proves nothing")
			v.runPass(1)
			v.runPass(2)
			require.Len(t, v.describeFiles(), 1)
			require.Contains(t, v.describeFiles(), uint64(1))
		})
	}
}
