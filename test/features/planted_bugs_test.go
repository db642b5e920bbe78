package features

import (
	"flag"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/history"
	"github.com/mosaic-lens/smalti/test/overlay"
)

var runsPlantedBugs = flag.Bool("planted-bugs", false, "run the load against a binary with planted bugs")

// plantedBugs has a different violation for each bug, so that one binary can have them all.
var plantedBugs = map[history.ViolationKind][]overlay.Edit{
	NonlinearObjects: {{Path: "internal/index/names/objects.go", Original: `condition.IfNoneMatch != "" &&`, Replacement: "false &&"}},
	LeakedFile:       {{Path: "internal/index/names/garbage.go", Original: "if len(fileID) > 0 {", Replacement: "if false {"}},
	history.UnauthorizedAccess: {{
		Path: "internal/cluster/collection/token.go", Original: "!now.Before(claims.ExpiresAt)", Replacement: "!now.Before(claims.ExpiresAt.Add(time.Second))",
	}},
	history.LostFile: {
		{Path: "internal/cluster/collection/expiry.go", Original: "c.KeyLifetime()+c.TTL()", Replacement: "c.KeyLifetime()+c.TTL()/2"},
		{Path: "internal/cluster/collection/expiry.go", Original: "now.Add(c.TTL())", Replacement: "now.Add(c.TTL()/2)"},
	},
}

// TestPlantedBugsAreFound only checks that the edits apply, unless -planted-bugs is set.
func TestPlantedBugsAreFound(t *testing.T) {
	t.Chdir("../..")
	var (
		edits    []overlay.Edit
		expected []history.ViolationKind
	)
	for kind, bug := range plantedBugs {
		edits, expected = append(edits, bug...), append(expected, kind)
	}
	overlayPath, binary := overlay.Write(t, edits), filepath.Join(t.TempDir(), "smalti")
	if !*runsPlantedBugs {
		t.Skip("run with: make test-promises-planted")
	}
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", binary, "./cmd/smalti").CombinedOutput()
	require.NoError(t, err, "%s", output)

	c := cluster.DeployWithIndex(t, []string{"a", "b", "c", "d"})
	gateways := []*cluster.Node{c.NewS3Gateway(0), c.NewS3Gateway(1)}
	for _, node := range c.IndexNodes {
		node.Command = append(node.Command, "--garbage-delay=5s", "--part-retention=5s")
	}
	nodes := slices.Concat(c.Nodes(), gateways)
	for _, node := range nodes {
		node.Command[0] = binary
	}
	cluster.Restart(nodes...)
	start := time.Now()
	load := StartLoad(t, c, gateways, 1, func() time.Duration { return time.Since(start) })
	load.leakTimeout = 15 * time.Second
	time.Sleep(fileTTL + maxExpiryDelay)
	load.AuditContents()
	load.AuditLeaks()
	report := CheckRecord(load.ListEvents())
	t.Log(report.ViolationCounts)
	require.ElementsMatch(t, expected, report.ListViolations(), "%v", report)
}
