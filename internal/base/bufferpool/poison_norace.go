//go:build !race

package bufferpool

func poison([]byte) {}
