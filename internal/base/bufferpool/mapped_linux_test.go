package bufferpool

import (
	"os"
	"runtime"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// A sync.Pool keeps a buffer for each thread, and drops its buffers in collections.
func TestMappedBufferIsReusedByAnyGoroutineAfterCollections(t *testing.T) {
	var class mappedClass
	first := class.take(findClass(SegmentSize))
	require.Zero(t, uintptr(unsafe.Pointer(&first.Bytes[0]))%uintptr(min(os.Getpagesize(), maxSlack)))
	class.put(first)
	for range 4 {
		runtime.GC()
		var goroutine sync.WaitGroup
		var reused *Buffer
		goroutine.Go(func() { reused = class.take(first.class) })
		goroutine.Wait()
		require.Same(t, first, reused)
		class.put(reused)
	}
}

func TestTrimFreesOnlyBuffersThatStayedIdle(t *testing.T) {
	var class mappedClass
	number, start := findClass(4<<20), time.Now()
	stale, reused := class.take(number), class.take(number)
	stale.Bytes[0], reused.Bytes[0] = 1, 1
	class.put(stale)
	class.put(reused)
	class.trim(start)
	class.put(class.take(number))
	class.trim(start.Add(minIdleTime / 2))
	require.EqualValues(t, 1, stale.Bytes[0])

	class.trim(start.Add(minIdleTime))
	require.Zero(t, stale.Bytes[0])
	require.EqualValues(t, 1, reused.Bytes[0])
	require.Same(t, reused, class.take(number))
	require.Same(t, stale, class.take(number))
}

func TestTrimKeepsASlabWithABufferInUse(t *testing.T) {
	var class mappedClass
	used, start := class.take(findClass(SegmentSize)), time.Now()
	used.Bytes[0] = 1
	class.trim(start)
	class.trim(start.Add(minIdleTime))
	require.EqualValues(t, 1, used.Bytes[0])
	require.Empty(t, class.freed)
}
