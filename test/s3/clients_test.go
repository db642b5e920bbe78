//go:build programs

package s3

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/test/cluster"
)

// clientTest is the environment of one client on one endpoint.
type clientTest struct {
	*testing.T
	cluster                              *cluster.Cluster
	endpoint, gatewayURL, caFile, bucket string
	// sourceDirectory has files to upload. outputDirectory is empty.
	sourceDirectory, outputDirectory, homeDirectory string
}

var clientTests = map[string]func(clientTest){
	"boto3":         func(t clientTest) { t.runProgram("python3", "programs/sdk.py", t.bucket) },
	"javascript":    func(t clientTest) { t.runProgram("node", "programs/sdk.js", t.bucket) },
	"tus-js-client": func(t clientTest) { t.runProgram("node", "programs/tus.js", t.gatewayURL) },
	"go": func(t clientTest) {
		program := filepath.Join(t.outputDirectory, "gosdk")
		output, err := exec.Command("go", "test", "-C", "programs/gosdk", "-c", "-o", program).CombinedOutput()
		require.NoError(t, err, "%s", output)
		t.runProgram(program)
	},
	"aws-cli": func(t clientTest) {
		t.runProgram("aws", "s3", "mb", "s3://"+t.bucket)
		t.runProgram("aws", "s3", "sync", t.sourceDirectory, "s3://"+t.bucket+"/a")
		t.runProgram("aws", "s3", "mv", "--recursive", "s3://"+t.bucket+"/a", "s3://"+t.bucket+"/b")
		t.runProgram("aws", "s3", "sync", "s3://"+t.bucket+"/b", t.outputDirectory)
		t.requireEqualDirectories()
		t.runProgram("aws", "s3", "rb", "--force", "s3://"+t.bucket)
	},
	"rclone": func(t clientTest) {
		remote := ":s3,provider=Other,env_auth,endpoint='" + t.endpoint + "':" + t.bucket
		t.runProgram("rclone", "sync", "--s3-upload-cutoff=10M", t.sourceDirectory, remote+"/a")
		t.runProgram("rclone", "check", t.sourceDirectory, remote+"/a")
		t.runProgram("rclone", "move", remote+"/a", remote+"/b")
		t.runProgram("rclone", "copy", remote+"/b", t.outputDirectory)
		t.requireEqualDirectories()
		t.runProgram("rclone", "purge", remote)
	},
	"restic": func(t clientTest) {
		repository := "--repo=s3:" + t.endpoint + "/" + t.bucket
		t.runProgram("restic", repository, "init")
		t.runProgram("restic", repository, "backup", t.sourceDirectory)
		t.runProgram("restic", repository, "check", "--read-data")
		t.runProgram("restic", repository, "restore", "latest:"+t.sourceDirectory, "--target", t.outputDirectory)
		t.requireEqualDirectories()
		t.runProgram("restic", repository, "forget", "latest", "--prune")
	},
	"s5cmd": func(t clientTest) {
		endpoint := "--endpoint-url=" + t.endpoint
		t.runProgram("s5cmd", endpoint, "mb", "s3://"+t.bucket)
		t.runProgram("s5cmd", endpoint, "cp", "--part-size=5", t.sourceDirectory+"/", "s3://"+t.bucket+"/a/")
		t.runProgram("s5cmd", endpoint, "mv", "s3://"+t.bucket+"/a/*", "s3://"+t.bucket+"/b/")
		t.runProgram("s5cmd", endpoint, "cp", "s3://"+t.bucket+"/b/*", t.outputDirectory+"/")
		t.requireEqualDirectories()
		t.runProgram("s5cmd", endpoint, "rm", "s3://"+t.bucket+"/*")
		t.runProgram("s5cmd", endpoint, "rb", "s3://"+t.bucket)
	},
	"ffmpeg": func(t clientTest) {
		playlist := filepath.Join(t.outputDirectory, "index.m3u8")
		t.runProgram("ffmpeg", "-f", "lavfi", "-i", "testsrc=duration=4:rate=10", "-codec:v", "mpeg2video", "-g", "10", "-hls_time", "1", "-hls_playlist_type", "vod", playlist)
		t.runProgram("aws", "s3", "mb", "s3://"+t.bucket)
		t.runProgram("aws", "s3", "sync", t.outputDirectory, "s3://"+t.bucket+"/videos/1")
		t.cluster.RunCommand("admin", "bucket", "set", t.bucket, "--public")
		expected := t.runProgram("ffmpeg", "-i", playlist, "-f", "framemd5", "-")
		require.Equal(t, 40, strings.Count(expected, "\n0,"), "number of frames")
		require.Equal(t, expected, t.runProgram("ffmpeg", "-i", t.endpoint+"/"+t.bucket+"/videos/1/index.m3u8", "-f", "framemd5", "-"))
	},
}

// runProgram returns the standard output. The program sees none of the user's AWS configuration.
func (t clientTest) runProgram(name string, arguments ...string) string {
	t.Helper()
	command, errorOutput := exec.CommandContext(t.Context(), name, arguments...), new(strings.Builder)
	command.Stderr, command.Env = errorOutput, []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + t.homeDirectory, "LANG=C.UTF-8", "RESTIC_PASSWORD=test",
		"AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL=" + t.endpoint, "AWS_REGION=us-east-1", "AWS_MAX_ATTEMPTS=1",
		"AWS_ACCESS_KEY_ID=" + t.cluster.S3AccessKey, "AWS_SECRET_ACCESS_KEY=" + t.cluster.S3SecretKey,
		"SSL_CERT_FILE=" + t.caFile, "NODE_EXTRA_CA_CERTS=" + t.caFile,
	}
	if name == "aws" || name == "python3" { // rclone fails if this variable is set.
		command.Env = append(command.Env, "AWS_CA_BUNDLE="+t.caFile)
	}
	output, err := command.Output()
	require.NoError(t, err, "%s %q: %s%s", name, arguments, output, errorOutput)
	return string(output)
}

func (t clientTest) requireEqualDirectories() {
	t.Helper()
	t.runProgram("diff", "-r", t.sourceDirectory, t.outputDirectory)
}

// enableTLS restarts gateway with a certificate, and returns the file of its authority.
func enableTLS(t *testing.T, gateway *cluster.Node) (caFile string) {
	authority, err := auth.GenerateCA("s3-test")
	require.NoError(t, err)
	pair, err := auth.IssueNodeCertificate(authority, "127.0.0.1", "s3.localhost", "*.s3.localhost")
	require.NoError(t, err)
	caFile, pairFile := filepath.Join(t.TempDir(), "ca.crt"), filepath.Join(t.TempDir(), "public.pem")
	require.NoError(t, os.WriteFile(caFile, authority.Certificate, 0o600))
	require.NoError(t, os.WriteFile(pairFile, append(pair.Certificate, pair.PrivateKey...), 0o600))
	cluster.Stop(gateway)
	gateway.Command = append(gateway.Command, "--public-cert-file", pairFile, "--public-key-file", pairFile)
	cluster.Launch(gateway)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(authority.Certificate)
	cluster.WaitUntil(t, time.Minute, "the gateway serves TLS", func() bool {
		conn, err := tls.Dial("tcp", gateway.S3Address, config)
		return err == nil && conn.Close() == nil
	})
	return caFile
}

func TestClients(t *testing.T) {
	c, sourceDirectory := startCluster(t), t.TempDir()
	caFile := enableTLS(t, c.Gateways[1])
	require.NoError(t, os.Mkdir(filepath.Join(sourceDirectory, "d e"), 0o700))
	for name, size := range map[string]int{"empty": 0, "thumbnail.jpg": 4096, "d e/a+b ü&%41=.jpg": 300_000, "video.mp4": 20 << 20} {
		require.NoError(t, os.WriteFile(filepath.Join(sourceDirectory, name), generateContent(size), 0o600))
	}
	for index, scheme := range []string{"http", "https"} {
		for name, test := range clientTests {
			t.Run(name+"-"+scheme, func(t *testing.T) {
				t.Parallel()
				test(clientTest{
					T: t, cluster: c, endpoint: scheme + "://" + c.Gateways[index].S3Address, caFile: caFile, bucket: name + "-" + scheme,
					gatewayURL: scheme + "://" + c.Gateways[index].Address, sourceDirectory: sourceDirectory, outputDirectory: t.TempDir(), homeDirectory: t.TempDir(),
				})
			})
		}
	}
}
