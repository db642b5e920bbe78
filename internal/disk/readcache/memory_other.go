//go:build !linux

package readcache

import "os"

func allocateMemory(size int) ([]byte, *os.File, error) { return make([]byte, size), nil, nil }

func freeMemory([]byte, *os.File) {}
