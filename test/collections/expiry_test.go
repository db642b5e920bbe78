package collections

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	testTTL         = 3 * time.Second
	expiryTolerance = 10 * time.Second
)

// requireExpiry reads a file that was assigned between startTime and endTime until it is gone.
func (s *site) requireExpiry(id string, startTime, endTime time.Time) {
	cluster.WaitUntil(s.t, time.Minute, "file "+id+" has expired", func() bool {
		requestTime := time.Now()
		status := s.sendRequest("GET", s.gateway.URL("/"+id), "").status
		require.False(s.t, status == http.StatusOK && requestTime.After(endTime.Add(testTTL+expiryTolerance)), "file %s is served after its time", id)
		require.False(s.t, status == http.StatusNotFound && time.Since(startTime) < testTTL, "file %s is gone before its time", id)
		return status == http.StatusNotFound
	})
	require.Equal(s.t, http.StatusNotFound, s.sendRequest("GET", s.gateway.URL("/dir/lookup?fileId="+id), "").status)
}

func TestExpiry(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runCollectionCommand("create", "stories", "--ttl", testTTL.String())
	startTime := time.Now()
	unused := s.getField(s.sendRequest("GET", s.gateway.URL("/dir/assign?collection=stories"), ""), "fid")
	info, err := s.store.WithTTL(testTTL).Upload(t.Context(), strings.NewReader("a"), client.Attributes{})
	require.NoError(t, err)
	ids := []string{
		info.ID, s.uploadFile(s.metadata, "collection=stories", "b"), s.uploadFile(s.gateway, "ttl=3s", "c"),
		s.getField(s.sendRequest("POST", s.VolumeServers[0].URL("/submit?ttl=3s"), "d"), "fid"),
		strings.TrimSpace(string(s.RunCommand("put", "expiry_test.go", "--ttl", "3s"))),
	}
	endTime, lasting := time.Now(), s.uploadFile(s.metadata, "ttl=3m", "e")
	for _, id := range ids {
		s.requireExpiry(id, startTime, endTime)
	}
	cluster.WaitUntil(t, time.Minute, "the unused id has expired", func() bool {
		return strings.Contains(s.sendRequest("GET", s.gateway.URL("/"+unused), "").body, "deleted")
	})
	require.Equal(t, http.StatusGone, s.sendRequest("PUT", s.gateway.URL("/"+unused), "late").status)
	require.Equal(t, http.StatusOK, s.sendRequest("GET", s.gateway.URL("/"+lasting), "").status)
	require.Zero(t, s.listCollections()["stories"].FileCount)
}

func TestCollectionsSurviveRebuild(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runCollectionCommand("create", "unused", "--quota", "5GB", "--ttl", "1h")
	s.runCollectionCommand("set", "default", "--cache-max-age", "1h")
	s.runCollectionCommand("create", "albums", "--private")
	id := s.uploadFile(s.metadata, "collection=albums", secretText+secretText+secretText)
	object, err := s.store.WithCollection(protocol.ObjectCollection).Upload(t.Context(), strings.NewReader(secretText), client.Attributes{})
	require.NoError(t, err)
	revokedKey, key := s.runCollectionCommand("key", "albums"), s.runCollectionCommand("key", "albums", "--replace")
	startTime := time.Now()
	expiring := s.uploadFile(s.metadata, "ttl=3s", "a")
	// The first grant of a volume reaches the catalogs with its creation. These assigns use it up.
	s.uploadFile(s.metadata, "ttl=1m", "b")
	for range 20 {
		s.getField(s.sendRequest("GET", s.metadata.URL("/dir/assign?ttl=1m&count=255"), ""), "fid")
	}
	lasting := s.uploadFile(s.metadata, "ttl=1m", "b")
	endTime := time.Now()
	cluster.Kill(slices.Concat(s.VolumeServers, s.MetadataNodes)...)
	for _, node := range s.MetadataNodes {
		node.WipeDisk()
	}
	time.Sleep(testTTL + expiryTolerance/5) // A ttl that restarts at the rebuild then ends later than any grant before it.
	cluster.Launch(s.MetadataNodes...)
	cluster.Launch(s.VolumeServers...)
	cluster.WaitUntil(t, time.Minute, "the rebuild succeeds", func() bool {
		return s.NewCommand("admin", "recover", "--yes", "--inventory", s.WriteInventory()).Run() == nil
	})
	cluster.WaitUntilReady(s.Nodes()...)

	cluster.WaitUntil(t, time.Minute, "the files are readable", func() bool {
		_, err := s.readFile(s.store.WithReadToken(s.signToken(key, id, time.Hour)), id)
		return err == nil && s.sendRequest("GET", s.gateway.URL("/"+lasting), "").status == http.StatusOK &&
			s.sendRequest("GET", s.metadata.URL("/"+object.ID), "").status == http.StatusForbidden
	})
	s.requireOnAllPaths(id, "", "", http.StatusUnauthorized)
	s.requireOnAllPaths(id, s.signToken(revokedKey, id, time.Hour), "", http.StatusUnauthorized)
	require.Equal(t, listedCollection{Name: "unused", QuotaBytes: 5e9, TTLSeconds: 3600}, s.listCollections()["unused"])
	s.requireOnAllPaths(s.uploadFile(s.gateway, "collection=albums", secretText), "", "", http.StatusUnauthorized)
	s.requireExpiry(expiring, startTime, endTime)
	// A file whose expiry the rebuild lacked would get a new ttl, or no cache lifetime until then.
	readTime := time.Now()
	maxAge, err := strconv.Atoi(regexp.MustCompile(`[0-9]+`).FindString(s.sendRequest("GET", s.gateway.URL("/"+lasting), "").header.Get("Cache-Control")))
	require.NoError(t, err)
	require.LessOrEqual(t, readTime.Unix()+int64(maxAge), collection.Class{TTLSeconds: 60}.ComputeGrantExpiry(endTime))
	require.Greater(t, time.Duration(maxAge+1)*time.Second, time.Until(startTime.Add(time.Minute)))
}
