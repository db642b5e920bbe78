package acceptance

import (
	"flag"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/faults"
	"github.com/mosaic-lens/smalti/test/history"
	"github.com/mosaic-lens/smalti/test/workload"
)

var delaysFlag = flag.Bool("check-delays", false, "also fail on late answers; needs a machine that is not overloaded")

func TestFilesSurviveCrashesPausesAndAFullRestart(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	c := cluster.Start(t, cluster.Options{VolumeSize: "2MiB", ExtraArguments: []string{"--shared-batch-signatures"}}) // The load then uses fid_N too.
	run := faults.StartRun(t, c, workload.Config{Seed: seed, Rate: 400, MaxFileSize: 256 << 10})
	run.WaitForUploads(100)

	order := random.Perm(len(c.MetadataNodes))
	killed := []*cluster.Node{c.MetadataNodes[order[0]], c.MetadataNodes[order[1]], c.VolumeServers[random.IntN(len(c.VolumeServers))]}
	fault := run.BeginFault("kill", killed...)
	cluster.Kill(killed...)
	run.WaitForUploads(150)
	cluster.Launch(killed...)
	fault.End()
	run.WaitForUploads(50)

	paused := c.MetadataNodes[random.IntN(len(c.MetadataNodes))]
	fault = run.BeginFault("pause", paused)
	cluster.Pause(paused)
	pauseEnd := time.Now().Add(2 * time.Second)
	run.WaitForUploads(50)
	time.Sleep(time.Until(pauseEnd))
	cluster.Resume(paused)
	fault.End()
	run.WaitForUploads(50)

	fault = run.BeginOutage("kill all")
	cluster.Restart(c.Nodes()...)
	fault.End()
	run.WaitForUploads(100)

	report := run.Finish()
	if *delaysFlag {
		require.Empty(t, report.ListViolations())
	}
	require.Positive(t, report.OutcomeCounts[history.Delete][history.OK])
	require.Positive(t, report.OutcomeCounts[history.Read][history.NotFound])
}

func TestMinorityRefusesWrites(t *testing.T) {
	c := cluster.Start(t, cluster.Options{})
	saved, unsaved := assignFiles(t, c, 1), assignFiles(t, c, 1)
	uploadFile(t, saved, "saved")

	cluster.Kill(c.MetadataNodes[:3]...)
	for _, request := range []struct{ method, url, body string }{
		{http.MethodPut, unsaved.getURL(), "refused"},
		{http.MethodDelete, saved.getURL(), ""},
		{http.MethodPost, c.MetadataNodes[3].URL("/dir/assign"), ""},
		{http.MethodPost, c.MetadataNodes[4].URL("/dir/assign"), ""},
	} {
		start := time.Now()
		response := sendRequest(t, request.method, request.url, request.body)
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, request)
		require.NotEmpty(t, response.Header.Get("Retry-After"), request)
		if *delaysFlag {
			require.Less(t, time.Since(start), history.MaxDelay, request)
		}
	}

	cluster.Restart(c.MetadataNodes[0])
	uploadFile(t, unsaved, "refused")
}

// uploadFile repeats the upload while it gets 503, as a client must.
func uploadFile(t *testing.T, assigned assignment, content string) {
	t.Helper()
	var status int
	cluster.WaitUntil(t, time.Minute, "the upload is not refused", func() bool {
		status = sendRequest(t, http.MethodPut, assigned.getURL(), content).StatusCode
		return status != http.StatusServiceUnavailable
	})
	require.Equal(t, http.StatusCreated, status)
}

// answer is a response without its body.
type answer struct {
	StatusCode int
	Header     http.Header
}

func sendRequest(t *testing.T, method, url, body string) answer {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	response, err := (&http.Client{Timeout: time.Minute}).Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return answer{response.StatusCode, response.Header}
}
