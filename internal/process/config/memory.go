package config

import "github.com/KimMachineGun/automemlimit/memlimit"

const (
	minDefaultMemoryLimit = 128 << 20
	maxDefaultMemoryLimit = 16 << 30
)

// GetDefaultMemoryLimit returns the limit on file content for each of processCount processes on this
// machine. Together they get a third of its memory, or of the cgroup's: the heap can be twice its live part.
func GetDefaultMemoryLimit(processCount int) Size {
	totalBytes, _ := memlimit.FromSystem() // Is 0 on an unknown system.
	if cgroupBytes, err := memlimit.FromCgroup(); err == nil {
		totalBytes = min(totalBytes, cgroupBytes)
	}
	limitMiB := totalBytes / 3 / uint64(processCount) >> 20
	return Size(min(max(limitMiB<<20, minDefaultMemoryLimit), maxDefaultMemoryLimit))
}
