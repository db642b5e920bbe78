//go:build programs

package backup

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
	"github.com/mosaic-lens/smalti/test/s3client"
)

const minioKey = "test-only-key"

// startMinIO starts a server on loopback with the bucket "backups", and returns the settings of its commands.
func startMinIO(t testing.TB) (endpoint string, environment []string) {
	directory, port := t.TempDir(), cluster.ReservePorts(t, 2)
	server := exec.CommandContext(t.Context(), "minio", "server", filepath.Join(directory, "data"), "--quiet",
		"--address", fmt.Sprint("127.0.0.1:", port), "--console-address", fmt.Sprint("127.0.0.1:", port+1))
	server.Env = append(os.Environ(), "HOME="+directory, "MINIO_ROOT_USER="+minioKey, "MINIO_ROOT_PASSWORD="+minioKey, "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off")
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test's context kills it.
	bucket := s3client.Client{Endpoint: fmt.Sprint("http://127.0.0.1:", port), AccessKey: minioKey, SecretKey: minioKey}
	cluster.WaitUntil(t, waitTimeout, "MinIO creates a bucket", func() bool {
		response, err := bucket.SendRequest(t.Context(), http.MethodPut, "/backups", nil)
		return err == nil && response.Status == http.StatusOK
	})
	return bucket.Endpoint, []string{"AWS_ENDPOINT_URL=" + bucket.Endpoint, "AWS_ACCESS_KEY_ID=" + minioKey, "AWS_SECRET_ACCESS_KEY=" + minioKey}
}

func TestStoreDirectory(t *testing.T) { (&disaster{t: t, location: t.TempDir(), scale: 10}).run() }

func TestStoreMinIO(t *testing.T) {
	_, environment := startMinIO(t)
	(&disaster{t: t, location: "s3://backups/site", environment: environment, scale: 10}).run()
}

func TestStoreSecondCluster(t *testing.T) {
	_, environment := startS3Store(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 3, VolumeSize: "128MiB", DiskSize: "8GiB"})
	(&disaster{t: t, location: "s3://backups", environment: environment, scale: 10}).run()
}

func TestStoreThatIsFullKeepsItsBackup(t *testing.T) {
	const location = "s3://backups"
	s := startSite(t, cluster.Options{})
	_, s.environment = startS3Store(t, cluster.Options{DiskSize: "128MiB"})
	saveFiles(t, s.store, 10, 1000)
	s.runCommand(0, "backup", location)
	saveFiles(t, s.store, 200, 1<<20)
	_, errorOutput := s.runCommand(1, "backup", location)
	require.Contains(t, strings.ToLower(errorOutput), "the backup target is full")
	require.EqualValues(t, 10, s.runForSummary("backup", "verify", location).FileCount)
}
