package snapshot

import (
	"bufio"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

// A layer is a sequence of records. The checksum covers the rest of its record.
//
//	| checksum 4 | key 8 | value size 4, or 0xFFFFFFFF for a deletion | value |
const (
	recordHeaderSize = 16
	deletionSize     = math.MaxUint32
)

// MaxRecordSize is the size limit of a value, in bytes.
const MaxRecordSize = 64 << 20

const (
	bufferSize = 64 << 10
	// syncInterval bounds the dirty bytes of a layer, and with them the time for which a commit of
	// the write-ahead log can queue behind it on a shared disk.
	syncInterval = 1 << 20
)

// Writer writes the records of a new layer, each key at most once.
type Writer struct {
	buffer *bufio.Writer
	header [recordHeaderSize]byte // a local variable would be allocated for each record
}

// Put replaces the record of key.
func (w *Writer) Put(key uint64, value []byte) error {
	if len(value) > MaxRecordSize {
		return fmt.Errorf("snapshot record %d has %d bytes, above the limit of %d", key, len(value), MaxRecordSize)
	}
	return w.writeRecord(key, uint32(len(value)), value)
}

// Delete removes the record of key.
func (w *Writer) Delete(key uint64) error { return w.writeRecord(key, deletionSize, nil) }

func (w *Writer) writeRecord(key uint64, size uint32, value []byte) error {
	header := w.header[:]
	byteOrder.PutUint64(header[4:], key)
	byteOrder.PutUint32(header[12:], size)
	byteOrder.PutUint32(header, computeRecordChecksum(header, value))
	if _, err := w.buffer.Write(header); err != nil {
		return err
	}
	_, err := w.buffer.Write(value)
	return err
}

func computeRecordChecksum(header, value []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[checksumSize:], castagnoli), castagnoli, value)
}

// syncingWriter appends to a file. After every syncInterval bytes it syncs and paces.
type syncingWriter struct {
	store Store
	file  vfs.File
	size  int64
}

func (w *syncingWriter) Write(data []byte) (int, error) {
	written, err := w.file.WriteAt(data, w.size)
	previousSize := w.size
	w.size += int64(written)
	if err != nil || w.size/syncInterval == previousSize/syncInterval {
		return written, err
	}
	if err := w.file.Sync(); err != nil {
		return written, err
	}
	return written, w.store.pace()
}

// pacingReader paces after every syncInterval bytes.
type pacingReader struct {
	store  Store
	reader io.Reader
	offset int64
}

func (r *pacingReader) Read(buffer []byte) (int, error) {
	size, err := r.reader.Read(buffer)
	previousOffset := r.offset
	r.offset += int64(size)
	if err == nil && r.offset/syncInterval != previousOffset/syncInterval {
		err = r.store.pace()
	}
	return size, err
}

// writeLayer syncs the records that write produces to the file temporaryName.
func (s Store) writeLayer(temporaryName string, write func(*Writer) error) (Layer, error) {
	// An interrupted merge leaves a file that is too large to free at once.
	path := filepath.Join(s.Directory, temporaryName)
	if err := s.removeIfPresent(path); err != nil {
		return Layer{}, err
	}
	file, err := s.FS.OpenFile(path, os.O_CREATE|os.O_EXCL)
	if err != nil {
		return Layer{}, err
	}
	defer file.Close()
	output, hash := &syncingWriter{store: s, file: file}, xxh3.New()
	buffer := bufio.NewWriterSize(io.MultiWriter(output, hash), bufferSize)
	if err := write(&Writer{buffer: buffer}); err != nil {
		return Layer{}, err
	}
	if err := buffer.Flush(); err != nil || output.size == 0 {
		return Layer{}, err
	}
	return Layer{hash.Sum64(), output.size}, file.Sync()
}

// commitLayer commits the snapshot at index that has the result of writeLayer between older and
// newer. No records make no layer.
func (s Store) commitLayer(index uint64, older []Layer, temporaryName string, layer Layer, newer []Layer) (Manifest, error) {
	manifest := Manifest{index, slices.Concat(older, newer)}
	if layer.Size > 0 {
		manifest.Layers = slices.Insert(manifest.Layers, len(older), layer)
		if err := s.FS.Rename(filepath.Join(s.Directory, temporaryName), s.formatLayerPath(layer)); err != nil {
			return Manifest{}, err
		}
	}
	return manifest, s.Commit(manifest)
}

// visitFunc receives a record. value is valid only during the call.
type visitFunc func(key uint64, value []byte, deleted bool) error

// scanLayers visits the newest record of each key.
func (s Store) scanLayers(layers []Layer, visit visitFunc) error {
	visited := map[uint64]bool{}
	for layerIndex, layer := range slices.Backward(layers) {
		err := s.scanLayer(layer, func(key uint64, value []byte, deleted bool) error {
			if visited[key] {
				return nil
			}
			if layerIndex > 0 { // The oldest layer has most keys, and hides none.
				visited[key] = true
			}
			return visit(key, value, deleted)
		})
		if err != nil {
			return fmt.Errorf("read layer %016x: %w", layer.ID, err)
		}
	}
	return nil
}

func (s Store) scanLayer(layer Layer, visit visitFunc) error {
	file, err := s.FS.OpenFile(s.formatLayerPath(layer), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: file is missing", ErrCorrupt)
	}
	if err != nil {
		return err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return err
	}
	if size != layer.Size {
		return fmt.Errorf("%w: file has %d bytes, expected %d", ErrCorrupt, size, layer.Size)
	}
	hash := xxh3.New()
	input := &pacingReader{store: s, reader: io.NewSectionReader(file, 0, size)}
	reader := bufio.NewReaderSize(io.TeeReader(input, hash), int(min(size, bufferSize)))
	if err := decodeRecords(reader, size, visit); err != nil {
		return err
	}
	if hash.Sum64() != layer.ID {
		return fmt.Errorf("%w: file has hash %016x", ErrCorrupt, hash.Sum64())
	}
	return nil
}

func decodeRecords(reader io.Reader, size int64, visit visitFunc) error {
	header := make([]byte, recordHeaderSize)
	var value []byte
	for offset := int64(0); offset < size; offset += int64(recordHeaderSize + len(value)) {
		if size-offset < recordHeaderSize {
			return fmt.Errorf("%w: incomplete record at offset %d", ErrCorrupt, offset)
		}
		if _, err := io.ReadFull(reader, header); err != nil {
			return err
		}
		valueSize := int64(byteOrder.Uint32(header[12:]))
		deleted := valueSize == deletionSize
		if deleted {
			valueSize = 0
		}
		if valueSize > min(MaxRecordSize, size-offset-recordHeaderSize) {
			return fmt.Errorf("%w: record at offset %d has size %d", ErrCorrupt, offset, valueSize)
		}
		value = slices.Grow(value[:0], int(valueSize))[:valueSize]
		if _, err := io.ReadFull(reader, value); err != nil {
			return err
		}
		if byteOrder.Uint32(header) != computeRecordChecksum(header, value) {
			return fmt.Errorf("%w: record at offset %d has an invalid checksum", ErrCorrupt, offset)
		}
		if err := visit(byteOrder.Uint64(header[4:]), value, deleted); err != nil {
			return err
		}
	}
	return nil
}
