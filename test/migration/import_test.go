package migration

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/seaweed/importer"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/oldvolume"
)

const fixtures = "../../internal/seaweed/format/testdata/"

func TestImport(t *testing.T) {
	t.Parallel()
	s := startSite(t, 4)
	for name, test := range map[string]func(*testing.T, *site){
		"answers as SeaweedFS did":                      testFixtures,
		"refuses by name":                               testRefusals,
		"keeps expiry times":                            testImportedExpiry,
		"follows changes of an expiry":                  testChangedExpiry,
		"imports overwrites of a dropped import volume": testOverwriteAfterDroppedPart,
		"expires empty files":                           testExpiryOfEmptyFile,
		"joins private chunks":                          testPrivateChunks,
		"waits while a replica takes deletes":           testReadOnlyVolumeThatTakesDeletes,
		"keeps collections":                             testImportedCollections,
		"picks up later changes":                        testLaterChanges,
		"merges replicas":                               testDifferingReplicas,
		"orders unequal revisions":                      testUnequalRevisions,
		"repairs damage":                                testDamage,
		"deletes chunks with their file":                testDeleteOfChunks,
		"streams large files":                           testLargeFiles,
		"resumes, and runs many times":                  testKillAndConcurrency,
		"keeps deletes through Smalti":                  testDeletesAreFinal,
		"reports changed attributes":                    testChangedAttributes,
		"names the cause of bad input":                  testBadInput,
		"waits for the chunks' volumes":                 testMissingChunks,
		"serves no writable volume":                     testWritableSource,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, s)
		})
	}
}

func testFixtures(t *testing.T, s *site) {
	directories := []string{fixtures + "a", fixtures + "b", fixtures + "before-vacuum"}
	// The outdated replica has a file that the others have deleted after their vacuum.
	require.Equal(t, "4,21cccccccc", s.runImport(t, cli.ExitRefused, append(directories, "--dry-run")...).refusals[0].ID)
	directories = slices.Clip(append(directories, "--live-ids", writeLiveIDs(t, "4,26cccccccc")))
	plan := s.runImport(t, 0, append(directories, "--dry-run", "--metadata", "127.0.0.1:1")...)
	first := s.runImport(t, 0, append(directories, "--read-back")...)
	require.Equal(t, plan.summary.Counts, first.summary.Counts)
	require.ElementsMatch(t, plan.manifests, first.manifests)
	require.Equal(t, []string{"3,10bbbbbbb0", "2,11bbbbbbb1", "4,12bbbbbbb2"}, first.manifests[0].Chunks)
	require.Zero(t, s.runImport(t, 0, directories...).summary.SavedCount)

	answers, err := os.ReadFile(fixtures + "answers.tsv")
	require.NoError(t, err)
	for line := range strings.Lines(string(answers)) {
		answer := strings.Split(strings.TrimSpace(line), "\t")
		id, contentType, disposition, modifiedAt, digest := answer[0], answer[2], answer[3], answer[4], answer[5]
		status, header, content := s.send(t, http.MethodGet, id)
		if require.Equal(t, answer[1], fmt.Sprint(status), id); status != http.StatusOK {
			continue
		}
		require.Equal(t, digest, fmt.Sprintf("%x", sha256.Sum256(content)), id)
		if disposition != "" {
			require.Equal(t, disposition, header.Get("Content-Disposition"), id)
			expectedTime, err := http.ParseTime(modifiedAt)
			require.NoError(t, err)
			actualTime, err := http.ParseTime(header.Get("Last-Modified"))
			require.NoError(t, err)
			require.WithinDuration(t, expectedTime, actualTime, time.Second, id) // Each replica reads its own clock.
		}
		if contentType != "application/octet-stream" {
			require.Contains(t, header.Get("Content-Type"), contentType, id)
		}
	}
	s.requireFiles(t, map[string]string{"2,01aaaaaaa2": notFound})
}

func testRefusals(t *testing.T, s *site) {
	r := s.runImport(t, cli.ExitRefused, fixtures+"refused")
	require.Equal(t, []int{1, 1}, []int{r.summary.RefusedVolumeCount, r.summary.RefusedCount})
	for _, expected := range []string{"cold_7: the volume is erasure-coded", `{"Owner":"alice"}`} {
		require.Contains(t, fmt.Sprint(r.refusals), expected)
	}
	s.requireFiles(t, map[string]string{"6,31dddddddd": unavailable, "6,32dddddddd": unavailable})
	s.runImport(t, cli.ExitRefused, fixtures+"refused", "--switch")
	// SeaweedFS saved this file with a TTL of three years.
	expiringContent := "expires\n"
	if time.Since(time.Unix(1799408547, 0)) > 3*365*24*time.Hour {
		expiringContent = notFound
	}
	s.requireFiles(t, map[string]string{"6,31dddddddd": "kept\n", "6,32dddddddd": expiringContent, "6,33dddddddd": notFound})

	a := s.createReplicas(t, 1)[0]
	expired := a.Put(oldvolume.File{Key: 1, Content: []byte("a"), TTLMinutes: 1, AppendedAt: time.Now().Add(-time.Hour)})
	expiring := a.Put(oldvolume.File{Key: 2, Content: []byte("b"), TTLMinutes: 255, Headers: `{"A":"b"}`})
	require.Len(t, s.runImport(t, cli.ExitRefused, a.directory, "--drop", "ttl").refusals, 1)
	s.runImport(t, 0, a.directory, "--drop", "ttl,headers")
	s.requireFiles(t, map[string]string{expired: notFound, expiring: "b"})

	oldvolume.Create(t, a.directory, firstVolumeID, oldvolume.Options{})
	require.Contains(t, s.runImport(t, cli.ExitRefused, a.directory).refusals[0].Cause, "not reserved")
	s.runImport(t, 0, a.directory, "--volumes", fmt.Sprintf("1,%d-999", a.ID))

	otherCluster := t.TempDir()
	oldvolume.Create(t, otherCluster, a.ID, oldvolume.Options{Collection: "other"}).Put(oldvolume.File{Key: 3, Content: []byte("c")})
	require.Contains(t, s.runImport(t, cli.ExitRefused, otherCluster).refusals[0].Cause, "collection")

	otherCluster = t.TempDir()
	vacuumed := oldvolume.Create(t, otherCluster, a.ID, oldvolume.Options{})
	vacuumed.Put(oldvolume.File{Key: 3, Content: []byte("c")})
	vacuumed.Vacuum()
	require.Contains(t, s.runImport(t, cli.ExitRefused, otherCluster).refusals[0].Cause, "one cluster")
	s.requireFiles(t, map[string]string{expiring: "b"})
}

func testWritableSource(t *testing.T, s *site) {
	a := s.createReplicas(t, 1)[0]
	kept, deleted := put(1, "kept", a), put(2, "deleted", a)
	s.requireFiles(t, map[string]string{kept: unavailable})
	require.Equal(t, importer.StateCopied, s.runLiveImport(t, cli.ExitRefused, a.directory).volumes[0].State)
	a.Delete(2)
	late := put(3, "late", a)
	s.requireFiles(t, map[string]string{kept: unavailable, deleted: unavailable, late: unavailable})
	require.Equal(t, 1, s.runLiveImport(t, 0, a.directory, "--source-stopped").summary.SavedCount)
	s.requireFiles(t, map[string]string{kept: "kept", deleted: notFound, late: "late"})
}

func testLaterChanges(t *testing.T, s *site) {
	a := s.createReplicas(t, 1)[0]
	expected, ids := map[string]string{}, map[uint64]string{}
	write := func(key uint64, content string) {
		ids[key] = put(key, content, a)
		expected[ids[key]] = content
	}
	remove := func(key uint64) {
		a.Delete(key)
		expected[ids[key]] = notFound
	}
	requirePass := func(savedCount, deletedCount int) {
		t.Helper()
		summary := s.runImport(t, 0, a.directory).summary
		require.Equal(t, []int{savedCount, deletedCount}, []int{summary.SavedCount, summary.DeletedCount})
		s.requireFiles(t, expected)
	}
	requirePass(0, 0)
	for key := range uint64(6) {
		write(key+1, "first")
	}
	requirePass(6, 0)
	write(1, "overwritten")
	remove(2)
	remove(3)
	write(7, "new")
	requirePass(2, 2)
	write(2, "rewritten")
	requirePass(1, 0)
	// A vacuum hides all of these from the index.
	write(3, "rewritten")
	write(4, "other")
	remove(5)
	remove(7)
	a.Vacuum()
	requirePass(2, 2)
	requirePass(0, 0)
}

// forEachOrder imports two replicas together, and one after the other in both orders.
func (s *site) forEachOrder(t *testing.T, prepare func(a, b oldReplica) (expected map[string]string, flags []string)) {
	for _, passes := range [][][]int{{{0, 1}}, {{0}, {1}, {0}}, {{1}, {0}, {1}}} {
		replicas := s.createReplicas(t, 2)
		expected, flags := prepare(replicas[0], replicas[1])
		for passIndex, indexes := range passes {
			var directories []string
			for _, index := range indexes {
				directories = append(directories, replicas[index].directory)
			}
			exitCode := 0
			if passIndex == 0 && len(indexes) == 1 {
				exitCode = cli.ExitRefused // The other replica is not imported yet.
			}
			require.Empty(t, s.runImport(t, exitCode, append(directories, flags...)...).refusals)
		}
		s.requireFiles(t, expected)
	}
}

func testDifferingReplicas(t *testing.T, s *site) {
	s.forEachOrder(t, func(a, b oldReplica) (map[string]string, []string) {
		expected := map[string]string{put(1, "only a", a): "only a", put(2, "only b", b): "only b", put(3, "deleted", a, b): notFound}
		a.Delete(3)
		put(4, "old", a, b)
		expected[put(4, "new", b)] = "new"
		put(5, "old", a, b)
		a.Delete(5)
		b.Delete(5)
		expected[put(5, "rewritten", a)] = "rewritten"
		liveIDs := slices.DeleteFunc(slices.Collect(maps.Keys(expected)), func(id string) bool { return expected[id] == notFound })
		host, err := os.Hostname()
		require.NoError(t, err)
		return expected, []string{"--live-ids", writeLiveIDs(t, liveIDs...), "--prefer-replica", host + ":" + b.directory}
	})
}

func writeLiveIDs(t *testing.T, ids ...string) (path string) {
	path = filepath.Join(t.TempDir(), "ids.txt")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(ids, "\n")+"\n"), 0o644))
	return path
}

func testUnequalRevisions(t *testing.T, s *site) {
	s.forEachOrder(t, func(a, b oldReplica) (map[string]string, []string) {
		expected := map[string]string{put(2, "deleted later", a, b): notFound}
		put(3, "old", a, b)
		put(4, "old", a, b)
		expected[put(3, "failed overwrite", a)] = "old"
		a.Vacuum()
		b.Delete(2)
		expected[put(4, "after the vacuum", b)] = "after the vacuum"
		id := put(5, "after the vacuum", b)
		expected[id] = "after the vacuum"
		host, err := os.Hostname()
		require.NoError(t, err)
		return expected, []string{"--live-ids", writeLiveIDs(t, id), "--prefer-replica", host + ":" + b.directory}
	})
	// With two replicas, a vacuumed delete cannot be told from a lost upload. Every order refuses the file, and "rm" ends that.
	for _, passes := range [][][]int{{{0, 1}}, {{0}, {1}}, {{1}, {0}}} {
		replicas := s.createReplicas(t, 2)
		id, keptID := put(1, "vacuumed", replicas...), put(2, "kept", replicas...)
		replicas[0].Delete(1)
		replicas[0].Vacuum()
		var directories []string
		for _, index := range passes[len(passes)-1] {
			directories = append(directories, replicas[index].directory)
		}
		for _, replica := range replicas {
			replica.MarkReadOnly()
		}
		if len(passes) > 1 {
			require.False(t, s.runImport(t, cli.ExitRefused, replicas[passes[0][0]].directory).volumes[0].IsRemovable)
		}
		for range 2 {
			require.Equal(t, id, s.runImport(t, cli.ExitRefused, directories...).refusals[0].ID)
		}
		s.RunCommand("rm", id)
		require.True(t, s.runImport(t, 0, directories...).volumes[0].IsRemovable)
		s.requireFiles(t, map[string]string{id: notFound, keptID: "kept"})
	}

	// One replica has lost either the upload or the delete, and a second that lacks the file may have lost the upload too.
	replicas := s.createReplicas(t, 3)
	a, b, stale := replicas[0], replicas[1], replicas[2]
	id := put(1, "vacuumed", stale)
	keptID := put(2, "kept", replicas...)
	a.Vacuum()
	b.Vacuum()
	s.runImport(t, cli.ExitRefused, a.directory, stale.directory)
	require.Equal(t, id, s.runImport(t, cli.ExitRefused, b.directory).refusals[0].ID)
	s.requireFiles(t, map[string]string{id: unavailable})
	s.runImport(t, 0, a.directory, "--live-ids", writeLiveIDs(t, keptID))
	s.requireFiles(t, map[string]string{id: notFound})

	// No later key shows that the vacuumed replicas were in service for this upload.
	replicas = s.createReplicas(t, 3)
	id = put(1, "deleted or missed", replicas[2])
	replicas[0].Vacuum()
	replicas[1].Vacuum()
	require.Equal(t, id, s.runImport(t, cli.ExitRefused, replicas[0].directory, replicas[1].directory, replicas[2].directory).refusals[0].ID)
}

func testDamage(t *testing.T, s *site) {
	replicas := s.createReplicas(t, 3)
	a, b, c := replicas[0], replicas[1], replicas[2]
	first, second := put(1, "one", a, b), put(2, "two", a, b)
	a.Vacuum() // The refusal must not pass for a delete that b has missed.
	a.Damage(1)
	b.Damage(2)
	require.Equal(t, first, s.runImport(t, cli.ExitRefused, a.directory).refusals[0].ID)
	s.requireFiles(t, map[string]string{first: unavailable, second: unavailable})
	require.NoError(t, os.Truncate(c.BasePath+".dat", 0))
	s.runImport(t, cli.ExitRefused, c.directory)
	require.Len(t, s.runImport(t, 0, a.directory, b.directory, c.directory, "--switch").warnings, 2)
	s.requireFiles(t, map[string]string{first: "one", second: "two"})

	// An intact copy of an earlier version does not replace a damaged one.
	replicas = s.createReplicas(t, 2)
	put(1, "old", replicas...)
	put(1, "new", replicas[0])
	replicas[0].Damage(1)
	require.Contains(t, s.runImport(t, cli.ExitRefused, replicas[0].directory, replicas[1].directory).refusals[0].Cause, "earlier version")
}

func putManifest(replica oldReplica, key uint64, chunkSize int, chunkIDs ...string) string {
	var chunks []string
	for index, id := range chunkIDs {
		chunks = append(chunks, fmt.Sprintf(`{"fid": %q, "offset": %d, "size": %d}`, id, index*chunkSize, chunkSize))
	}
	text := fmt.Appendf(nil, `{"size": %d, "chunks": [%s]}`, len(chunks)*chunkSize, strings.Join(chunks, ","))
	return replica.Put(oldvolume.File{Key: key, Content: text, IsManifest: true})
}

func testLargeFiles(t *testing.T, s *site) {
	a := s.createReplicas(t, 1)[0]
	noise, text := makeNoise(17<<20), bytes.Repeat([]byte("compressible\n"), 1<<20)
	chunk := put(1, string(noise[:3<<20]), a)
	expected := map[string]string{
		a.Put(oldvolume.File{Key: 2, Content: noise}):                    string(noise),
		a.Put(oldvolume.File{Key: 3, Content: text, IsCompressed: true}): string(text),
		putManifest(a, 4, 3<<20, chunk, chunk, chunk):                    strings.Repeat(string(noise[:3<<20]), 3),
	}
	start := time.Now()
	s.runImport(t, 0, a.directory, "--read-back", "--disk-rate", "19MiB")
	require.GreaterOrEqual(t, time.Since(start), time.Second)
	s.requireFiles(t, expected)
}

func testMissingChunks(t *testing.T, s *site) {
	a, b := s.createReplicas(t, 1)[0], s.createReplicas(t, 1)[0]
	chunk, deletedChunk := put(1, "abc", b), put(2, "def", b)
	b.Delete(2)
	complete, broken, wrongSize := putManifest(a, 3, 3, chunk, chunk), putManifest(a, 4, 3, chunk, deletedChunk), putManifest(a, 5, 2, chunk)
	r := s.runImport(t, cli.ExitRefused, a.directory, b.directory)
	require.Equal(t, []string{broken, wrongSize}, []string{r.refusals[0].ID, r.refusals[1].ID})
	require.Contains(t, r.refusals[0].Cause, deletedChunk)
	s.RunCommand("rm", broken, wrongSize)
	s.runImport(t, 0, a.directory)
	s.requireFiles(t, map[string]string{complete: "abcabc", broken: notFound, wrongSize: notFound})
}

func testDeleteOfChunks(t *testing.T, s *site) {
	// With four servers, some of these volumes have no replica at the one that takes the delete.
	var chunks, directories []string
	expected := map[string]string{}
	for range 6 {
		replica := s.createReplicas(t, 1)[0]
		directories = append(directories, replica.directory)
		expected[put(100, "other", replica)] = "other"
		for key := range uint64(50) {
			chunks = append(chunks, put(key+1, "abc", replica))
			expected[chunks[len(chunks)-1]] = notFound
		}
	}
	a := s.createReplicas(t, 1)[0]
	id, sharing := putManifest(a, 1, 3, chunks...), putManifest(a, 2, 3, chunks[0])
	expected[id], expected[sharing] = notFound, "abc"
	directories = append(directories, a.directory)
	s.runImport(t, 0, directories...)
	s.runImport(t, 0, directories...) // It deletes what no entry refers to.
	s.RunCommand("rm", chunks[1])
	s.RunCommand("rm", id)
	s.RunCommand("rm", id)
	s.requireFiles(t, expected)
}

func testKillAndConcurrency(t *testing.T, s *site) {
	const fileCount = 1500
	replicas, expected := s.createReplicas(t, 2), map[string]string{}
	for key := range uint64(fileCount) {
		if id := put(key+1, fmt.Sprint(key), replicas...); key%50 == 0 {
			expected[id] = fmt.Sprint(key)
		}
	}
	killed := s.NewCommand("import", replicas[0].directory)
	require.NoError(t, killed.Start())
	cluster.WaitUntil(t, time.Minute, "the import has begun", func() bool {
		_, _, body := s.send(t, http.MethodGet, fmt.Sprintf("%d,01c00c1e00", replicas[0].ID))
		return strings.Contains(string(body), "has not finished")
	})
	_, _ = killed.Process.Kill(), killed.Wait() // It may have finished.

	var commands []*exec.Cmd
	for _, replica := range append(replicas, replicas[0]) {
		command := s.NewCommand("import", "--switch", replica.directory)
		command.Stdout, command.Stderr = new(bytes.Buffer), new(bytes.Buffer)
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	for _, command := range commands {
		require.NoError(t, command.Wait(), "%s", command.Stderr)
		require.Contains(t, fmt.Sprint(command.Stdout), fmt.Sprintf("switched, %d files", fileCount))
	}
	s.requireFiles(t, expected)
}

func testDeletesAreFinal(t *testing.T, s *site) {
	a := s.createReplicas(t, 1)[0]
	id := put(1, "first", a)
	s.runImport(t, 0, a.directory)
	status, _, _ := s.send(t, http.MethodDelete, id)
	require.Equal(t, http.StatusAccepted, status)
	for _, change := range []func(){func() {}, a.Vacuum, func() { put(1, "second", a) }} {
		change()
		require.Zero(t, s.runImport(t, 0, a.directory).summary.FileCount)
		s.requireFiles(t, map[string]string{id: notFound})
	}
}

func testChangedAttributes(t *testing.T, s *site) {
	a := s.createReplicas(t, 1)[0]
	a.Put(oldvolume.File{Key: 1, Content: []byte("a"), Name: "a\nb", ContentType: "no type", ModifiedAt: time.Now().Add(time.Hour)})
	require.Len(t, s.runImport(t, 0, a.directory).warnings, 3)
}

func testBadInput(t *testing.T, s *site) {
	for cause, arguments := range map[string][]string{
		"found no SeaweedFS volume": {t.TempDir()},
		"no such file":              {t.TempDir() + "/absent"},
		"is not a directory":        {fixtures + "a/1.dat"},
		"ascending range":           {fixtures + "a", "--volumes", "5-1"},
	} {
		command := s.NewCommand(append([]string{"import"}, arguments...)...)
		output, _ := command.CombinedOutput()
		require.Equal(t, cli.ExitUsage, command.ProcessState.ExitCode(), cause)
		require.Contains(t, string(output), cause)
	}
}

func TestForwardedVolumeSwitchesAfterItsLastReadOnlyReplica(t *testing.T) {
	t.Parallel()
	s := startSite(t, 3)
	// This old cluster has no volume, so only a switched one has files.
	master := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"volumeOrFileId": "0", "error": "not found"}`, http.StatusNotFound)
	}))
	defer master.Close()
	s.RunCommand("admin", "forward", master.URL)
	requireState := func(state string, isRemovable bool, exitCode int, arguments ...string) {
		t.Helper()
		result := s.runLiveImport(t, exitCode, arguments...).volumes[0]
		require.Equal(t, []any{state, isRemovable}, []any{result.State, result.IsRemovable})
	}
	replicas := s.createReplicas(t, 2)
	a, b := replicas[0], replicas[1]
	kept, deleted := put(1, "kept", a, b), put(2, "deleted", a, b)
	s.runLiveImport(t, cli.ExitUsage, a.directory, "--source-stopped")
	a.Damage(1)
	a.MarkReadOnly()
	requireState(importer.StateCopied, false, cli.ExitRefused, a.directory)
	requireState(importer.StateCopied, false, 0, b.directory)
	requireState(importer.StateCopied, false, 0, a.directory)
	b.Delete(2)
	b.MarkReadOnly()
	requireState(importer.StateCopied, false, cli.ExitRefused, b.directory)
	requireState(importer.StateSwitched, true, 0, b.directory, "--live-ids", writeLiveIDs(t, kept))
	requireState(importer.StateSwitched, true, 0, a.directory)
	s.requireFiles(t, map[string]string{kept: "kept", deleted: notFound})

	lone := s.createReplicas(t, 3)[0]
	id := put(1, "forced", lone)
	requireState(importer.StateSwitched, false, 0, lone.directory, "--switch")
	s.requireFiles(t, map[string]string{id: "forced"})
}
