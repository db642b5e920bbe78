//go:build programs

package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/mosaic-lens/smalti/internal/backup/target"
	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	photoSize, photoCount = 2_250_000, 800
	// linkBytesPerSecond is 1 Gbit/s.
	linkBytesPerSecond = 125e6
	thumbnailCount     = 20_000
	runCount           = 3
)

func startLargeSite(t *testing.T, arguments ...string) *site {
	return startSite(t, cluster.Options{MetadataNodeCount: 3, VolumeServerCount: 6, VolumeSize: "256MiB", DiskSize: "64GiB"}, arguments...)
}

// measureRate returns amount divided by the seconds that run takes.
func measureRate(amount float64, run func()) float64 {
	startTime := time.Now()
	run()
	return amount / time.Since(startTime).Seconds()
}

func runConcurrently(t *testing.T, count int, run func(index int) error) {
	var group errgroup.Group
	group.SetLimit(16)
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	require.NoError(t, group.Wait())
}

type limitedWriter struct {
	io.Writer
	limiter *rate.Limiter
}

func (w limitedWriter) Write(data []byte) (int, error) {
	_ = w.limiter.WaitN(context.Background(), len(data)) // The burst exceeds the buffer of io.Copy.
	return w.Writer.Write(data)
}

// startLink relays connections to endpoint at linkBytesPerSecond.
func startLink(t *testing.T, endpoint string) (linkEndpoint string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	limiter := rate.NewLimiter(linkBytesPerSecond, 1<<20)
	relay := func(to, from net.Conn) {
		defer to.Close()
		_, _ = io.Copy(limitedWriter{to, limiter}, struct{ io.Reader }{from}) // Either end may close the connection.
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			if far, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "http://")); err == nil {
				go relay(far, near)
				go relay(near, far)
			}
		}
	}()
	return "http://" + listener.Addr().String()
}

func TestSpeedOfPhotos(t *testing.T) {
	const megabytes = photoSize * photoCount / 1e6
	source := startLargeSite(t)
	files := saveFiles(t, source.store, photoCount, photoSize)
	for run := range 2 * runCount {
		t.Run([]string{"loopback", "link"}[run%2], func(t *testing.T) {
			endpoint, environment := startMinIO(t)
			if run%2 == 1 {
				endpoint = startLink(t, endpoint)
			}
			restored := startLargeSite(t, restoreFlag)
			source.environment = append(environment, "AWS_ENDPOINT_URL="+endpoint)
			restored.environment = source.environment
			objects, err := target.Open("s3://backups/plain", target.S3Options{Endpoint: endpoint, AccessKey: minioKey, SecretKey: minioKey})
			require.NoError(t, err)
			object, photo := generateContent(1, 4*photoSize), generateContent(2, photoSize)
			measure := func(count int, run func(index int) error) float64 {
				return measureRate(megabytes, func() { runConcurrently(t, count, run) })
			}
			readRate := measure(photoCount, func(index int) error {
				file, err := source.store.Get(t.Context(), files[index].ID)
				if err == nil {
					defer file.Close()
					_, err = io.Copy(io.Discard, file)
				}
				return err
			})
			putRate := measure(photoCount/4, func(index int) error { return objects.Put(t.Context(), fmt.Sprint(index), object) })
			backupRate := measureRate(megabytes, func() { source.runCommand(0, "backup", "s3://backups/site") })
			getRate := measure(photoCount/4, func(index int) error {
				_, err := objects.Get(t.Context(), fmt.Sprint(index))
				return err
			})
			restoreRate := measureRate(megabytes, func() { restored.runCommand(0, "restore", "s3://backups/site", "--accept-loss") })
			uploadRate := measure(photoCount, func(int) error {
				_, err := restored.store.Upload(t.Context(), bytes.NewReader(photo), files[0].Attributes)
				return err
			})
			t.Logf("MB/s: read %.0f, put %.0f, backup %.0f (%.0f%%); get %.0f, upload %.0f, restore %.0f (%.0f%%); %s", readRate, putRate, backupRate,
				100*backupRate/min(readRate, putRate), getRate, uploadRate, restoreRate, 100*restoreRate/min(getRate, uploadRate), describeLoad())
		})
	}
}

func describeLoad() string {
	load, _ := os.ReadFile("/proc/loadavg") // It is empty on other systems.
	minute, _, _ := strings.Cut(string(load), " ")
	return "load " + minute
}

func TestSpeedOfThumbnails(t *testing.T) {
	source, directory := startLargeSite(t), t.TempDir()
	var sizes []int64
	for index := range 100 { // Log-uniform from 10 to 200 KB.
		sizes = append(sizes, int64(10e3*math.Pow(20, float64(index)/99)))
	}
	for index, file := range saveFiles(t, source.store, thumbnailCount/len(sizes), sizes...) {
		require.NoError(t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), generateContent(file.seed, file.Size), 0o600))
	}
	formatRemote := func(endpoint string) string {
		return fmt.Sprintf(":s3,provider=Minio,endpoint='%s',access_key_id=%s,secret_access_key=%[2]s,no_check_bucket=true,no_head=true:backups/plain", endpoint, minioKey)
	}
	runRclone := func(from, to string) {
		command := exec.Command("rclone", "copy", from, to, "--config=/dev/null", "--transfers=64", "--checkers=64", "--no-check-dest", "--use-server-modtime", "--s3-no-head-object")
		command.Env = []string{"AWS_EC2_METADATA_DISABLED=true", "HOME=" + t.TempDir()}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	firstEndpoint, _ := startMinIO(t)
	runRclone(directory, formatRemote(firstEndpoint))
	for range runCount {
		t.Run("loopback", func(t *testing.T) {
			endpoint, environment := startMinIO(t)
			restored := startLargeSite(t, restoreFlag)
			source.environment, restored.environment = environment, environment
			rcloneRate := measureRate(thumbnailCount, func() { runRclone(formatRemote(firstEndpoint), formatRemote(endpoint)) })
			backupRate := measureRate(thumbnailCount, func() { source.runCommand(0, "backup", "s3://backups/site") })
			restoreRate := measureRate(thumbnailCount, func() { restored.runCommand(0, "restore", "s3://backups/site", "--accept-loss") })
			t.Logf("files/s: rclone %.0f, backup %.0f, restore %.0f; %s", rcloneRate, backupRate, restoreRate, describeLoad())
		})
	}
}

func TestSpeedOfUploadsDuringABackup(t *testing.T) {
	source := startLargeSite(t)
	saveFiles(t, source.store, photoCount, photoSize, 20_000, 50_000, 100_000)
	measureUploads := func() (p99Milliseconds float64) {
		var report struct{ Results []struct{ P99Ms float64 } }
		require.NoError(t, json.Unmarshal(source.RunCommand("bench", "--rate=400", "--sizes=10KiB-200KiB", "--duration=10s", "--warmup=2s", "--threads=4", "--json"), &report))
		return report.Results[0].P99Ms
	}
	for range 5 {
		t.Run("directory", func(t *testing.T) {
			alone := measureUploads()
			backup := source.newCommand("backup", t.TempDir())
			var started sync.WaitGroup
			started.Go(func() {
				time.Sleep(time.Second) // The uploads have begun.
				_ = backup.Start()      // Kill reports a failure.
			})
			during := measureUploads()
			started.Wait()
			require.NoError(t, backup.Process.Kill())
			require.Error(t, backup.Wait(), "the backup has lasted for the whole measurement")
			t.Logf("p99 in ms: %.1f alone, %.1f during a backup (%+.0f%%); %s", alone, during, 100*(during/alone-1), describeLoad())
		})
	}
}
