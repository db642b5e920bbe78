package config

import (
	"cmp"
	"math"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	minDefaultMemoryLimit Size = 128 << 20
	maxDefaultMemoryLimit Size = 16 << 30
)

// getTotalMemory returns the bytes of the machine, or of the cgroup if it has fewer.
var getTotalMemory = sync.OnceValue(func() uint64 {
	totalBytes, _ := memlimit.FromSystem() // Is 0 on an unknown system.
	return min(cmp.Or(totalBytes, 3*uint64(minDefaultMemoryLimit)), getCgroupMemory())
})

func getCgroupMemory() uint64 {
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil {
		return cgroupBytes
	}
	return math.MaxInt64
}

// FitToMemory returns size, or 1/divisor of the memory of the machine or the cgroup if that is less.
func FitToMemory(size Size, divisor int) Size {
	return min(size, Size(getTotalMemory()/uint64(divisor)>>20<<20))
}

// GetDefaultMemoryLimit returns the limit on file content for each of processCount processes on this
// machine. Together they get a third of its memory, or of the cgroup's: the heap can be twice its live part.
func GetDefaultMemoryLimit(processCount int) Size {
	return max(FitToMemory(maxDefaultMemoryLimit, 3*processCount), FitToMemory(minDefaultMemoryLimit, 3))
}

// LimitHeapToCgroup makes the collector run before garbage exceeds the cgroup's limit. A lower GOMEMLIMIT stays.
func LimitHeapToCgroup() {
	const heapPercent = 80 // The rest is for the binary, the read cache and the sockets.
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), int64(getCgroupMemory()/100*heapPercent)))
}
