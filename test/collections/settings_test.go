package collections

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestSettingsApplyWhenTheCommandReturns(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runCollectionCommand("create", "stories", "--ttl", "1h", "--cache-max-age", "77s")
	require.Contains(t, s.runCollectionCommand("set", "stories", "--quota", "0", "--json"), `"cacheMaxAgeSeconds":77`)
	require.Contains(t, s.runCollectionCommand("set", "stories", "--cache-max-age", "default", "--json"), `"cacheMaxAgeSeconds":null`)

	// The load makes the client prefetch ids.
	var load sync.WaitGroup
	defer load.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	stories, options := s.store.WithCollection("stories"), client.AssignOptions{AllowPrefetched: true}
	load.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			_, _ = stories.AssignWithOptions(ctx, options)
		}
	})
	for _, hourCount := range []int{2, 3} {
		ttl := strconv.Itoa(hourCount) + "h"
		s.runCollectionCommand("set", "stories", "--ttl", ttl)
		assigned, err := stories.AssignWithOptions(ctx, options)
		require.NoError(t, err)
		saved := s.sendRequest("PUT", s.gateway.URL("/"+assigned.ID+"?ttl="+ttl), "a")
		require.Equal(t, http.StatusCreated, saved.status, saved.body)
	}
}

func TestRebuildWithoutTheServersThatHaveARevocation(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	s.runCollectionCommand("create", "albums", "--private")
	revokedKey, outdated, current := s.runCollectionCommand("key", "albums"), s.VolumeServers[:2], s.VolumeServers[2:]
	cluster.WaitUntil(t, time.Minute, "every server has the key", func() bool { return s.hasStoredText(outdated, revokedKey) })
	cluster.Kill(outdated...)
	s.runCollectionCommand("key", "albums", "--replace")
	cluster.Kill(current[0])
	output, err := s.NewCommand("admin", "collection", "key", "albums", "--replace").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "a rebuild may undo it")

	cluster.Kill(slices.Concat(current[1:], s.MetadataNodes)...)
	for _, node := range s.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(slices.Concat(s.MetadataNodes, outdated)...)
	s.rebuildMetadata(current...)
	require.NotEqual(t, revokedKey, s.runCollectionCommand("key", "albums"))
}
