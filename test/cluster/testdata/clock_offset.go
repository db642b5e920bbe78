package time

// build-adjustable-clock.sh adds this file to the standard library.

import (
	"syscall"
	"unsafe"
)

// clockOffset holds the seconds that Now adds to the wall clock. It points into
// this process's page of the clock file, which the test writes.
var clockOffset = mapClockOffset()

func mapClockOffset() *int64 {
	path, isSet := syscall.Getenv("SMALTI_TEST_CLOCK_FILE")
	if !isSet {
		return new(int64)
	}
	descriptor, err := syscall.Open(path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_CLOEXEC, 0o644)
	if err != nil {
		panic(err)
	}
	defer syscall.Close(descriptor)
	pageSize := syscall.Getpagesize()
	pageOffset := int64(syscall.Getpid() * pageSize)
	if _, err := syscall.Pwrite(descriptor, make([]byte, pageSize), pageOffset); err != nil {
		panic(err)
	}
	page, err := syscall.Mmap(descriptor, pageOffset, pageSize, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&page[0]))
}
