package operations

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"regexp"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/net/auth"
)

var deleteCountPattern = regexp.MustCompile(`(?m)^smalti_metadata_deletes_total .*$`)

func (c *securedCluster) testAbandonedIDs(t *testing.T) {
	listDeleteCounts := func() (counts []string) {
		for _, address := range c.metadata {
			metrics := c.requireStatus(t, http.StatusOK, http.MethodGet, address+"/metrics", c.issueToken(auth.ScopeMonitor))
			counts = append(counts, deleteCountPattern.FindString(metrics))
		}
		return counts
	}
	initialCounts := listDeleteCounts()
	store, err := client.New(client.Config{Addresses: c.metadata, Token: c.issueToken(auth.ScopeAssign), TLS: c.tls})
	require.NoError(t, err)
	saved, err := store.Upload(t.Context(), bytes.NewReader([]byte("saved")), client.Attributes{})
	require.NoError(t, err)
	require.Error(t, store.Delete(t.Context(), saved.ID))
	require.Equal(t, initialCounts, listDeleteCounts())

	// The source fails after the part that the client reads before it assigns an id.
	errSource := errors.New("the source failed")
	_, err = store.Upload(t.Context(), io.MultiReader(bytes.NewReader(make([]byte, 9<<20)), iotest.ErrReader(errSource)), client.Attributes{})
	require.ErrorContains(t, err, errSource.Error())
	require.NoError(t, store.Close())
	require.NotEqual(t, initialCounts, listDeleteCounts())
}
