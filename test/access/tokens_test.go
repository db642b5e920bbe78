package access

import (
	"encoding/json"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/index/indexrpc"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestNamedTokens(t *testing.T) {
	t.Parallel()
	s := startSite(t)
	limited := s.createToken("albums-app", "--collection", "albums, albums")
	checkLimitsInHTTP(s, limited)
	checkLimitsInFrames(s, limited)
	checkLimitedGateway(s, limited)
	checkLimitsOnImportedIDs(s, limited)
	checkInvalidCommands(s)
	checkRevocationAndRebuild(s, limited)
}

func checkLimitsInHTTP(s *site, token string) {
	own, others := s.uploadFile("albums"), []string{s.uploadFile("stories"), s.uploadFile("default")}
	s.RunCommand("admin", "collection", "create", "secrets", "--private")
	secret := s.uploadFile("secrets")
	for _, node := range []*cluster.Node{s.MetadataNodes[0], s.gateway} {
		s.requireStatus(http.StatusOK, token, "GET", node.URL("/dir/assign?collection=albums"))
		s.requireStatus(http.StatusForbidden, token, "GET", node.URL("/dir/assign"))
		require.Contains(s.t, s.requireStatus(http.StatusForbidden, token, "GET", node.URL("/dir/assign?collection=stories"))["error"], "token:albums-app is limited")
		readToken := s.requireStatus(http.StatusOK, token, "GET", node.URL("/dir/lookup?read=yes&fileId="+own))["auth"].(string)
		s.requireStatus(http.StatusOK, readToken, "GET", node.URL("/"+own))
		s.requireStatus(http.StatusForbidden, token, "GET", node.URL("/dir/lookup?read=yes&fileId="+secret))
		s.requireStatus(http.StatusOK, token, "GET", node.URL("/metrics"))
		s.requireStatus(http.StatusForbidden, token, "GET", node.URL("/debug/pprof/"))
	}
	for _, node := range s.listEntryNodes() {
		s.requireStatus(http.StatusForbidden, token, "POST", node.URL("/submit?collection=stories"))
		id := s.requireStatus(http.StatusCreated, token, "POST", node.URL("/submit?collection=albums"))["fid"].(string)
		s.requireStatus(http.StatusAccepted, token, "DELETE", node.URL("/"+id))
		for _, other := range others {
			s.requireStatus(http.StatusForbidden, token, "DELETE", node.URL("/"+other))
			s.requireStatus(http.StatusOK, token, "GET", node.URL("/"+other))
		}
	}
	tusHeader := []string{"Tus-Resumable", "1.0.0", "Upload-Length", "100"}
	s.requireStatus(http.StatusForbidden, token, "POST", s.gateway.URL("/files/?collection=stories"), tusHeader...)
	s.requireStatus(http.StatusCreated, token, "POST", s.gateway.URL("/files/?collection=albums"), tusHeader...)

	assigner := s.createToken("uploader", "--scope", "assign", "--collection", "default")
	s.requireStatus(http.StatusOK, assigner, "GET", s.gateway.URL("/dir/assign"))
	s.requireStatus(http.StatusForbidden, assigner, "GET", s.gateway.URL("/dir/assign?collection=albums"))
	for _, node := range s.listEntryNodes() {
		s.requireStatus(http.StatusForbidden, assigner, "DELETE", node.URL("/"+others[1]))
	}
}

func checkLimitsInFrames(s *site, token string) {
	t, ctx, store := s.t, s.t.Context(), s.newClient(token)
	own, err := store.WithCollection("albums").Upload(ctx, strings.NewReader("a"), client.Attributes{})
	require.NoError(t, err)
	_, err = store.IssueReadToken(ctx, own.ID, time.Minute)
	require.NoError(t, err)
	require.NoError(t, store.Delete(ctx, own.ID))
	for _, name := range []string{"default", "stories", protocol.ObjectCollection} {
		_, err = store.WithCollection(name).Assign(ctx)
		require.ErrorIs(t, err, client.ErrUnauthorized)
		other, err := s.newClient(s.Token).WithCollection(name).Upload(ctx, strings.NewReader("b"), client.Attributes{})
		require.NoError(t, err)
		require.ErrorIs(t, store.WithCollection(name).Delete(ctx, other.ID), client.ErrUnauthorized)
		if _, err = store.WithCollection(name).Stat(ctx, other.ID); name == protocol.ObjectCollection {
			require.ErrorIs(t, err, client.ErrUnauthorized)
			for _, node := range s.VolumeServers {
				s.requireStatus(http.StatusForbidden, token, "GET", node.URL("/"+other.ID), protocol.ReservedCollectionHeader, name)
			}
		}
	}

	pool := rpc.NewPool(rpc.Dialer{TLS: s.TLS, Token: token})
	defer pool.Close()
	_, err = indexrpc.Query.Call(ctx, pool.Client(s.IndexNodes[0].Address), &schema.Query{Kind: &schema.Query_GetState{GetState: &schema.GetState{}}})
	require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(err), "%v", err)
	// A gateway of release 0.3.0 would ignore the limits.
	_, err = protocol.VerifyToken.Call(ctx, pool.Client(s.MetadataNodes[0].Address), &protocol.VerifyTokenRequest{Token: token, Scope: uint32(auth.ScopeAPI)})
	require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(err), "%v", err)
	output, err := s.runAs(token, "admin", "token", "create", "wider")
	require.Error(t, err)
	require.Contains(t, output, "needs a credential with the role admin")
}

// checkLimitedGateway shows that a gateway lends no more than its own token permits.
func checkLimitedGateway(s *site, token string) {
	gateway, other := s.startGateway(1, token, false), s.uploadFile("stories")
	id := s.requireStatus(http.StatusOK, "", "GET", gateway.URL("/dir/assign?collection=albums"))["fid"].(string)
	s.requireStatus(http.StatusCreated, "", "PUT", gateway.URL("/"+id))
	s.requireStatus(http.StatusAccepted, "", "DELETE", gateway.URL("/"+id))
	assigned := s.requireStatus(http.StatusOK, s.Token, "GET", s.gateway.URL("/dir/assign"))["fid"].(string)
	s.requireStatus(http.StatusForbidden, "", "PUT", gateway.URL("/"+assigned))
	s.requireStatus(http.StatusForbidden, "", "DELETE", gateway.URL("/"+other))
	s.requireStatus(http.StatusForbidden, s.Token, "DELETE", gateway.URL("/"+other))
}

func checkInvalidCommands(s *site) {
	for expected, arguments := range map[string][]string{
		"already exists":      {"albums-app"},
		"is invalid":          {"a\nb"},
		"does not exist":      {"a", "--collection", "absent"},
		"has an empty name":   {"a", "--collection", ""},
		"cannot be limited":   {"a", "--scope", "admin", "--collection", "albums"},
		"a positive duration": {"a", "--valid-for", "0"},
	} {
		output, err := s.runAs(s.Token, append([]string{"admin", "token", "create"}, arguments...)...)
		require.Error(s.t, err)
		require.Contains(s.t, output, expected)
	}
}

func checkRevocationAndRebuild(s *site, kept string) {
	t, ctx := s.t, s.t.Context()
	revoked, expired, id := s.createToken("leaked"), s.createToken("short", "--valid-for", "1s"), s.uploadFile("stories")
	connected := s.newClient(revoked)
	require.NoError(t, connected.Delete(ctx, s.uploadFile("stories")))
	for _, node := range s.listEntryNodes() {
		s.requireStatus(http.StatusCreated, revoked, "POST", node.URL("/submit"))
	}
	requireRefusals := func() {
		for _, node := range s.listEntryNodes() {
			for _, token := range []string{revoked, expired} {
				s.requireStatus(http.StatusUnauthorized, token, "POST", node.URL("/submit"))
				s.requireStatus(http.StatusUnauthorized, token, "DELETE", node.URL("/"+id))
			}
			s.requireStatus(http.StatusCreated, kept, "POST", node.URL("/submit?collection=albums"))
			s.requireStatus(http.StatusForbidden, kept, "DELETE", node.URL("/"+id))
		}
		require.ErrorIs(t, connected.Delete(ctx, id), client.ErrUnauthorized)
		_, err := connected.Assign(ctx)
		require.ErrorIs(t, err, client.ErrUnauthorized)
		_, err = connected.Stat(ctx, id)
		require.NoError(t, err, "a read needs no token")
	}
	s.RunCommand("admin", "token", "revoke", "leaked")
	requireRefusals()

	cluster.Kill(slices.Concat(s.MetadataNodes, s.VolumeServers)...)
	require.NoError(t, filepath.WalkDir(s.Directory, func(path string, entry fs.DirEntry, err error) error {
		if content, _ := os.ReadFile(path); strings.Contains(string(content), kept) { // Directories have no content.
			t.Errorf("%s has a token in plaintext", path)
		}
		return nil
	}))
	for _, node := range s.MetadataNodes {
		node.WipeDisk()
	}
	cluster.Launch(slices.Concat(s.MetadataNodes, s.VolumeServers)...)
	cluster.WaitUntil(t, time.Minute, "the rebuild succeeds", func() bool {
		return s.NewCommand("admin", "recover", "--yes", "--inventory", s.WriteInventory()).Run() == nil
	})
	cluster.WaitUntilReady(s.Nodes()...)
	s.RunCommand("put", "tokens_test.go", "--collection", "albums")
	requireRefusals()
	var listed []struct{ Name string }
	require.NoError(t, json.Unmarshal(s.RunCommand("admin", "token", "list", "--json"), &listed))
	require.Equal(t, []struct{ Name string }{{"albums-app"}, {"gateway"}, {"short"}, {"uploader"}}, listed)
}
