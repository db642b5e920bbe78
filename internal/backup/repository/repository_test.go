package repository

import (
	"bytes"
	"hash/crc32"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/internal/cluster/bitmap"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/erasure/image"
)

var testKey = [KeySize]byte{1, 2, 3}

func createRepository(t testing.TB) (*Repository, *targettest.Memory) {
	objects := targettest.NewMemory(nil)
	r, err := OpenOrCreate(t.Context(), objects, testKey, 7)
	require.NoError(t, err)
	return r, objects
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(content)
	return content
}

// writeVolume stores one segment, in which file i has sizes[i] bytes.
func writeVolume(t testing.TB, r *Repository, generation uint64, id uint32, sizes ...int) (*Volume, *VolumeSummary) {
	writer := r.NewSegmentWriter()
	writer.Start(generation, id)
	for key, size := range sizes {
		content := generateContent(size)
		header := image.Header{Key: uint32(key), Size: int64(size), Checksum: crc32.Checksum(content, crc32.MakeTable(crc32.Castagnoli)), Name: "plain name"}
		require.NoError(t, writer.AddFile(t.Context(), header, bytes.NewReader(content)))
	}
	segment, err := writer.Finish(t.Context())
	require.NoError(t, err)
	volume := &Volume{Description: &protocol.VolumeDescription{Id: id, Secret: make([]byte, fileid.SecretSize)}, Segments: []*StoredSegment{segment}}
	summary, err := r.WriteVolume(t.Context(), generation, volume)
	require.NoError(t, err)
	return volume, summary
}

func TestOpenTellsAWrongKeyFromDamage(t *testing.T) {
	_, err := Open(t.Context(), targettest.NewMemory(nil), testKey)
	require.ErrorIs(t, err, ErrNoBackup)
	r, objects := createRepository(t)
	require.NoError(t, r.Commit(t.Context(), &Manifest{Generation: 1}))
	_, err = OpenOrCreate(t.Context(), objects, [KeySize]byte{}, 7)
	require.ErrorIs(t, err, ErrWrongKey)
	_, err = OpenOrCreate(t.Context(), objects, testKey, 8)
	require.ErrorContains(t, err, "another cluster")
	original := objects.CopyObjects()[headerName]
	for offset := range original {
		damaged := slices.Clone(original)
		damaged[offset] ^= 0x10
		for _, content := range [][]byte{damaged, original[:offset]} {
			require.NoError(t, objects.Put(t.Context(), headerName, content))
			_, err = OpenOrCreate(t.Context(), objects, testKey, 7)
			require.ErrorIs(t, err, ErrDamaged, "%s", content)
		}
	}
	require.NoError(t, objects.Delete(t.Context(), headerName))
	_, err = OpenOrCreate(t.Context(), objects, testKey, 7)
	require.ErrorContains(t, err, "is missing")
}

func TestNoChangedObjectIsRead(t *testing.T) {
	r, objects := createRepository(t)
	const firstBlockCapacity = cipherBlockSize - cipherTagSize - cipherHeaderSize
	for _, size := range []int{0, 1, firstBlockCapacity, firstBlockCapacity + 1, firstBlockCapacity + 2*(cipherBlockSize-cipherTagSize)} {
		object, err := r.WriteObject(t.Context(), "a", generateContent(size))
		require.NoError(t, err)
		content, err := r.ReadObject(t.Context(), object)
		require.NoError(t, err)
		require.Equal(t, generateContent(size), content)
		original := objects.CopyObjects()["a"]
		require.EqualValues(t, len(original), getCiphertextLength(uint64(size)))
		requireDamage := func(name string, changed []byte, cause string) {
			require.NoError(t, objects.Put(t.Context(), name, changed))
			_, err := r.ReadObject(t.Context(), &ObjectRef{Name: name, Length: uint64(size)})
			require.ErrorIs(t, err, ErrDamaged)
			require.ErrorContains(t, err, name+" is "+cause)
			require.ErrorContains(t, r.readMessage(t.Context(), name, new(Run)), name+" is truncated or corrupt")
		}
		for _, offset := range []int{0, 1, cipherHeaderSize - 1, cipherHeaderSize, cipherBlockSize, 2 * cipherBlockSize, len(original) - 1} {
			if offset < len(original) {
				requireDamage("a", original[:offset], "truncated")
				requireDamage("a", slices.Concat(original[:offset], []byte{^original[offset]}, original[offset+1:]), "corrupt")
			}
		}
		requireDamage("a", append(slices.Clone(original), 0), "corrupt")
		requireDamage("b", original, "corrupt")
	}
}

func TestFilesSpanChunks(t *testing.T) {
	r, objects := createRepository(t)
	// The header of the third file spans two chunks, and the content of the fourth does.
	sizes := []int{0, ChunkSize - 130, 5, ChunkSize + 7, 0}
	volume, summary := writeVolume(t, r, 1, 3, sizes...)
	require.EqualValues(t, len(sizes), summary.LiveCount)
	for _, content := range objects.CopyObjects() {
		require.False(t, bytes.Contains(content, []byte("plain name")))
	}
	var files []File
	require.NoError(t, r.VisitFiles(t.Context(), volume.Segments[0], volume.ListStoredKeys(), func(file File) error {
		files = append(files, file)
		return nil
	}))
	for key, size := range sizes {
		content, err := io.ReadAll(files[key].Content)
		require.NoError(t, err)
		require.True(t, bytes.Equal(generateContent(size), content), "key %d", key)
	}
	require.NoError(t, objects.Delete(t.Context(), volume.Segments[0].Name+".2"))
	require.ErrorContains(t, r.VerifySegment(t.Context(), volume.Segments[0]), ".2 is missing")
	require.NoError(t, r.VisitFiles(t.Context(), volume.Segments[0], bitmap.New([]uint32{1}), func(File) error { return nil }), "it reads only the chunks of the keys")
}

func TestWriterRefusesContentThatDiffersFromItsHeader(t *testing.T) {
	r, _ := createRepository(t)
	writer := r.NewSegmentWriter()
	require.ErrorIs(t, writer.AddFile(t.Context(), image.Header{Size: 3, Checksum: 1}, strings.NewReader("abc")), image.ErrCorrupt)
	require.ErrorIs(t, writer.AddFile(t.Context(), image.Header{Size: 4}, strings.NewReader("abc")), io.ErrUnexpectedEOF)
}

func TestOneRunCommitsAGenerationAndTheCleanupLeavesOnlyItsObjects(t *testing.T) {
	r, objects := createRepository(t)
	_, kept := writeVolume(t, r, 1, 1, 10)
	_, replaced := writeVolume(t, r, 1, 2, 10)
	first := &Manifest{Generation: 1, RunId: 1, Volumes: []*VolumeSummary{kept, replaced}}
	require.NoError(t, r.Commit(t.Context(), first))
	require.ErrorIs(t, r.Commit(t.Context(), &Manifest{Generation: 1, RunId: 2}), ErrSuperseded)
	writeVolume(t, r, 2, 1, 10)
	_, replacement := writeVolume(t, r, 2, 2, 10)
	writeVolume(t, r, 2, 2, 10)
	_, next := writeVolume(t, r, 3, 1, 10)
	second := &Manifest{Generation: 2, RunId: 3, Volumes: []*VolumeSummary{kept, replacement}}
	require.NoError(t, r.WriteProgress(t.Context(), 2, new(Progress)))
	reader, err := Open(t.Context(), objects, testKey)
	require.NoError(t, err)
	_, err = reader.ReadLastManifest(t.Context())
	require.NoError(t, err)
	require.NoError(t, r.Commit(t.Context(), second))
	require.NoError(t, r.CleanUp(t.Context(), second))
	_, err = reader.ReadVolume(t.Context(), replaced)
	require.ErrorIs(t, err, ErrSuperseded, "a replaced object is no damage")
	require.ErrorIs(t, r.Commit(t.Context(), first), ErrSuperseded)
	require.NoError(t, r.CleanUp(t.Context(), first), "a process that has paused since its commit")

	expected := []string{headerName, formatManifestName(2)}
	for _, summary := range []*VolumeSummary{kept, replacement, next} {
		names, err := r.listUsedNames(t.Context(), &Manifest{Volumes: []*VolumeSummary{summary}}, summary.Volume)
		require.NoError(t, err)
		expected = append(expected, names...)
	}
	require.ElementsMatch(t, expected, slices.Collect(maps.Keys(objects.CopyObjects())))
}

// FuzzObject stores any bytes as the header and as an encrypted object.
func FuzzObject(f *testing.F) {
	r, objects := createRepository(f)
	object, err := r.WriteObject(f.Context(), "a", []byte("content"))
	require.NoError(f, err)
	for _, content := range objects.CopyObjects() {
		f.Add(content)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Open(t.Context(), targettest.NewMemory(map[string][]byte{headerName: data}), testKey)
		require.NoError(t, objects.Put(t.Context(), "a", data))
		if content, err := r.ReadObject(t.Context(), object); err == nil {
			require.Equal(t, "content", string(content))
		}
	})
}

// FuzzVolume decodes an authentic record and segment with any plaintext.
func FuzzVolume(f *testing.F) {
	r, _ := createRepository(f)
	volume, summary := writeVolume(f, r, 1, 1, 0, 10)
	chunkName := formatChunkName(volume.Segments[0].Name, 0)
	record, err := r.ReadObject(f.Context(), summary.Record)
	require.NoError(f, err)
	chunk, err := r.ReadObject(f.Context(), &ObjectRef{Name: chunkName})
	require.NoError(f, err)
	f.Add(record, chunk)
	f.Fuzz(func(t *testing.T, record, chunk []byte) {
		_, err := r.WriteObject(t.Context(), chunkName, chunk)
		require.NoError(t, err)
		volume, err := decodeVolume(summary, record)
		for index := 0; err == nil && index < len(volume.Segments); index++ {
			err = r.VerifySegment(t.Context(), volume.Segments[index])
		}
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}

func TestDeletesTimeIsUnknownForMissingFilesWithoutOutdatedSinceMs(t *testing.T) {
	manifest := &Manifest{StartTimeMs: 9000, Volumes: []*VolumeSummary{{Volume: 1}}}
	require.EqualValues(t, 9000, manifest.GetDeletesTime().UnixMilli())
	manifest.Volumes[0].MissingCount = 1
	require.EqualValues(t, 1, manifest.GetDeletesTime().UnixMilli(), "a manifest of release 0.4.0")
	manifest.OutdatedSinceMs = 5000
	require.EqualValues(t, 5000, manifest.GetDeletesTime().UnixMilli())
}
