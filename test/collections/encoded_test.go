package collections

import (
	"flag"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

var runsEncoded = flag.Bool("encoded", false, "also test collections in encoded volumes, on 8 volume servers")

func TestEncodedFilesStayPrivateAndExpire(t *testing.T) {
	if !*runsEncoded {
		t.Skip("run with: make test-collections-encoded")
	}
	const ttl = 90 * time.Second
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 8, ExtraArguments: []string{"--gateways=1", "--encode-after=0s"}})
	s := newSite(t, c, c.Gateways[0])
	s.runCollectionCommand("create", "albums", "--private")
	key, startTime := s.runCollectionCommand("key", "albums"), time.Now()
	expiring := s.uploadFile(s.gateway, "collection=albums&ttl=90s", secretText)
	contentsByID := map[string]string{}
	for _, content := range contents {
		contentsByID[s.uploadFile(s.gateway, "collection=albums", content)] = content
	}
	s.encodeVolume(expiring)
	for id := range contentsByID {
		s.encodeVolume(id)
	}
	requirePrivacy := func() {
		for id, content := range contentsByID {
			s.requireOnAllPaths(id, s.signToken(key, id, time.Hour), content, http.StatusOK)
			s.requireOnAllPaths(id, "", content, http.StatusUnauthorized)
			s.requireOnAllPaths(id, s.signToken(key, id, -time.Second), content, http.StatusUnauthorized)
			s.requireOnAllPaths(id, s.signToken(key, expiring, time.Hour), content, http.StatusForbidden)
		}
	}
	requirePrivacy()

	cluster.Kill(s.MetadataNodes...)
	for _, node := range s.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(s.MetadataNodes...)
	s.rebuildMetadata()
	cluster.WaitUntilReady(s.Nodes()...)
	readExpiring := func() int {
		return s.sendRequest("GET", s.gateway.URL("/"+expiring+"?jwt="+s.signToken(key, expiring, time.Hour)), "").status
	}
	cluster.WaitUntil(t, time.Minute, "the expiring file is served", func() bool { return readExpiring() == http.StatusOK })
	requirePrivacy()
	require.Equal(t, 1+len(contents), s.listCollections()["albums"].FileCount)
	cluster.WaitUntil(t, 2*ttl, "the file has expired", func() bool { return readExpiring() == http.StatusNotFound })
	require.WithinRange(t, time.Now(), startTime.Add(ttl), startTime.Add(ttl+12*time.Second))
}

// encodeVolume returns once the volume of id has only index replicas.
func (s *site) encodeVolume(id string) {
	volume, _, _ := strings.Cut(id, ",")
	s.RunCommand("admin", "seal", volume, "--immediate")
	cluster.WaitUntil(s.t, time.Minute, "volume "+volume+" is encoded", func() bool {
		return strings.Count(string(s.RunCommand("admin", "volumes", volume)), "(index)") == 3
	})
}
