package setup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitParsesZonesAndRacks(t *testing.T) {
	command := InitCommand{Metadata: []string{"m1@a", "m2@ b/", "v1"}, Volume: []string{"v1@c/r1", "v2@r2", "v3@a/", "v4"}, Index: []string{"m1"}}
	_, nodes, err := command.parseNodes()
	require.NoError(t, err)
	var labels []string
	for _, node := range nodes {
		labels = append(labels, node.zone+"/"+node.rack)
	}
	require.Equal(t, []string{"a/", "b/", "c/", "c/r1", "/r2", "a/", "/", "a/"}, labels)

	_, _, err = parseRole("metadata", []string{"m1@a/r1"}, 1)
	require.ErrorContains(t, err, "names a rack")
	for _, zone := range []string{"a\nb", "\xff", strings.Repeat("z", 65)} {
		_, _, err = parseRole("volume", []string{"v1@" + zone + "/r1"}, 1)
		require.ErrorContains(t, err, "--volume: zone is")
	}
}
