//go:build race

package bufferpool

// poison overwrites released content. A later use of it then gives wrong bytes, also outside
// the Go heap, where the race detector sees nothing.
func poison(content []byte) { clear(content) }
