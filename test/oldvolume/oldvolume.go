// Package oldvolume writes SeaweedFS volume files for tests of the import, without SeaweedFS. It shares no code with
// the reader, whose own tests use files that SeaweedFS wrote.
//
//	v := oldvolume.Create(t, directory, 7, oldvolume.Options{})
//	id := v.Put(oldvolume.File{Key: 1, Cookie: 0x1234abcd, Content: content, Name: "a.jpg"})
//	v.Delete(1)
//
// Each call writes through, so an import may run meanwhile. A Volume is not safe for concurrent use.
package oldvolume

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Options configures a replica. The zero value is that of SeaweedFS 4.18 without replication.
type Options struct {
	Collection string
	// Version is 2 or 3.
	Version byte
	// Replication is SeaweedFS's three digits as a number: 2 means three copies.
	Replication byte
	// TTLMinutes is that of the superblock.
	TTLMinutes byte
	// HasWideOffsets selects the index format of builds for large disks.
	HasWideOffsets bool
	// HasMaskedChecksums selects the checksums of releases before 3.09.
	HasMaskedChecksums bool
}

// File is an upload.
type File struct {
	Key               uint64
	Cookie            uint32
	Content           []byte
	Name, ContentType string
	// ModifiedAt and AppendedAt default to the current time.
	ModifiedAt, AppendedAt time.Time
	// IsCompressed stores Content gzipped, and IsManifest marks it as a chunk manifest.
	IsCompressed, IsManifest bool
	TTLMinutes               byte
	// Headers is a JSON object.
	Headers string
}

// Volume is one replica.
type Volume struct {
	ID uint32
	// BasePath lacks the extension.
	BasePath string

	t        testing.TB
	options  Options
	revision uint16
	size     int64
	live     map[uint64]record

	isReadOnly  bool
	replication string
}

type record struct {
	offset, length int64
	bodySize       int32
	cookie         uint32
}

// Create writes an empty replica to directory.
func Create(t testing.TB, directory string, id uint32, options Options) *Volume {
	name := fmt.Sprint(id)
	if options.Collection != "" {
		name = options.Collection + "_" + name
	}
	options.Version = cmp.Or(options.Version, 3)
	v := &Volume{ID: id, BasePath: filepath.Join(directory, name), t: t, options: options}
	require.NoError(t, os.MkdirAll(directory, 0o755))
	v.createFiles(".dat", ".idx")
	return v
}

func (v *Volume) createFiles(dataExtension, indexExtension string) {
	ttlUnit := min(v.options.TTLMinutes, 1)
	superblock := []byte{v.options.Version, v.options.Replication, v.options.TTLMinutes, ttlUnit, byte(v.revision >> 8), byte(v.revision), 0, 0}
	require.NoError(v.t, errors.Join(os.WriteFile(v.BasePath+dataExtension, superblock, 0o644), os.WriteFile(v.BasePath+indexExtension, nil, 0o644)))
	v.size, v.live = int64(len(superblock)), map[uint64]record{}
}

// Put appends a file, and returns its id.
func (v *Volume) Put(file File) string {
	body, checksum := v.encodeBody(file)
	v.live[file.Key] = v.appendNeedle(".dat", ".idx", file.Key, v.encodeNeedle(file, body, checksum), int32(len(body)))
	key := bytes.TrimLeft(binary.BigEndian.AppendUint64(nil, file.Key), "\x00")
	return fmt.Sprintf("%d,%x%08x", v.ID, key, file.Cookie)
}

// Delete appends a tombstone, unless the key has no file.
func (v *Volume) Delete(key uint64) {
	if file, isLive := v.live[key]; isLive {
		v.appendNeedle(".dat", ".idx", key, v.encodeNeedle(File{Key: key, Cookie: file.cookie}, nil, 0), -1)
		delete(v.live, key)
	}
}

// Vacuum rewrites the live needles in key order.
func (v *Volume) Vacuum() {
	data, err := os.ReadFile(v.BasePath + ".dat")
	require.NoError(v.t, err)
	live := v.live
	v.revision++
	v.createFiles(".cpd", ".cpx")
	for _, key := range slices.Sorted(maps.Keys(live)) {
		v.live[key] = v.appendNeedle(".cpd", ".cpx", key, data[live[key].offset:][:live[key].length], live[key].bodySize)
	}
	// The kernel's file times lag its clock by up to a tick.
	require.NoError(v.t, os.Chtimes(v.BasePath+".cpd", time.Time{}, time.Now()))
	require.NoError(v.t, errors.Join(os.Rename(v.BasePath+".cpd", v.BasePath+".dat"), os.Rename(v.BasePath+".cpx", v.BasePath+".idx")))
}

// RebuildIndex does what "weed fix" does to a volume without deletes and wide offsets: it omits overwritten needles.
func (v *Volume) RebuildIndex() {
	var index []byte
	for _, key := range slices.Sorted(maps.Keys(v.live)) {
		index = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(index, key), uint32(v.live[key].offset/8))
		index = binary.BigEndian.AppendUint32(index, uint32(v.live[key].bodySize))
	}
	require.NoError(v.t, os.WriteFile(v.BasePath+".idx", index, 0o644))
}

// MarkReadOnly does what "volume.mark -readonly" does to the files.
func (v *Volume) MarkReadOnly() {
	v.isReadOnly = true
	v.writeInfo()
}

// ConfigureReplication does what "volume.configure.replication" does to the files, which leaves the superblock as it is.
func (v *Volume) ConfigureReplication(digits string) {
	v.replication = digits
	v.writeInfo()
}

func (v *Volume) writeInfo() {
	require.NoError(v.t, os.WriteFile(v.BasePath+".vif", fmt.Appendf(nil, `{"readOnly": %t, "replication": %q}`, v.isReadOnly, v.replication), 0o644))
}

// Damage inverts the first byte of a file's data.
func (v *Volume) Damage(key uint64) { v.FlipBits(".dat", v.live[key].offset+20, 0xff) }

// FlipBits inverts the bits of mask in one byte of the file with an extension.
func (v *Volume) FlipBits(extension string, offset int64, mask byte) {
	file, err := os.OpenFile(v.BasePath+extension, os.O_RDWR, 0)
	require.NoError(v.t, err)
	value := make([]byte, 1)
	_, readErr := file.ReadAt(value, offset)
	_, writeErr := file.WriteAt([]byte{value[0] ^ mask}, offset)
	require.NoError(v.t, errors.Join(readErr, writeErr, file.Close()))
}

func (v *Volume) encodeBody(file File) (body []byte, checksum uint32) {
	if len(file.Content) == 0 {
		return nil, 0
	}
	data, flags := file.Content, byte(0x02|0x04|0x08)
	if file.IsCompressed {
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, err := writer.Write(data)
		require.NoError(v.t, errors.Join(err, writer.Close()))
		data, flags = compressed.Bytes(), flags|0x01
	}
	if file.IsManifest {
		flags |= 0x80
	}
	fields := append([]byte{byte(len(file.Name))}, file.Name...)
	fields = append(append(fields, byte(len(file.ContentType))), file.ContentType...)
	fields = append(fields, binary.BigEndian.AppendUint64(nil, uint64(cmp.Or(file.ModifiedAt, time.Now()).Unix()))[3:]...)
	if file.TTLMinutes > 0 {
		fields, flags = append(fields, file.TTLMinutes, 1), flags|0x10
	}
	if file.Headers != "" {
		fields, flags = append(binary.BigEndian.AppendUint16(fields, uint16(len(file.Headers))), file.Headers...), flags|0x20
	}
	if checksum = crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli)); v.options.HasMaskedChecksums {
		checksum = bits.RotateLeft32(checksum, 17) + 0xa282ead8
	}
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(data))), data, []byte{flags}, fields), checksum
}

func (v *Volume) encodeNeedle(file File, body []byte, checksum uint32) []byte {
	needle := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, file.Cookie), file.Key)
	needle = append(binary.BigEndian.AppendUint32(needle, uint32(len(body))), body...)
	if needle = binary.BigEndian.AppendUint32(needle, checksum); v.options.Version == 3 {
		needle = binary.BigEndian.AppendUint64(needle, uint64(cmp.Or(file.AppendedAt, time.Now()).UnixNano()))
	}
	return append(needle, make([]byte, 8-len(needle)%8)...)
}

func (v *Volume) appendNeedle(dataExtension, indexExtension string, key uint64, needle []byte, bodySize int32) record {
	appended := record{offset: v.size, length: int64(len(needle)), bodySize: bodySize, cookie: binary.BigEndian.Uint32(needle)}
	entry := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, key), uint32(v.size/8))
	if v.options.HasWideOffsets {
		entry = append(entry, byte(v.size/8>>32))
	}
	v.appendBytes(dataExtension, needle)
	v.appendBytes(indexExtension, binary.BigEndian.AppendUint32(entry, uint32(bodySize)))
	v.size += appended.length
	return appended
}

// SkipBytes leaves a hole in the .dat file, as garbage would. size is a multiple of 8.
func (v *Volume) SkipBytes(size int64) {
	v.size += size
	require.NoError(v.t, os.Truncate(v.BasePath+".dat", v.size))
}

func (v *Volume) appendBytes(extension string, data []byte) {
	file, err := os.OpenFile(v.BasePath+extension, os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(v.t, err)
	_, err = file.Write(data)
	require.NoError(v.t, errors.Join(err, file.Close()))
}
