package workload

import (
	"bytes"
	"encoding/binary"
	"io/fs"
	"math/bits"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	scanBufferSize = 256 << 10
	// A pass can miss content that a move or a compaction is relocating. The later passes
	// read only the files that have changed, which leaves a repair little time to hide a gap.
	scanPassCount = 4
)

// inventory records which servers hold each block of some contents.
type inventory struct {
	// serverMasks maps the seed of a content to a bit mask of servers for each block.
	serverMasks map[uint64][]atomic.Uint64
	scanned     sync.Map // of fileVersion
}

type fileVersion struct {
	path       string
	size       int64
	modifiedAt time.Time
}

// scanDisks searches the data directories of up to 64 servers for the contents.
func scanDisks(directoriesByServer [][]string, contents []content) *inventory {
	v := &inventory{serverMasks: make(map[uint64][]atomic.Uint64, len(contents))}
	for _, c := range contents {
		v.serverMasks[c.seed] = make([]atomic.Uint64, c.countMarkedBlocks())
	}
	for range scanPassCount {
		var scanners sync.WaitGroup
		for server, directories := range directoriesByServer {
			for _, directory := range directories {
				scanners.Go(func() { v.scanDirectory(directory, server) })
			}
		}
		scanners.Wait()
	}
	return v
}

// countCopies returns the number of servers that hold every marked block of c.
func (v *inventory) countCopies(c content) int {
	servers, masks := ^uint64(0), v.serverMasks[c.seed]
	for i := range masks {
		servers &= masks[i].Load()
	}
	return bits.OnesCount64(servers)
}

// scanDirectory ignores errors: what cannot be read is not a copy.
func (v *inventory) scanDirectory(directory string, server int) {
	buffer := make([]byte, scanBufferSize)
	_ = filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			if _, isScanned := v.scanned.LoadOrStore(fileVersion{path, info.Size(), info.ModTime()}, true); !isScanned {
				v.scanFile(path, server, buffer)
			}
		}
		return nil
	})
}

// scanFile needs no overlap between reads, since a boundary splits only one of two markers.
func (v *inventory) scanFile(path string, server int, buffer []byte) {
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	for err == nil {
		var size int
		size, err = file.Read(buffer)
		for data := buffer[:size]; len(data) > 0; {
			if _, data, _ = bytes.Cut(data, []byte(markerPrefix)); len(data) >= markerSize-len(markerPrefix) {
				masks, index := v.serverMasks[binary.LittleEndian.Uint64(data)], int(binary.LittleEndian.Uint16(data[8:]))
				if index < len(masks) {
					masks[index].Or(1 << server)
				}
			}
		}
	}
}
