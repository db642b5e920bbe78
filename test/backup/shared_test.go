package backup

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/internal/backup/target/targettest"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// startS3Store starts a second cluster with the bucket "backups", and returns the settings of its commands.
func startS3Store(t testing.TB, options cluster.Options) (store *site, environment []string) {
	options.HasIndex = true
	store = startSite(t, options)
	bucket := store.connectToS3(store)
	bucket.requireStatus(http.StatusOK, http.MethodPut, "/backups", nil)
	return store, []string{"AWS_ENDPOINT_URL=" + bucket.Endpoint, "AWS_ACCESS_KEY_ID=" + bucket.AccessKey, "AWS_SECRET_ACCESS_KEY=" + bucket.SecretKey}
}

func TestHostsShareABackupInASecondCluster(t *testing.T) {
	t.Parallel()
	store, environment := startS3Store(t, cluster.Options{})
	bucket := store.connectToS3(store)
	objects, err := target.Open("s3://backups/contract", target.S3Options{Endpoint: bucket.Endpoint, AccessKey: bucket.AccessKey, SecretKey: bucket.SecretKey})
	require.NoError(t, err)
	targettest.CheckContract(t, objects)

	const location = "s3://backups/site a/"
	s := startSite(t, cluster.Options{}, "--first-volume-id=100")
	s.environment = environment
	files := slices.Concat(s.importFiles(7, 1, 3), saveFiles(t, s.store, 40, 1000))
	s.requireFailure(1, "start at 51", "backup", location, "--volumes=1-50", "--peer-timeout=1ms")
	for _, ranges := range [][]string{{"1-50", "51-101", "102-"}, {"1-102", "103-"}} {
		failures := make(chan error)
		for _, ids := range ranges {
			command := s.newCommand("backup", location, "--volumes", ids)
			go func() { failures <- command.Run() }()
		}
		for range ranges {
			require.NoError(t, <-failures)
		}
		require.EqualValues(t, len(files)+1, s.runForSummary("backup", "verify", location).TransferredFileCount, "the files and a map")
		files = append(files, saveFiles(t, s.store, 10, 1000)...)
	}

	restored := startSite(t, cluster.Options{}, restoreFlag)
	restored.environment = environment
	_, errorOutput := restored.runCommand(0, "restore", location, "--accept-loss", "--volumes=101-")
	require.NotContains(t, errorOutput, "has finished")
	_, errorOutput = restored.runCommand(0, "restore", location, "--accept-loss", "--volumes=1-100")
	require.Contains(t, errorOutput, "has finished")
	for _, file := range files[len(files)-10:] {
		file.isDeleted = true // It was saved after the backup.
	}
	restored.requireFiles(files)
}

func TestBackupNeedsAnAdminToken(t *testing.T) {
	t.Parallel()
	c := cluster.DeployOnFreePorts(t, []string{"a", "b", "c"})
	cluster.Restart(c.Nodes()...)
	s, directory := newSite(t, c), t.TempDir()
	s.RunCommand("admin", "collection", "create", "private", "--private")
	files := slices.Concat(saveFiles(t, s.store, 300, 10), saveFiles(t, s.store.WithCollection("private"), 2, 10, 1<<20))
	s.environment = []string{"SMALTI_TOKEN="}
	s.requireFailure(4, "admin", "backup", directory)
	s.environment = nil
	s.runCommand(0, "backup", directory)
	cluster.Kill(c.Nodes()...)

	// The same hosts, with new disks.
	for _, node := range c.Nodes() {
		node.WipeDisk()
	}
	for _, node := range c.MetadataNodes {
		c.RunCommand(append([]string{"bootstrap", restoreFlag}, node.Command[2:]...)...)
	}
	cluster.Restart(c.Nodes()...)
	s.runCommand(0, "restore", directory, "--accept-loss")
	newSite(t, c).requireFiles(files)
}
