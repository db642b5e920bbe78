// Package ballast makes the garbage collector run less often in a process with a small heap.
package ballast

import "strings"

// Ballast counts as live heap while it is reachable, so the collector lets more garbage accumulate.
type Ballast struct{ memory strings.Builder }

// Allocate returns a ballast of sizeBytes, without touching its pages. make would zero an allocation
// that starts in reused pages, and all of it would become resident. Builder.Grow does not zero.
func Allocate(sizeBytes int) *Ballast {
	b := new(Ballast)
	b.memory.Grow(sizeBytes)
	return b
}
