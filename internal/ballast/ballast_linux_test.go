package ballast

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
	const sizeBytes = 32 << 20
	runtime.KeepAlive(bytes.Repeat([]byte{1}, 2*sizeBytes))
	runtime.GC()
	ballast := Allocate(sizeBytes)

	residency := make([]byte, sizeBytes/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&ballast[0])), sizeBytes, uintptr(unsafe.Pointer(&residency[0])))
	require.Zero(t, errno)
	// A huge page at either end may be shared with other allocations.
	require.Less(t, bytes.Count(residency, []byte{1}), len(residency)/4)
}
