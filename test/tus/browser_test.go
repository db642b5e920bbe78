//go:build browser

package tus

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestBrowserResumesAfterAReload(t *testing.T) {
	page := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<!doctype html>") }))
	defer page.Close()
	gateway := startCluster(t).Gateways[0]
	cluster.Stop(gateway)
	gateway.Command = append(gateway.Command, "--cors-origins", page.URL)
	cluster.Restart(gateway)
	output, err := exec.CommandContext(t.Context(), "node", "browser/upload.js", page.URL, "http://"+gateway.Address).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
