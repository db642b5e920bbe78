// Package indexnode tests groups of index nodes under faults: on a simulated clock, network and
// disks, and as processes of this test binary.
package indexnode

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/mosaic-lens/smalti/internal/index/indexnode"
	"github.com/mosaic-lens/smalti/internal/log/replog"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	clusterID   = "test"
	waitTimeout = time.Minute
)

// smallLimits make snapshots, flushes and trims happen every few dozen commands.
var smallLimits = indexnode.Limits{
	Log:          replog.Limits{SegmentBytes: 8 << 10, SnapshotBytes: 2 << 10, SnapshotInterval: 200 * time.Millisecond, RetentionTime: 500 * time.Millisecond},
	JournalBytes: 32 << 10, SegmentBytes: 2 << 10, MemtableBytes: 32 << 10, CacheBytes: 1 << 20, PageBytes: 4 << 10,
}

func TestMain(m *testing.M) {
	if encoded := os.Getenv(configVariable); encoded != "" {
		fmt.Fprintln(os.Stderr, "the node has stopped:", runNodeProcess(encoded))
		os.Exit(1)
	}
	os.Exit(m.Run())
}

func authorizeAll(*http.Request) (rpc.Grant, error) { return rpc.Grant{Role: rpc.RoleNode}, nil }

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	cluster.WaitUntil(t, waitTimeout, description, condition)
}
