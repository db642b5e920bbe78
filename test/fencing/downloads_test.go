package fencing

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestDownloadOutlastsTheDeleteOfItsFile(t *testing.T) {
	for _, test := range []struct{ isRelayed, isVolumeDropped bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
				id, content := c.assign(), strings.Repeat("content ", 1<<18)
				parsed, err := fileid.Parse(id)
				require.NoError(c.t, err)
				if test.isRelayed {
					time.Sleep(time.Second) // The replica is created first.
					servers[0].mounts[0].Load().SetCapacity(1)
				}
				c.expect(http.StatusCreated, http.MethodPut, servers[1], id, content)
				time.Sleep(time.Second)
				file, err := servers[0].service.(blobapi.Backend).OpenFile(httptest.NewRequestWithContext(c.t.Context(), "GET", "/", nil), parsed, blobapi.Range{})
				require.NoError(c.t, err)

				c.expect(http.StatusAccepted, http.MethodDelete, servers[1], id, "")
				if test.isVolumeDropped {
					_, err = protocol.SealVolume.Call(c.t.Context(), c.admin, &protocol.SealVolumeRequest{Volume: parsed.Volume, Immediate: true})
					require.NoError(c.t, err)
				}
				time.Sleep(repairTime)
				c.expectEverywhere(http.StatusNotFound, id, map[bool]string{false: "deleted", true: "dropped"}[test.isVolumeDropped])
				var received strings.Builder
				err = file.WriteRange(c.t.Context(), &received, 0, int64(len(content)))
				file.Close()
				require.NoError(c.t, err)
				require.Zero(c.t, strings.Compare(content, received.String()))

				time.Sleep(repairTime)
				require.Zero(c.t, c.countCopies("content content "))
			})
		})
	}
}

func TestDownloadOutlastsADeleteOnAFullDisk(t *testing.T) {
	simulate(t, 1, threeServers, func(c *cluster, servers []*server) {
		ids := c.saveFiles(2500)
		id, content := c.assign(), strings.Repeat("content ", 1<<18)
		parsed, err := fileid.Parse(id)
		require.NoError(c.t, err)
		c.expect(http.StatusCreated, http.MethodPut, servers[0], id, content)
		time.Sleep(repairTime)
		for _, s := range servers {
			s.mounts[0].Load().SetCapacity(1)
		}
		file, err := servers[0].service.(blobapi.Backend).OpenFile(httptest.NewRequestWithContext(c.t.Context(), "GET", "/", nil), parsed, blobapi.Range{})
		require.NoError(c.t, err)
		defer file.Close()
		for _, deleted := range append(ids, id) { // The first ones use up the reserve of the catalogs.
			c.expect(http.StatusAccepted, http.MethodDelete, servers[0], deleted, "")
		}
		servers[0].mounts[0].Load().SetCapacity(1 << 40) // A compaction can then finish.
		time.Sleep(repairTime)
		var received strings.Builder
		err = file.WriteRange(c.t.Context(), &received, 0, int64(len(content)))
		require.True(c.t, strings.HasPrefix(content, received.String()))
		require.NoError(c.t, err)
	})
}
