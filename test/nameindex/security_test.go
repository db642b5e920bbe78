package nameindex

import (
	"bytes"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/index/indexclient"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func newAccessKeyQuery(id string) *schema.Query {
	return &schema.Query{Kind: &schema.Query_GetAccessKey{GetAccessKey: &schema.GetAccessKey{Id: id}}}
}

func containsText(t *testing.T, directory, text string) (isFound bool) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		isFound = isFound || bytes.Contains(content, []byte(text))
		return err
	}))
	return isFound
}

func TestAccessKeysInAClusterWithCredentials(t *testing.T) {
	t.Parallel()
	c := cluster.DeployWithIndex(t, []string{"a", "b", "c"})
	cluster.Restart(c.Nodes()...)
	connectWithScope := func(scope string) *application {
		return newApplication(t, c, string(c.RunCommand("token", scope, "--setup-dir", filepath.Join(c.Directory, "setup"))))
	}
	var key struct{ AccessKey, SecretKey string }
	require.NoError(t, json.Unmarshal(c.RunCommand("admin", "access-key", "create", "--json", "--read-only", "--bucket", "photos, videos"), &key))
	require.NotContains(t, string(c.RunCommand("admin", "access-key", "list", "--json")), "secret")
	requireFailure(t, c, "already exists", "admin", "access-key", "create", "--id", key.AccessKey)
	requireFailure(t, c, "--bucket is empty", "admin", "access-key", "create", "--bucket", "")

	gateway := connectWithScope("api")
	gateway.createBucket()
	gateway.waitUntilArchived(c)
	result, err := gateway.index.RunQuery(gateway.ctx, newAccessKeyQuery(key.AccessKey))
	require.NoError(t, err)
	stored := result.AccessKeys[0]
	require.Equal(t, []any{key.SecretKey, true, []string{"photos", "videos"}}, []any{stored.Secret, stored.IsReadOnly, stored.BucketNames})
	_, err = gateway.index.ApplyOperation(gateway.ctx, &schema.Operation{Kind: &schema.Operation_CreateAccessKey{CreateAccessKey: &schema.AccessKey{Id: "id", Secret: "secret"}}})
	require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(err), "%v", err)
	_, err = connectWithScope("assign").index.RunQuery(gateway.ctx, newAccessKeyQuery(key.AccessKey))
	require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(err), "%v", err)

	c.RunCommand("admin", "access-key", "delete", key.AccessKey)
	result, err = gateway.index.RunQuery(gateway.ctx, newAccessKeyQuery(key.AccessKey))
	require.NoError(t, err)
	require.Equal(t, schema.Status_NO_SUCH_ACCESS_KEY, result.Status)
	c.RunCommand("admin", "index", "audit")

	cluster.Stop(c.IndexNodes[0])
	require.True(t, containsText(t, c.IndexNodes[0].DataDirectory, key.AccessKey))
	require.False(t, containsText(t, c.IndexNodes[0].DataDirectory, key.SecretKey))
}

func TestClusterWithoutIndexNamesTheCause(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3})
	for _, command := range [][]string{{"access-key", "create"}, {"access-key", "list"}, {"index", "audit"}} {
		requireFailure(t, c, indexclient.ErrNoIndex.Error(), append([]string{"admin"}, command...)...)
	}
}
