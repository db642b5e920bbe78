// Package transfer tests uploads and downloads on a cluster of real processes:
// large files, failing volume servers, and requests that must be refused.
package transfer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

var isFullSize = os.Getenv("SMALTI_TEST_FULL") != ""

func newClient(t *testing.T, c *cluster.Cluster) *client.Client {
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// newContent returns size incompressible bytes, without revealing their count.
func newContent(seed uint64, size int64) io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}), size)
}

func computeDigest(content io.Reader) (xxh3.Uint128, error) {
	hasher := xxh3.New()
	_, err := io.Copy(hasher, content)
	return hasher.Sum128(), err
}

func checkFile(ctx context.Context, store *client.Client, id string, expected xxh3.Uint128) error {
	file, err := store.Get(ctx, id)
	if err != nil {
		return err
	}
	actual, err := computeDigest(file)
	if err == nil && actual != expected {
		err = fmt.Errorf("file %s has other content", id)
	}
	return errors.Join(err, file.Close())
}

// startUpload sends request without a retry. The channel gets the status and the body of the reply, or the error.
func startUpload(request *http.Request, tlsConfig *tls.Config) <-chan string {
	reply := make(chan string, 1)
	go func() {
		response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
		if err != nil {
			reply <- err.Error()
			return
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		reply <- response.Status + string(text)
	}()
	return reply
}
