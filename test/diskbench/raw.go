//go:build linux

package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// extentSize is how much is preallocated at a time, and the length of a file that is overwritten.
const extentSize = 16 << 20

type rawCommand struct {
	Modes []string `default:"buffered-append,direct-append,direct-fallocate,direct-overwrite" help:"Each is buffered or direct, a hyphen, and append, fallocate or overwrite."`
	Sizes []int    `default:"4096,65536,1048576" help:"Bytes per write and sync."`
	Files int      `default:"48" help:"Files that are written at once."`
}

func (c *rawCommand) Run(common *Common) error {
	for _, size := range c.Sizes {
		for _, mode := range c.Modes {
			if err := c.measure(common, mode, size); err != nil {
				return err
			}
		}
	}
	return nil
}

// allocateAligned returns random bytes at an address that O_DIRECT accepts.
func allocateAligned(size int) ([]byte, error) {
	content, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	rand.Read(content)
	return content, err
}

func (c *rawCommand) measure(common *Common, mode string, size int) error {
	caching, growth, _ := strings.Cut(mode, "-")
	flags := os.O_CREATE | os.O_RDWR
	if caching == "direct" {
		flags |= unix.O_DIRECT
	}
	content, err := allocateAligned(max(size, extentSize))
	if err != nil {
		return err
	}
	files, offsets := make([]*os.File, c.Files), make([]int64, c.Files)
	for i := range files {
		path := filepath.Join(common.Directory, strconv.Itoa(i))
		if files[i], err = os.OpenFile(path, flags, 0o600); err != nil {
			return err
		}
		defer files[i].Close()
		defer os.Remove(path)
		if growth == "overwrite" {
			if _, err := files[i].Write(content); errors.Join(err, files[i].Sync()) != nil {
				return fmt.Errorf("prewrite %s: %w", path, err)
			}
		}
	}
	return common.runClosedLoop(common.Duration, c.Files, func(i int) (int, error) {
		descriptor, offset := int(files[i].Fd()), offsets[i]
		offsets[i] += int64(size)
		if growth == "overwrite" {
			offset %= int64(len(content))
		}
		if growth == "fallocate" && offset%extentSize == 0 {
			if err := unix.Fallocate(descriptor, 0, offset, extentSize); err != nil {
				return 0, err
			}
		}
		_, err := files[i].WriteAt(content[offset%extentSize:][:size], offset)
		return size, errors.Join(err, unix.Fdatasync(descriptor))
	}).report(fmt.Sprintf("%s %dK", mode, size>>10))
}
