package node

import (
	"bytes"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBallastInReusedPagesIsNotResident(t *testing.T) {
	const headroom = 32 << 20
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 2*headroom))
	runtime.GC()
	(&Config{GCHeadroom: headroom}).TuneRuntime()

	residency := make([]byte, headroom/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&ballast[0])), headroom, uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	// A huge page at either end may be shared with other allocations.
	require.Less(t, bytes.Count(residency, []byte{1}), len(residency)/4)
}
