package ballast

import (
	"bytes"
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func countPageFaults(t *testing.T) int {
	var usage unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return int(usage.Minflt)
}

func TestBallastInReusedPagesIsNeverResident(t *testing.T) {
	const sizeBytes = 64 << 20
	require.NoError(t, unix.Prctl(unix.PR_SET_THP_DISABLE, 1, 0, 0, 0))
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 2*sizeBytes))
	debug.FreeOSMemory()

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	initialFaultCount := countPageFaults(t)
	ballast := Allocate(sizeBytes)
	require.Less(t, countPageFaults(t)-initialFaultCount, sizeBytes/os.Getpagesize()/4)
	runtime.GC()
	runtime.ReadMemStats(&after)
	require.Greater(t, after.HeapAlloc, before.HeapAlloc+sizeBytes/2)
	runtime.KeepAlive(ballast)
}
