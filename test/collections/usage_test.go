package collections

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestSettingsAndUsage(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	checkInvalidInput(s)
	checkQuota(s)
	checkCacheSettings(s)
	checkIdleCollections(s)
}

func checkInvalidInput(s *site) {
	s.runCollectionCommand("create", "stories", "--ttl", "1d")
	s.runCollectionCommand("create", "stories", "--ttl", "24h")
	for arguments, expected := range map[string]string{
		"create stories --private": "already exists", "create .objects": "is invalid", "create a/b": "is invalid", "set missing --quota 1GiB": "does not exist",
		"set default --ttl 1h": "cannot have a ttl", "create a --ttl 5": "has no unit", "key stories": "is not private", "set stories": "expected --ttl",
	} {
		output, err := s.NewCommand(append([]string{"admin", "collection"}, strings.Fields(arguments)...)...).CombinedOutput()
		require.Error(s.t, err, arguments)
		require.Contains(s.t, string(output), expected)
	}
	for _, node := range []*cluster.Node{s.metadata, s.gateway} {
		for _, parameters := range []string{"collection=missing", "collection=stories&ttl=2d", "ttl=3x", "ttl=-1m", "ttl=999y", "ttl=1m&ttl=2m"} {
			require.Equal(s.t, http.StatusBadRequest, s.sendRequest("GET", node.URL("/dir/assign?"+parameters), "").status, parameters)
			require.Equal(s.t, http.StatusBadRequest, s.sendRequest("POST", node.URL("/submit?"+parameters), "x").status, parameters)
		}
		id := s.getField(s.sendRequest("GET", node.URL("/dir/assign?collection=stories&ttl=3m"), ""), "fid")
		require.Equal(s.t, http.StatusBadRequest, s.sendRequest("PUT", node.URL("/"+id+"?ttl=4m"), "x").status)
		require.Equal(s.t, http.StatusCreated, s.sendRequest("PUT", node.URL("/"+id+"?ttl=3m&collection=stories"), "x").status)
	}
}

func checkQuota(s *site) {
	const fileSize = 600_000
	t, content := s.t, strings.Repeat("q", fileSize)
	s.runCollectionCommand("create", "limited", "--quota", "1MB")
	waitForAssignStatus := func(expected int) {
		for _, node := range append([]*cluster.Node{s.gateway}, s.MetadataNodes...) {
			cluster.WaitUntil(t, time.Minute, fmt.Sprint("assigns get ", expected), func() bool {
				return s.sendRequest("GET", node.URL("/dir/assign?collection=limited"), "").status == expected
			})
		}
	}
	first := s.uploadFile(s.metadata, "collection=limited", content)
	cluster.WaitUntil(t, time.Minute, "the usage has the file", func() bool { return s.listCollections()["limited"].ByteCount >= fileSize })
	require.Equal(t, 1, s.listCollections()["limited"].FileCount)
	require.InEpsilon(t, fileSize, s.listCollections()["limited"].ByteCount, 0.02)
	require.Contains(t, s.sendRequest("GET", s.metadata.URL("/metrics"), "").body, `smalti_collection_files{collection="limited"} 1`)

	s.uploadFile(s.gateway, "collection=limited", content)
	waitForAssignStatus(http.StatusInsufficientStorage)
	_, err := s.store.WithCollection("limited").Upload(t.Context(), strings.NewReader("x"), client.Attributes{})
	require.ErrorIs(t, err, client.ErrNoSpace)
	s.uploadFile(s.metadata, "", content)
	require.NoError(t, s.store.Delete(t.Context(), first))
	waitForAssignStatus(http.StatusOK)
}

func checkCacheSettings(s *site) {
	s.runCollectionCommand("create", "inherited")
	s.runCollectionCommand("create", "logos", "--cache-max-age", "7d")
	s.runCollectionCommand("set", "default", "--cache-max-age", "10m")
	for parameters, expected := range map[string]string{
		"": "^max-age=600$", "collection=inherited": "^no-cache$", "collection=logos": "^max-age=604800$", "collection=logos&ttl=1m": "^max-age=[1-6]?[0-9]$",
	} {
		for _, content := range contents {
			id := s.uploadFile(s.metadata, parameters, content)
			for _, node := range []*cluster.Node{s.metadata, s.gateway} {
				require.Regexp(s.t, expected, s.sendRequest("GET", node.URL("/"+id), "").header.Get("Cache-Control"))
			}
		}
	}
}

func checkIdleCollections(s *site) {
	const collectionCount = 1000
	t := s.t
	var group errgroup.Group
	group.SetLimit(100)
	for index := range collectionCount {
		group.Go(func() error {
			return s.store.RetryCall(t.Context(), func() error {
				_, err := protocol.ConfigureCollection.CallAny(t.Context(), s.store.MetadataNodes(), &protocol.ConfigureCollectionRequest{Name: fmt.Sprint("idle", index), Creates: true})
				return err
			})
		})
	}
	require.NoError(t, group.Wait())
	listed := s.listCollections()
	for index := range collectionCount {
		name := fmt.Sprint("idle", index)
		require.Equal(t, listedCollection{Name: name}, listed[name])
	}
	uploadFirstFile := func(name string) {
		startTime := time.Now()
		_, err := s.store.WithCollection(name).Upload(t.Context(), strings.NewReader("first"), client.Attributes{})
		require.NoError(t, err)
		t.Logf("the first upload to %s took %v", name, time.Since(startTime))
	}
	uploadFirstFile("idle0")
	cluster.Pause(s.MetadataNodes[4])
	defer cluster.Resume(s.MetadataNodes[4])
	uploadFirstFile("idle1")
	uploadFirstFile("idle2")
}
