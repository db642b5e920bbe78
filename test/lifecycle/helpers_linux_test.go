// Package lifecycle tests repair, moves, compaction and recovery of volume
// servers on real processes. "make test-lifecycle" runs it at full size.
package lifecycle

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	waitTimeout    = time.Minute
	segmentPattern = "*-*.*.*"
)

var httpClient = &http.Client{
	Transport:     &http.Transport{MaxIdleConnsPerHost: 64},
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	Timeout:       time.Minute,
}

func TestMain(m *testing.M) { os.Exit(cluster.RunInNamespaces(m)) }

func isFullSize() bool { return os.Getenv("SMALTI_TEST_FULL_SIZE") != "" }

func selectSize[T any](scaledDown, fullSize T) T {
	if isFullSize() {
		return fullSize
	}
	return scaledDown
}

// file is a saved file, whose content follows from its seed.
type file struct {
	id   string
	seed uint64
	size int
}

func (f file) makeContent() []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], f.seed)
	content := make([]byte, f.size)
	_, _ = rand.NewChaCha8(key).Read(content)
	return content
}

func (f file) getVolume() string {
	volume, _, _ := strings.Cut(f.id, ",")
	return volume
}

// fixture is a cluster and a client. With 3 volume servers, each has every file.
type fixture struct {
	*cluster.Cluster
	t      testing.TB
	client *client.Client
}

func startFixture(t testing.TB, options cluster.Options) *fixture {
	t.Helper()
	if options.VolumeServerCount == 0 {
		options.VolumeServerCount = 3
	}
	c := cluster.Start(t, options)
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return &fixture{c, t, store}
}

func runConcurrently[T any](items []T, action func(T) error) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, item := range items {
		group.Go(func() error { return action(item) })
	}
	return group.Wait()
}

// tryUpload returns the files that were saved, and the first error.
func (f *fixture) tryUpload(count, size int) (files []file, err error) {
	var mutex sync.Mutex
	err = runConcurrently(make([]struct{}, count), func(struct{}) error {
		next := file{seed: rand.Uint64(), size: size}
		info, err := f.client.Upload(f.t.Context(), bytes.NewReader(next.makeContent()), client.Attributes{})
		if next.id = info.ID; err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			files = append(files, next)
		}
		return err
	})
	return files, err
}

func (f *fixture) upload(count, size int) []file {
	f.t.Helper()
	files, err := f.tryUpload(count, size)
	require.NoError(f.t, err)
	return files
}

func (f *fixture) fillDisks(size int) (files []file) {
	f.t.Helper()
	for {
		saved, err := f.tryUpload(16, size)
		if files = append(files, saved...); errors.Is(err, client.ErrNoSpace) {
			return files
		}
		require.NoError(f.t, err)
	}
}

func (f *fixture) delete(files []file) {
	f.t.Helper()
	require.NoError(f.t, runConcurrently(files, func(deleted file) error { return f.client.Delete(f.t.Context(), deleted.id) }))
}

// deletePercent deletes a share of files that is spread evenly over them.
func (f *fixture) deletePercent(files []file, percent int) (live, deleted []file) {
	f.t.Helper()
	for i, next := range files {
		if (i+1)*percent/100 > i*percent/100 {
			deleted = append(deleted, next)
		} else {
			live = append(live, next)
		}
	}
	f.delete(deleted)
	return live, deleted
}

func get(node *cluster.Node, path, byteRange string) (status int, body []byte, err error) {
	request, err := http.NewRequest(http.MethodGet, node.URL("/"+path), nil)
	if err != nil {
		return 0, nil, err
	}
	if byteRange != "" {
		request.Header.Set("Range", "bytes="+byteRange)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response.StatusCode, body, err
}

// requireFiles reads live and deleted files from one server.
func (f *fixture) requireFiles(node *cluster.Node, live, deleted []file) {
	f.t.Helper()
	requireStatus := func(files []file, expected int) {
		f.t.Helper()
		require.NoError(f.t, runConcurrently(files, func(next file) error {
			status, body, err := get(node, next.id, "")
			for attempt := 0; status == http.StatusServiceUnavailable && attempt < 10; attempt++ {
				status, body, err = get(node, next.id, "")
			}
			if err != nil || status != expected || status == http.StatusOK && !bytes.Equal(body, next.makeContent()) {
				return errors.Join(fmt.Errorf("%s answered %d with %d bytes for %s, expected %d: %.100q", node.Name(), status, len(body), next.id, expected, body), err)
			}
			return nil
		}))
	}
	requireStatus(live, http.StatusOK)
	requireStatus(deleted, http.StatusNotFound)
}

// requireOwnCopies reads files from a server while no other can supply them.
func (f *fixture) requireOwnCopies(node *cluster.Node, live, deleted []file) {
	f.t.Helper()
	others := slices.DeleteFunc(slices.Clone(f.VolumeServers), func(other *cluster.Node) bool { return other == node })
	cluster.Pause(others...)
	defer cluster.Resume(others...)
	f.requireFiles(node, live, deleted)
}

func (f *fixture) getMetric(node *cluster.Node, name string) float64 {
	f.t.Helper()
	_, body, err := get(node, "metrics", "")
	require.NoError(f.t, err)
	_, rest, found := strings.Cut(string(body), "\n"+name+" ")
	require.True(f.t, found, "%s has no metric %s", node.Name(), name)
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	require.NoError(f.t, err)
	return value
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	cluster.WaitUntil(f.t, waitTimeout, description, condition)
}

// listFiles returns the sizes of the files under a server's data directory whose base names match pattern.
func listFiles(node *cluster.Node, pattern string) map[string]int64 {
	sizes := map[string]int64{}
	_ = filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if matches, _ := filepath.Match(pattern, filepath.Base(path)); err == nil && matches && !entry.IsDir() {
			if info, err := entry.Info(); err == nil { // compaction removes files meanwhile
				sizes[path] = info.Size()
			}
		}
		return nil
	})
	return sizes
}

func measureFiles(node *cluster.Node, pattern string) (totalBytes int64) {
	for _, size := range listFiles(node, pattern) {
		totalBytes += size
	}
	return totalBytes
}

func sumSizes(files []file) (totalBytes int64) {
	for _, next := range files {
		totalBytes += int64(next.size)
	}
	return totalBytes
}

// waitForCopies waits until the segments of each server have about the bytes of
// the live files: at least those, and at most maxRatio times as much.
func (f *fixture) waitForCopies(nodes []*cluster.Node, live []file, maxRatio float64) {
	f.t.Helper()
	for _, node := range nodes {
		defer func() {
			if f.t.Failed() {
				f.t.Logf("%s has %v", node.Name(), listFiles(node, "*"))
			}
		}()
		f.waitUntil(fmt.Sprintf("%s stores 1 to %g times %d live bytes", node.Name(), maxRatio, sumSizes(live)), func() bool {
			ratio := float64(measureFiles(node, segmentPattern)) / float64(sumSizes(live))
			return ratio >= 1 && ratio <= maxRatio && !isCompacting(node)
		})
	}
}

// isCompacting reports whether a replica has more than one segment.
func isCompacting(node *cluster.Node) bool {
	replicas := map[string]bool{}
	segments := listFiles(node, "*.data")
	for path := range segments {
		replica, _, _ := strings.Cut(filepath.Base(path), ".")
		replicas[replica] = true
	}
	return len(replicas) < len(segments)
}

// prepareCrashes returns a function that crashes a server. If the test has
// root, it moves the server to its own file system, on which that is a power loss.
func prepareCrashes(node *cluster.Node, diskSize int64) (crash func()) {
	if !cluster.IsInNamespaces() {
		return func() { cluster.Kill(node) }
	}
	cluster.Stop(node)
	disk := cluster.MountDisk(node, diskSize)
	cluster.Restart(node)
	return func() { cluster.CutPower(disk) }
}
