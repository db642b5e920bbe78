package cluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"
)

// GetMemoryBytes returns a field of the process's /proc/PID/status, such as VmRSS or VmHWM.
func (n *Node) GetMemoryBytes(field string) int64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID))
	require.NoError(n.cluster.t, err)
	_, rest, _ := strings.Cut(string(status), field+":")
	kibibytes, err := strconv.ParseInt(strings.Fields(rest)[0], 10, 64)
	require.NoError(n.cluster.t, err)
	return kibibytes << 10
}
