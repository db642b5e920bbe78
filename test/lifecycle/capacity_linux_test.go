package lifecycle

import (
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// spacePattern matches the columns FREE and CAPACITY of "smalti admin disks".
var spacePattern = regexp.MustCompile(` (\d+) MiB +(\d+) MiB +/`)

func TestCapacityFollowsSpaceThatAnotherProgramFrees(t *testing.T) {
	cluster.RequireNamespaces(t)
	t.Parallel()
	f := startFixture(t, cluster.Options{VolumeSize: "8MiB"})
	node := f.VolumeServers[0]
	cluster.Stop(node)
	disk := cluster.MountDisk(node, 128<<20)
	node.Command = append(node.Command, "--disk-size", "0")
	cluster.Restart(node)
	cluster.Stop(node)
	release := disk.Fill()
	cluster.Restart(node)
	release()
	f.waitUntil("the metadata has the whole capacity", func() bool {
		for line := range strings.Lines(string(f.RunCommand("admin", "disks"))) {
			if match := spacePattern.FindStringSubmatch(line); match != nil && strings.Contains(line, node.Address) {
				freeMiB, _ := strconv.Atoi(match[1])
				capacityMiB, _ := strconv.Atoi(match[2])
				return freeMiB > 64 && capacityMiB > 64
			}
		}
		return false
	})
}
