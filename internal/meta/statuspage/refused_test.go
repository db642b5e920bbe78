package statuspage

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRefusedServerIsNotAlsoUnreachable(t *testing.T) {
	overview := newHealthyOverview()
	server := overview.Storage.Servers[0]
	server.Reachable, overview.RefusedServers = false, map[string]string{server.Location.GetAddress(): "fenced"}
	problems := strings.Join(overview.findProblems(), "\n")
	require.Contains(t, problems, "Refused volume servers")
	require.NotContains(t, problems, "Unreachable volume servers")
}
