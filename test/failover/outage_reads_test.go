package failover

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestReadsContinueWithoutAnyMetadataNode(t *testing.T) {
	for name, stopNodes := range map[string]func(...*cluster.Node){"killed": cluster.Kill, "paused": cluster.Pause} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, Environment: []string{"SMALTI_OUTAGE_READS=true"}})
			writer, reader := newClient(t, c), newClient(t, c)
			contents, replicas := map[string]string{}, map[string][]client.Location{}
			for index := range 12 {
				content := strings.Repeat(fmt.Sprint(index, " "), 1+index%3*300_000)
				info, err := writer.Upload(t.Context(), strings.NewReader(content), client.Attributes{})
				require.NoError(t, err)
				replicas[info.ID], err = writer.Lookup(t.Context(), info.ID)
				require.NoError(t, err)
				if contents[info.ID] = content; index%4 == 0 {
					require.NoError(t, writer.Delete(t.Context(), info.ID))
					contents[info.ID] = ""
				}
			}
			expiring, err := writer.WithTTL(time.Hour).Upload(t.Context(), strings.NewReader("expiring"), client.Attributes{})
			require.NoError(t, err)
			expiringReplicas, err := writer.Lookup(t.Context(), expiring.ID)
			require.NoError(t, err)
			time.Sleep(time.Second) // A new client polls the list of servers four times a second.
			stopNodes(c.MetadataNodes...)
			defer cluster.Kill(c.MetadataNodes...)

			status, _ := cluster.SendRequest(http.MethodGet, "http://"+expiringReplicas[0].Address+"/"+expiring.ID, nil, "")
			require.Equal(t, http.StatusServiceUnavailable, status, "only the log can expire a file")

			// Neither the gateway nor reader has looked up a volume.
			for id, expected := range contents {
				urls := []string{c.Gateways[0].URL("/" + id)}
				for _, replica := range replicas[id] {
					urls = append(urls, "http://"+replica.Address+"/"+id)
				}
				for _, url := range urls {
					var status int
					var content string
					// Only a starved machine makes a replica miss its deadline.
					cluster.WaitUntil(t, waitTimeout, "GET "+url+" is answered", func() bool {
						status, content = cluster.SendRequest(http.MethodGet, url, nil, "")
						return status != http.StatusServiceUnavailable
					})
					require.True(t, status == http.StatusOK && content == expected || status == http.StatusNotFound && expected == "", "GET %s: %d %.200s", url, status, content)
				}
				content, err := readFile(t, reader, id)
				require.True(t, err == nil && content == expected || errors.Is(err, client.ErrNotFound) && expected == "", "get %s: %v", id, err)
			}
		})
	}
}

func TestStatDescribesAFileWithoutTheMetadataMajority(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 3, Environment: []string{"SMALTI_OUTAGE_READS=true"}})
	info, err := newClient(t, c).Upload(t.Context(), strings.NewReader("content"), client.Attributes{})
	require.NoError(t, err)
	time.Sleep(time.Second) // The replicas verify their copies.
	cluster.Kill(c.MetadataNodes[1:]...)
	var output []byte
	// Only a starved machine makes a replica miss its deadline.
	cluster.WaitUntil(t, waitTimeout, "smalti stat succeeds", func() bool {
		output, err = c.NewCommand("stat", info.ID).Output()
		return err == nil
	})
	require.Regexp(t, `(?s)Size +7 .*Replicas +unknown`, string(output))
}

func newClient(t *testing.T, c *cluster.Cluster) *client.Client {
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func readFile(t *testing.T, store *client.Client, id string) (string, error) {
	file, err := store.Get(t.Context(), id)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	return string(content), err
}

func TestDevelopmentClusterDeletesAfterAChangeOfItsPorts(t *testing.T) {
	t.Parallel()
	options := cluster.Options{MetadataNodeCount: 3, Directory: t.TempDir()}
	var id string
	t.Run("first ports", func(t *testing.T) {
		info, err := newClient(t, cluster.Start(t, options)).Upload(t.Context(), strings.NewReader("content"), client.Attributes{})
		require.NoError(t, err)
		id = info.ID
	})
	options.DistinctAddresses = runtime.GOOS == "linux" // The first ports may be reserved again.
	require.NoError(t, newClient(t, cluster.Start(t, options)).Delete(t.Context(), id))
}
