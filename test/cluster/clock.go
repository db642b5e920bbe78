package cluster

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"
)

// A binary from build-adjustable-clock.sh creates the file that this variable
// names, and reads its clock offset from the page at its process id.
const clockFileVariable = "SMALTI_TEST_CLOCK_FILE"

func (c *Cluster) getClockPath() string { return filepath.Join(c.Directory, "clock-offsets") }

// HasAdjustableClocks reports whether the cluster runs a binary from
// build-adjustable-clock.sh, which SetClockOffset requires.
func (c *Cluster) HasAdjustableClocks() bool {
	_, err := os.Stat(c.getClockPath())
	return err == nil
}

// SetClockOffset steps the wall clock of a running node, in whole seconds,
// until its process exits. The monotonic clock is unaffected.
func (n *Node) SetClockOffset(offset time.Duration) {
	t := n.cluster.t
	file, err := os.OpenFile(n.cluster.getClockPath(), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	seconds := binary.NativeEndian.AppendUint64(nil, uint64(offset/time.Second))
	_, err = file.WriteAt(seconds, int64(n.PID*os.Getpagesize()))
	require.NoError(t, err)
}
