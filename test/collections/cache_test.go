package collections

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestExpiringFileGetsTheCacheAgeOfTheReplyingNode(t *testing.T) {
	t.Parallel()
	c := cluster.DeployOnFreePorts(t, []string{"a", "b", "c"})
	for _, node := range c.VolumeServers {
		node.Command = append(node.Command, "--cache-max-age", "10m")
	}
	plain, caching := c.NewGateway(0), c.NewGateway(1)
	caching.Command = append(caching.Command, "--cache-max-age", "24h")
	cluster.Restart(append(c.Nodes(), plain, caching)...)
	s := newSite(t, c, plain)
	for _, content := range contents {
		id := s.uploadFile(s.metadata, "ttl=1h", content)
		for node, expected := range map[*cluster.Node]string{plain: "^no-cache$", s.metadata: "^max-age=600$", caching: "^max-age=3[0-9]{3}$"} {
			require.Regexp(t, expected, s.sendRequest("GET", node.URL("/"+id), "").header.Get("Cache-Control"))
		}
	}
}
