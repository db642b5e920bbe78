package disaster

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestOperatorRepeatsDeletesAndAcceptsTheLossOfTwoReplicas(t *testing.T) {
	s := startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3})
	ids, lost, last := s.assignBatch(s.MetadataNodes[0], 2), s.VolumeServers[:2], s.VolumeServers[2]
	for _, id := range ids {
		s.putFile(last, id)
	}
	volume, _, _ := strings.Cut(ids[0], ",")
	s.waitUntilHealthy()
	cluster.Kill(s.Nodes()...)
	s.launchNodes(s.MetadataNodes...)
	s.launchNodes(last)
	requireFailure := func(expectedText string, arguments ...string) {
		t.Helper()
		output, err := s.NewCommand(arguments...).CombinedOutput()
		require.Error(t, err, "%s", output)
		require.Contains(t, string(output), expectedText)
	}

	s.waitForRefusal(last, "/"+ids[0], "smalti admin accept-loss "+volume)
	s.waitForProblem("Unconfirmed volumes")
	_, metrics := s.waitForAnswer(http.MethodGet, s.MetadataNodes[0].URL("/metrics"))
	require.Regexp(t, `smalti_cluster_waiting_volumes\{state="unconfirmed"\} [1-9]`, metrics)
	requireFailure("not declared lost", "admin", "accept-loss", volume, "--yes")
	requireFailure("the file is deleted", "rm", ids[1])

	s.RunCommand("admin", "recover", "--declare-loss", "--yes", "--absent", strings.Join(cluster.ListAddresses(lost), ","))
	requireFailure("the ids of the volumes", "admin", "accept-loss", "--yes")
	requireFailure("is not a volume id", "admin", "accept-loss", ids[0], "--yes")
	requireFailure("no such volume", "admin", "accept-loss", volume+",900000", "--yes")
	var plan protocol.WaiverPlan
	require.NoError(t, protojson.Unmarshal(s.RunCommand("admin", "accept-loss", volume, "--json"), &plan))
	require.Equal(t, protocol.VolumeWaiver_WAIVE, plan.Volumes[0].Action)
	require.ElementsMatch(t, cluster.ListAddresses(lost), plan.Volumes[0].LostReplicas)
	require.Regexp(t, "(?m)^"+volume+" +unconfirmed +1 +2 +give up", string(s.RunCommand("admin", "accept-loss")))
	status, _ := cluster.SendRequest(http.MethodGet, last.URL("/"+ids[0]), nil, "")
	require.Equal(t, http.StatusServiceUnavailable, status)

	s.RunCommand("admin", "accept-loss", volume+"\r", "--yes")
	s.setStatus(ids[1], http.StatusNotFound)
	s.requireFiles()
}
