package upgrade

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	featuresFileName = "features.json"
	expiringSize     = 5002
	partSize         = 9001
	resumableSize    = 600_001
)

// storedFeatures names what an archive from release 0.4.0 on has besides "files.tsv".
type storedFeatures struct {
	PrivateID, ExpiringID, ExpiredID string
	// EncodedVolume has only index replicas, and ConvertingVolume still has a full one.
	EncodedVolume, ConvertingVolume string
	Token, RevokedToken             string
	// AccessKey is the output of "smalti admin access-key create".
	AccessKey string
	// ResumableUploadPath is a tus upload with half of its content.
	ResumableUploadPath string
}

func getGateway(t *testing.T, c *cluster.Cluster) gateway { return gateway{c.Gateways[0], t} }

// getBackupArguments returns the backup in the directory of c, and its key.
func getBackupArguments(c *cluster.Cluster) []string {
	return []string{filepath.Join(c.Directory, "backup"), "--encryption-key-file", filepath.Join(c.Directory, "backup.key")}
}

func backUpCluster(t *testing.T, c *cluster.Cluster) {
	arguments := getBackupArguments(c)
	require.NoError(t, os.WriteFile(arguments[2], []byte(strings.Repeat("5a", 32)+"\n"), 0o600))
	c.RunCommand(append([]string{"backup"}, arguments...)...)
}

// restoreBackup verifies the backup of source, and restores it in a new cluster. accessKey is as for openBucket.
func restoreBackup(t *testing.T, source *cluster.Cluster, accessKey string) gateway {
	c := cluster.Start(t, cluster.Options{MetadataNodeCount: 1, VolumeServerCount: 3, DiskSize: "16GiB", HasIndex: true, ExtraArguments: []string{"--first-volume-id=16777216"}})
	c.RunCommand(append([]string{"backup", "verify"}, getBackupArguments(source)...)...)
	restored := getGateway(t, c)
	c.RunCommand(append([]string{"restore", "--accept-loss", "--access-keys", restored.openBucket(accessKey).client.AccessKey}, getBackupArguments(source)...)...)
	return restored
}

// restartWithEnvironment replaces the variables of nodes.
func restartWithEnvironment(nodes []*cluster.Node, environment ...string) {
	cluster.Stop(nodes...)
	for _, node := range nodes {
		node.Environment = environment
	}
	cluster.Restart(nodes...)
}

// enableCredentials restarts a cluster of "smalti dev" with new certificates, since named tokens need some and stored ones would expire.
// The gateway stays without them.
func enableCredentials(t *testing.T, c *cluster.Cluster) {
	directory, command := filepath.Join(c.Directory, "setup"), c.MetadataNodes[0].Command
	arguments := []string{"init", "--setup-dir", directory, "--metadata", joinAddresses(c.MetadataNodes), "--volume", joinAddresses(c.VolumeServers)}
	c.RunCommand(arguments...)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster-id"), []byte(command[slices.Index(command, "--cluster-id")+1]+"\n"), 0o600))
	c.RunCommand(arguments...) // It issues the tokens for that id.
	c.TLS, c.Token = &tls.Config{RootCAs: x509.NewCertPool()}, strings.TrimSpace(readText(t, filepath.Join(directory, "admin.token")))
	require.True(t, c.TLS.RootCAs.AppendCertsFromPEM([]byte(readText(t, filepath.Join(directory, "ca.crt")))))
	host := filepath.Join(directory, "hosts", "127.0.0.1")
	restartWithEnvironment(c.Nodes(),
		"SMALTI_CA_FILE="+host+"/ca.crt", "SMALTI_CERT_FILE="+host+"/node.crt", "SMALTI_KEY_FILE="+host+"/node.key", "SMALTI_TOKEN_KEY_FILE="+host+"/token.key")
}

// countFullReplicas returns -1 for a volume without all shards of RS(4,2), or without exactly three replicas.
func countFullReplicas(t *testing.T, c *cluster.Cluster, volumeID string) int {
	volume := listVolumes(t, c, volumeID)[0]
	if len(volume.Stripe.GetShards()) != 4+2 || len(volume.Replicas) != 3 {
		return -1
	}
	return len(slices.DeleteFunc(volume.Replicas, (*protocol.ReplicaDetail).GetIsIndex))
}

func readStoredFeatures(t *testing.T, c *cluster.Cluster) (features storedFeatures) {
	require.NoError(t, json.Unmarshal([]byte(readText(t, filepath.Join(c.Directory, featuresFileName))), &features))
	return features
}

// requireCollectionsAndObjects checks what the backup has too.
func (f storedFeatures) requireCollectionsAndObjects(g gateway) {
	g.requirePrivateFile(f.PrivateID, generateContent(privateSize))
	require.NoError(g.t, g.checkContent(f.ExpiringID, generateContent(expiringSize)))
	g.requireStatus(http.StatusNotFound, http.MethodGet, "/"+f.ExpiredID, "")
	photos := g.openBucket(f.AccessKey)
	photos.requireObject("cat.jpg", generateContent(objectSize))
	photos.requireObject("clip.mp4", generateContent(partSize))
	require.Equal(g.t, []string{"cat.jpg", "clip.mp4"}, photos.requireStatus(http.StatusOK, http.MethodGet, "?list-type=2", "").ListElements("Key"))
}

func (f storedFeatures) requireAll(t *testing.T, c *cluster.Cluster) {
	require.Zero(t, countFullReplicas(t, c, f.EncodedVolume))
	require.NotEqual(t, -1, countFullReplicas(t, c, f.ConvertingVolume))
	g := getGateway(t, c)
	f.requireCollectionsAndObjects(g)
	require.Equal(t, []string{"unfinished.mp4"}, g.openBucket(f.AccessKey).requireStatus(http.StatusOK, http.MethodGet, "?uploads", "").ListElements("Key"))
	expiryTime, err := http.ParseTime(g.requireStatus(http.StatusOK, http.MethodHead, f.ResumableUploadPath, "", "Tus-Resumable", "1.0.0").Header.Get("Upload-Expires"))
	require.NoError(t, err)
	require.Greater(t, expiryTime.Year(), 2100, "the archive's tus upload would expire")
	g.finishResumableUpload(f.ResumableUploadPath, generateContent(resumableSize))
	f.requireCollectionsAndObjects(restoreBackup(t, c, f.AccessKey))
}

// requireTokens leaves the cluster with credentials.
func (f storedFeatures) requireTokens(t *testing.T, c *cluster.Cluster) {
	enableCredentials(t, c)
	saveFile := func(token, collection string) string {
		output, _ := c.NewCommand("put", "--token", token, "--collection", collection, "testdata/generate.sh").CombinedOutput()
		return string(output)
	}
	require.Regexp(t, `^\d+,[0-9a-f]+\s`, saveFile(f.Token, "albums"))
	require.Contains(t, saveFile(f.Token, "stories"), "limited to other collections")
	require.Contains(t, saveFile(f.RevokedToken, "albums"), "revoked")
}
