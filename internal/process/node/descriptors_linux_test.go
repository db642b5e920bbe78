package node

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDescriptorTableGrowsBeforeItIsNeeded(t *testing.T) {
	growDescriptorTable()
	status, err := os.ReadFile("/proc/self/status")
	require.NoError(t, err)
	tableSize, err := strconv.ParseUint(string(regexp.MustCompile(`FDSize:\s*(\d+)`).FindSubmatch(status)[1]), 10, 64)
	require.NoError(t, err)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.GreaterOrEqual(t, tableSize, min(limit.Cur, descriptorTableSize))
}
