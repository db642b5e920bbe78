package operations

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestAddressesOfOneMachineAreOneHost(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3, DistinctAddresses: true})
	for _, expectedDomain := range []string{"host", "server"} {
		cluster.Stop(c.VolumeServers...)
		for index, server := range c.VolumeServers {
			if flagIndex := slices.Index(server.Command, "--host"); expectedDomain == "host" {
				server.Command[flagIndex+1] = fmt.Sprint("machine-", index)
			} else {
				server.Command = slices.Delete(server.Command, flagIndex, flagIndex+2)
			}
		}
		cluster.Restart(c.VolumeServers...)
		cluster.WaitUntil(t, waitTimeout, "the failure domain is "+expectedDomain, func() bool {
			return strings.Contains(string(c.RunCommand("status", "--json")), fmt.Sprintf(`"failureDomain":%q`, expectedDomain))
		})
		c.RunCommand("put", "hosts_linux_test.go")
	}
}
