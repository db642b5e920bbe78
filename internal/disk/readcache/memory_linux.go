package readcache

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// allocateMemory maps an anonymous file. Its pages are allocated first, so no access can raise SIGBUS.
func allocateMemory(size int) ([]byte, *os.File, error) {
	const name = "smalti-read-cache"
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, err
	}
	file := os.NewFile(uintptr(descriptor), name)
	var memory []byte
	if err = unix.Fallocate(descriptor, 0, 0, int64(size)); err == nil {
		memory, err = unix.Mmap(descriptor, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return memory, file, nil
}

func freeMemory(memory []byte, file *os.File) {
	_, _ = unix.Munmap(memory), file.Close() // They fail only for arguments that allocateMemory did not return.
}
