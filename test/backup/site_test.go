// Package backup tests "smalti backup" and "smalti restore" on real processes.
package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/s3client"
)

const (
	keyText = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"
	// restoreFlag starts a cluster above the ceiling of one that started at a low id.
	restoreFlag = "--first-volume-id=16777216"
	waitTimeout = 2 * time.Minute
)

// site is a cluster with a client.
type site struct {
	*cluster.Cluster
	t       testing.TB
	store   *client.Client
	keyPath string
	// environment is added to that of each command.
	environment []string
}

// startSite starts a small cluster, unless options say otherwise.
func startSite(t testing.TB, options cluster.Options, arguments ...string) *site {
	if options.MetadataNodeCount == 0 {
		options.MetadataNodeCount, options.VolumeServerCount = 1, 3
	}
	// The delay shortens the interval at which the index archives its changes.
	options.ExtraArguments = append(arguments, "--garbage-delay=1s")
	return newSite(t, cluster.Start(t, options))
}

func newSite(t testing.TB, c *cluster.Cluster) *site {
	store, err := client.New(client.Config{Addresses: cluster.ListAddresses(c.MetadataNodes), TLS: c.TLS, Token: c.Token, RetryTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(func() { store.Close() })
	return &site{Cluster: c, t: t, store: store, keyPath: writeLines(t, keyText)}
}

func writeLines(t testing.TB, lines ...string) (path string) {
	path = filepath.Join(t.TempDir(), "lines.txt")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\r\n")+"\r\n"), 0o600))
	return path
}

// newCommand returns a command that has the key, and no AWS setting of the test's environment.
func (s *site) newCommand(arguments ...string) *exec.Cmd {
	command := s.NewCommand(arguments...)
	var environment []string
	for _, variable := range command.Env {
		if !strings.HasPrefix(variable, "AWS_") {
			environment = append(environment, variable)
		}
	}
	command.Env = append(append(environment, "SMALTI_ENCRYPTION_KEY_FILE="+s.keyPath, "TMPDIR="+s.t.TempDir()), s.environment...)
	return command
}

func (s *site) runCommand(expectedExitCode int, arguments ...string) (output, errorOutput string) {
	s.t.Helper()
	var stdout, stderr strings.Builder
	command := s.newCommand(arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	_ = command.Run() // The exit code has the result.
	require.Equal(s.t, expectedExitCode, command.ProcessState.ExitCode(), "smalti %q\n%s%s", arguments, &stdout, &stderr)
	return stdout.String(), stderr.String()
}

func (s *site) requireFailure(expectedExitCode int, cause string, arguments ...string) {
	s.t.Helper()
	_, errorOutput := s.runCommand(expectedExitCode, arguments...)
	require.Contains(s.t, errorOutput, cause)
}

type summary struct {
	Generation, FileCount, FirstVolumeID, TransferredFileCount, TransferredByteCount int64
}

func (s *site) runForSummary(arguments ...string) (result summary) {
	s.t.Helper()
	output, _ := s.runCommand(0, append(arguments, "--json")...)
	require.NoError(s.t, json.Unmarshal([]byte(output), &result))
	return result
}

// killWhen starts a command, and kills it once condition holds. It reports whether the command was still running.
func (s *site) killWhen(condition func() bool, arguments ...string) bool {
	command, exited := s.newCommand(arguments...), make(chan struct{})
	require.NoError(s.t, command.Start())
	go func() {
		_ = command.Wait() // The exit code has the result.
		close(exited)
	}()
	cluster.WaitUntil(s.t, waitTimeout, "the command reaches its step", func() bool {
		select {
		case <-exited:
			return true
		default:
			return condition()
		}
	})
	_ = command.Process.Kill() // It may have exited.
	<-exited
	return !command.ProcessState.Exited()
}

// savedFile is what a read must return. The content follows from the seed.
type savedFile struct {
	client.FileInfo
	seed      uint64
	isDeleted bool
}

func generateContent(seed uint64, size int64) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(fmt.Appendf(nil, "%032d", seed))).Read(content)
	return content
}

func saveFile(ctx context.Context, store *client.Client, size int64) (*savedFile, error) {
	file := &savedFile{seed: rand.Uint64()}
	attributes := []client.Attributes{
		{}, {Name: `Zoë's "cat" 100%; a+b.jpg`, ContentType: "image/jpeg", Timestamp: time.Unix(1e9, 0)}, {Name: "guessed.png"}, {ContentType: "text/plain; charset=utf-8"},
	}[file.seed%4]
	var err error
	file.FileInfo, err = store.Upload(ctx, bytes.NewReader(generateContent(file.seed, size)), attributes)
	return file, err
}

// saveFiles saves count files of each size.
func saveFiles(t testing.TB, store *client.Client, count int, sizes ...int64) []*savedFile {
	files := make([]*savedFile, count*len(sizes))
	var group errgroup.Group
	group.SetLimit(32)
	for index := range files {
		group.Go(func() (err error) {
			files[index], err = saveFile(t.Context(), store, sizes[index%len(sizes)])
			return err
		})
	}
	require.NoError(t, group.Wait())
	return files
}

func (s *site) deleteFiles(files ...*savedFile) {
	var group errgroup.Group
	for _, file := range files {
		file.isDeleted = true
		group.Go(func() error { return s.store.Delete(s.t.Context(), file.ID) })
	}
	require.NoError(s.t, group.Wait())
}

// encodeVolumesOf returns once the volumes of files have no full replica.
func (s *site) encodeVolumesOf(files ...*savedFile) {
	var volumes []string
	for _, file := range files {
		volume, _, _ := strings.Cut(file.ID, ",")
		s.RunCommand("admin", "seal", volume, "--immediate")
		volumes = append(volumes, volume)
	}
	for _, volume := range volumes {
		cluster.WaitUntil(s.t, waitTimeout, "volume "+volume+" has only index replicas", func() bool {
			listing := new(protocol.ListVolumeDetailsResponse)
			require.NoError(s.t, protojson.Unmarshal(s.RunCommand("admin", "volumes", volume, "--json"), listing))
			return !slices.ContainsFunc(listing.Volumes[0].Replicas, func(replica *protocol.ReplicaDetail) bool { return !replica.IsIndex })
		})
	}
}

func checkFile(ctx context.Context, store *client.Client, expected *savedFile) error {
	file, err := store.GetRangeAsOwner(ctx, expected.ID, 0, -1)
	if expected.isDeleted && errors.Is(err, client.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	switch {
	case err != nil:
		return err
	case expected.isDeleted:
		return fmt.Errorf("the deleted file %s has returned", expected.ID)
	case file.Name != expected.Name || file.ContentType != expected.ContentType || !file.ModifiedAt.Equal(expected.ModifiedAt) || file.ETag != expected.ETag:
		return fmt.Errorf("the file is %+v, expected %+v", file.FileInfo, expected.FileInfo)
	case !bytes.Equal(content, generateContent(expected.seed, expected.Size)):
		return fmt.Errorf("file %s has other content", expected.ID)
	}
	return nil
}

func (s *site) requireFiles(files []*savedFile) {
	s.t.Helper()
	var group errgroup.Group
	group.SetLimit(16)
	for _, file := range files {
		group.Go(func() error { return checkFile(s.t.Context(), s.store, file) })
	}
	require.NoError(s.t, group.Wait())
}

// importFiles saves count files from firstKey on in a reserved volume, and cuts it over.
func (s *site) importFiles(volume uint32, firstKey uint64, count int) (files []*savedFile) {
	ctx := s.t.Context()
	session, err := importclient.New(s.store).Open(ctx, volume, importclient.Options{Owner: "test"})
	require.NoError(s.t, err)
	for key := firstKey; key < firstKey+uint64(count); key++ {
		file, needle := &savedFile{seed: rand.Uint64()}, fileid.Needle{Volume: volume, Key: key, Cookie: rand.Uint32()}
		content := io.NewSectionReader(bytes.NewReader(generateContent(file.seed, 3000)), 0, 3000)
		attributes := importclient.Attributes{Attributes: client.Attributes{Name: "old.jpg", Timestamp: time.Unix(1.2e9, 0)}}
		file.FileInfo, err = session.Save(ctx, key, needle.Cookie, importclient.Stamp{}, content, attributes, func(client.FileInfo) error { return nil })
		require.NoError(s.t, err)
		file.ID, files = needle.String(), append(files, file)
	}
	require.NoError(s.t, session.Commit(ctx, importclient.CommitOptions{Switch: true}))
	require.NoError(s.t, session.Close())
	return files
}

// bucketClient has the S3 access key of one site, and the gateway of any.
type bucketClient struct {
	s3client.Client
	t testing.TB
}

func (s *site) connectToS3(keyOwner *site) *bucketClient {
	return &bucketClient{s3client.Client{Endpoint: "http://" + s.Gateways[0].S3Address, AccessKey: keyOwner.S3AccessKey, SecretKey: keyOwner.S3SecretKey}, s.t}
}

func (b *bucketClient) requireStatus(expected int, method, target string, body []byte, headers ...string) *s3client.Response {
	b.t.Helper()
	response, err := b.SendRequest(b.t.Context(), method, target, body, headers...)
	require.NoError(b.t, err)
	require.Equal(b.t, expected, response.Status, "%s %s: %.500s", method, target, response.Body)
	return response
}

// savedObjects has the reply to a GET of each object, or nil for a deleted one.
type savedObjects map[string]*s3client.Response

func (b *bucketClient) putObject(objects savedObjects, path string, size int64) {
	b.requireStatus(http.StatusOK, http.MethodPut, path, generateContent(rand.Uint64(), size), "Content-Type", "image/png", "X-Amz-Meta-Owner", path)
	objects[path] = b.requireStatus(http.StatusOK, http.MethodGet, path, nil)
}

func (b *bucketClient) putMultipartObject(objects savedObjects, path string) {
	target := path + "?uploadId=" + b.requireStatus(http.StatusOK, http.MethodPost, path+"?uploads=", nil, "X-Amz-Meta-Owner", path).GetElement("UploadId")
	var parts string
	for index, size := range []int64{5 << 20, 1000} {
		response := b.requireStatus(http.StatusOK, http.MethodPut, fmt.Sprint(target, "&partNumber=", index+1), generateContent(rand.Uint64(), size))
		parts += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, response.Header.Get("ETag"))
	}
	b.requireStatus(http.StatusOK, http.MethodPost, target, []byte("<CompleteMultipartUpload>"+parts+"</CompleteMultipartUpload>"))
	objects[path] = b.requireStatus(http.StatusOK, http.MethodGet, path, nil)
}

func (b *bucketClient) deleteObject(objects savedObjects, path string) {
	b.requireStatus(http.StatusNoContent, http.MethodDelete, path, nil)
	objects[path] = nil
}

// requireObjects compares the content, the ETag, the metadata and otherHeaders.
func (b *bucketClient) requireObjects(objects savedObjects, otherHeaders ...string) {
	b.t.Helper()
	for path, expected := range objects {
		if expected == nil {
			b.requireStatus(http.StatusNotFound, http.MethodGet, path, nil)
			continue
		}
		actual := b.requireStatus(http.StatusOK, http.MethodGet, path, nil)
		require.True(b.t, bytes.Equal(expected.Body, actual.Body), "the content of %s", path)
		for _, name := range append(otherHeaders, "ETag", "Content-Type", "X-Amz-Meta-Owner") {
			require.Equal(b.t, expected.Header.Get(name), actual.Header.Get(name), "%s of %s", name, path)
		}
	}
}

// repeatInBackground calls step until stop. An error of step fails the test.
func repeatInBackground(t testing.TB, step func() error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var worker sync.WaitGroup
	worker.Go(func() {
		for ctx.Err() == nil && assert.NoError(t, step()) {
			time.Sleep(time.Millisecond)
		}
	})
	stop = func() {
		cancel()
		worker.Wait()
	}
	t.Cleanup(stop)
	return stop
}
