package format

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"mime"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/oldvolume"
)

func copyFixture(t *testing.T, name string) string {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", name))))
	return directory
}

func openVolume(t *testing.T, volumeID uint32, directories ...string) (*Replica, error) {
	locations, err := FindReplicas(directories)
	require.NoError(t, err)
	locations = slices.DeleteFunc(locations, func(location Location) bool { return location.VolumeID != volumeID })
	require.Len(t, locations, 1)
	replica, err := OpenReplica(locations[0])
	if err == nil {
		t.Cleanup(func() { replica.Close() })
	}
	return replica, err
}

func mustOpenVolume(t *testing.T, volumeID uint32, directories ...string) *Replica {
	replica, err := openVolume(t, volumeID, directories...)
	require.NoError(t, err)
	return replica
}

type storedFile struct {
	*Needle
	content []byte
	err     error
}

// readFiles returns the live files by key.
func readFiles(replica *Replica) map[uint64]storedFile {
	files := map[uint64]storedFile{}
	for run := range replica.SplitIntoRuns(slices.DeleteFunc(slices.Clone(replica.Entries()), Entry.IsDeleted)) {
		run.Load()
		for _, entry := range run.Entries {
			var content bytes.Buffer
			needle, err := run.ReadNeedle(entry)
			if err == nil {
				_, _, err = needle.CopyContent(&content)
			}
			files[entry.Key] = storedFile{needle, content.Bytes(), err}
		}
	}
	return files
}

func rewriteFile(t *testing.T, path string, change func([]byte) []byte) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, change(content), 0o644))
}

func TestFilesEqualTheAnswersOfSeaweedFS(t *testing.T) {
	answers, err := os.ReadFile("testdata/answers.tsv")
	require.NoError(t, err)
	for server, volumeIDs := range map[string][]uint32{"a": {1, 2, 3, 4}, "b": {2, 3, 4}} {
		files := map[string]storedFile{}
		for _, volumeID := range volumeIDs {
			for key, file := range readFiles(mustOpenVolume(t, volumeID, "testdata/"+server)) {
				require.NoError(t, file.err)
				files[fmt.Sprintf("%d,%02x%08x", volumeID, key, file.Cookie)] = file
			}
		}
		for line := range strings.Lines(string(answers)) {
			answer := strings.Split(strings.TrimSpace(line), "\t")
			id, status, disposition, modifiedAt, digest := answer[0], answer[1], answer[3], answer[4], answer[5]
			file, isLive := files[id]
			delete(files, id)
			require.Equal(t, status == "200" && (server == "a" || id[0] != '1'), isLive, id)
			if !isLive || file.IsManifest() {
				continue
			}
			require.Equal(t, digest, fmt.Sprintf("%x", sha256.Sum256(file.content)), id)
			if len(file.content) > 0 {
				_, parameters, err := mime.ParseMediaType(disposition)
				require.NoError(t, err)
				require.Equal(t, parameters["filename"], file.Name)
				if server == "a" { // A copy may be a second later.
					require.Equal(t, modifiedAt, time.Unix(file.ModifiedAt, 0).UTC().Format(http.TimeFormat))
				}
			}
		}
		require.Empty(t, files)
	}
}

func TestReplicaHasItsProperties(t *testing.T) {
	version2, version3 := mustOpenVolume(t, 1, "testdata/a"), mustOpenVolume(t, 2, "testdata/a")
	require.Equal(t, []int{1, 2}, []int{version2.CopyCount, version3.CopyCount})
	require.Zero(t, readFiles(version2)[1].AppendedAt)
	require.InDelta(t, readFiles(version3)[2].ModifiedAt, readFiles(version3)[2].AppendedAt/1e9, 2)
	require.Equal(t, "image/jpeg", readFiles(version2)[1].ContentType)
	for key, counts := range map[uint64][2]uint16{1: {0, 1}, 7: {0, 2}, 8: {1, 0}, 9: {1, 1}} {
		entry, _ := version3.FindEntry(key)
		require.Equal(t, counts, [2]uint16{entry.DeleteCount, entry.WriteCount}, "key %d", key)
	}
	require.Equal(t, "my_pics", mustOpenVolume(t, 3, "testdata/a").Collection)
	require.EqualValues(t, 1, mustOpenVolume(t, 4, "testdata/a").Revision)

	const threeYears = 3 * 365 * 24 * time.Hour
	require.Equal(t, threeYears, mustOpenVolume(t, 5, "testdata/refused").TTL)
	files := readFiles(mustOpenVolume(t, 6, "testdata/refused"))
	require.Equal(t, []time.Duration{0, threeYears}, []time.Duration{files[0x31].TTL, files[0x32].TTL})
	require.JSONEq(t, `{"Owner": "alice"}`, string(files[0x33].Headers))
}

func TestManifestsHaveTheirChunksInOrder(t *testing.T) {
	files := readFiles(mustOpenVolume(t, 3, "testdata/a"))
	for _, key := range []uint64{0x13, 0x14} {
		manifest, err := files[key].ReadManifest()
		require.NoError(t, err)
		require.Equal(t, []Chunk{{"3,10bbbbbbb0", 0, 2000}, {"2,10bbbbbbb1_1", 2000, 3892}, {"4,12bbbbbbb2", 5892, 500}}, manifest.Chunks)
	}
	for text, cause := range map[string]string{
		`{"size": 9, "chunks": [{"size": 4}, {"offset": 5, "size": 4}]}`: "expected offset 4",
		`{"chunks": [{"size": -4}]}`:                                     "size -4",
		`[`:                                                              "parse the chunk manifest",
	} {
		directory := t.TempDir()
		oldvolume.Create(t, directory, 1, oldvolume.Options{}).Put(oldvolume.File{Key: 1, Content: []byte(text), IsManifest: true})
		_, err := readFiles(mustOpenVolume(t, 1, directory))[1].ReadManifest()
		require.ErrorContains(t, err, cause)
	}
}

func TestWideOffsetsAndMaskedChecksums(t *testing.T) {
	// With 16 entries of 17 bytes, the length of the index fits both entry sizes.
	for _, fileCount := range []uint64{1, 2, 16, 100} {
		directory := t.TempDir()
		volume := oldvolume.Create(t, directory, 1, oldvolume.Options{HasWideOffsets: true, HasMaskedChecksums: true})
		for key := range fileCount {
			if key == 8 {
				volume.SkipBytes(33 << 30)
			}
			volume.Put(oldvolume.File{Key: key + 1, Content: fmt.Append(nil, key+1)})
		}
		files := readFiles(mustOpenVolume(t, 1, directory))
		require.Len(t, files, int(fileCount))
		for key, file := range files {
			require.NoError(t, file.err)
			require.Equal(t, fmt.Sprint(key), string(file.content))
		}
	}
}

func TestDamageCostsOnlyItsFiles(t *testing.T) {
	directory := copyFixture(t, "a")
	rewriteFile(t, directory+"/2.dat", func(data []byte) []byte {
		data[100] ^= 1
		return data[:len(data)-40]
	})
	var damagedKeys []uint64
	for key, file := range readFiles(mustOpenVolume(t, 2, directory)) {
		if file.err != nil {
			require.ErrorIs(t, file.err, ErrDamaged)
			damagedKeys = append(damagedKeys, key)
		}
	}
	require.ElementsMatch(t, []uint64{1, 0x11}, damagedKeys)
}

func TestDamagedContentNeverReachesItsEnd(t *testing.T) {
	directory := t.TempDir()
	volume := oldvolume.Create(t, directory, 1, oldvolume.Options{})
	volume.Put(oldvolume.File{Key: 1, Content: make([]byte, MaxLoadSize+1)})
	volume.Damage(1)
	file := readFiles(mustOpenVolume(t, 1, directory))[1]
	require.ErrorIs(t, file.err, ErrDamaged)
	require.LessOrEqual(t, len(file.content), MaxLoadSize)
}

func TestNeedlesAfterTheEndOfTheIndexCount(t *testing.T) {
	directory := copyFixture(t, "a")
	expected := mustOpenVolume(t, 2, directory).Entries()
	// The first 6 entries, the last of which is an empty file, remain. A part of the next and zeros may follow.
	for _, tail := range [][]byte{nil, {0, 0, 0}, make([]byte, 32)} {
		rewriteFile(t, directory+"/2.idx", func(index []byte) []byte { return append(index[:6*narrowEntrySize], tail...) })
		require.Equal(t, expected, mustOpenVolume(t, 2, directory).Entries())
	}
}

func TestRefusalsNameTheCause(t *testing.T) {
	write := func(name, content string) func(string) error {
		return func(directory string) error { return os.WriteFile(directory+name, []byte(content), 0o644) }
	}
	remove := func(name string) func(string) error {
		return func(directory string) error { return os.Remove(directory + name) }
	}
	for cause, changes := range map[string][]func(string) error{
		"incomplete":           {write("/4.note", "")},
		"remote storage":       {remove("/4.dat"), write("/4.vif", `{"files": [{"backendType": "s3"}]}`)},
		".dat file is missing": {remove("/4.dat")},
		".idx file is missing": {remove("/4.idx")},
		"needle version is 1":  {write("/4.dat", "\x01\x00\x00\x00\x00\x00\x00\x00")},
		"read the superblock":  {write("/4.dat", "")},
		"does not describe":    {func(directory string) error { return os.Rename(directory+"/2.idx", directory+"/4.idx") }},
	} {
		directory := copyFixture(t, "a")
		for _, change := range changes {
			require.NoError(t, change(directory))
		}
		_, err := openVolume(t, 4, directory)
		require.ErrorContains(t, err, cause)
		require.ErrorContains(t, err, "/4: ")
	}
	_, err := openVolume(t, 7, "testdata/refused")
	require.ErrorContains(t, err, "cold_7: the volume is erasure-coded, and the directories have 0 complete shards")
}

func TestSnapshotOutlivesAVacuum(t *testing.T) {
	directory, vacuumed := copyFixture(t, "before-vacuum"), copyFixture(t, "a")
	replica := mustOpenVolume(t, 4, directory)
	expected := readFiles(replica)

	require.NoError(t, os.Rename(vacuumed+"/4.dat", directory+"/4.cpd"))
	require.NoError(t, os.Rename(vacuumed+"/4.idx", directory+"/4.cpx"))
	require.Zero(t, mustOpenVolume(t, 4, directory).Revision)
	require.True(t, replica.IsCurrent())

	require.NoError(t, os.Rename(directory+"/4.cpd", directory+"/4.dat"))
	_, err := openVolume(t, 4, directory)
	require.ErrorIs(t, err, errVacuumCommit)
	require.False(t, replica.IsCurrent())

	require.NoError(t, os.Rename(directory+"/4.cpx", directory+"/4.idx"))
	require.EqualValues(t, 1, mustOpenVolume(t, 4, directory).Revision)
	for key, file := range readFiles(replica) {
		require.Equal(t, expected[key].content, file.content)
	}
}

func TestIndexInAnotherDirectory(t *testing.T) {
	directory, indexDirectory := copyFixture(t, "a"), t.TempDir()
	require.NoError(t, os.Rename(directory+"/my_pics_3.idx", indexDirectory+"/my_pics_3.idx"))
	require.Len(t, mustOpenVolume(t, 3, indexDirectory, directory, directory+"/").Entries(), 3)
}

func FuzzReplica(f *testing.F) {
	for _, name := range []string{"a/1", "a/4", "a/my_pics_3", "b/2", "refused/6"} {
		data, err := os.ReadFile("testdata/" + name + ".dat")
		require.NoError(f, err)
		index, err := os.ReadFile("testdata/" + name + ".idx")
		require.NoError(f, err)
		f.Add(data, index)
	}
	f.Fuzz(func(t *testing.T, data, index []byte) {
		replica := &Replica{data: io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))}
		if replica.load(io.NewSectionReader(bytes.NewReader(index), 0, int64(len(index))), volumeInfo{}, false) != nil {
			return
		}
		for key, file := range readFiles(replica) {
			if file.err != nil {
				require.ErrorIs(t, file.err, ErrDamaged)
				continue
			}
			require.Equal(t, key, file.Key)
			require.True(t, file.isCompressed() || bytes.Contains(data, file.content))
			if manifest, err := file.ReadManifest(); err == nil {
				require.GreaterOrEqual(t, manifest.Size, int64(0))
			}
		}
	})
}
