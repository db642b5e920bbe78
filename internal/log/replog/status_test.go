package replog

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestHungDiskIsAProblemUntilItReturns(t *testing.T) {
	cluster := startCluster(t, 3, Limits{})
	hung, released := cluster[2], make(chan struct{})
	release := sync.OnceFunc(func() { close(released) })
	defer release()
	hung.disk.SetHook(func(vfs.Operation, string) error {
		<-released
		return nil
	})
	cluster[0].commit(Commutative, 0)
	waitUntil(t, "the node reports its disk", func() bool { return strings.Contains(hung.Status().Problem, "has not returned") })
	require.Empty(t, cluster[0].Status().Problem)
	release()
	waitUntil(t, "the problem ends", func() bool { return hung.Status().Problem == "" })
}
