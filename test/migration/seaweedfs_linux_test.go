//go:build programs

package migration

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

const (
	oldHostCount = 4
	oldMaster    = "s1:9333"
	waitTimeout  = 5 * time.Minute
)

// collections each have five consecutive volumes, like those that take uploads at one time. A file's chunks are spread over them.
var collections = strings.Split(",2019,2020,2021,2022,2023,2024,2025,2026,my_thumbnails", ",")

func TestMain(m *testing.M) { os.Exit(cluster.RunInNamespaces(m)) }

// sshScript runs a command on a host: with that host's name, home directory and /mnt.
const sshScript = `#!/bin/sh
host=${1#root@}
shift
cd "$HOSTS_DIRECTORY/$host"
echo $$ > pid
exec unshare --mount --uts sh -c "hostname $host && mount --bind mnt /mnt && exec $*"
`

// oldCluster is SeaweedFS on the hosts s1 to s4, with two disks each and three copies of a volume.
type oldCluster struct{ directory string }

func startSeaweedFS(t *testing.T) *oldCluster {
	cluster.RequireNamespaces(t)
	o := &oldCluster{directory: t.TempDir()}
	hosts := "127.0.0.1 localhost\n"
	for index := range oldHostCount {
		hosts += fmt.Sprintf("127.3.0.%[1]d s%[1]d\n", index+1)
	}
	require.NoError(t, os.WriteFile(o.directory+"/hosts", []byte(hosts), 0o644))
	require.NoError(t, syscall.Mount(o.directory+"/hosts", "/etc/hosts", "", syscall.MS_BIND, ""))
	t.Cleanup(func() { _ = syscall.Unmount("/etc/hosts", 0) })

	o.startProcess(t, "s1", "master", "-mdir="+t.TempDir(), "-peers=none", "-telemetry=false", "-defaultReplication=002", "-volumeSizeLimitMB=1024")
	for index := range oldHostCount {
		host := fmt.Sprint("s", index+1)
		disks := []string{filepath.Join(o.directory, host, "mnt/disk1/seaweedfs"), filepath.Join(o.directory, host, "mnt/disk2/seaweedfs")}
		for _, disk := range disks {
			require.NoError(t, os.MkdirAll(disk, 0o755))
		}
		o.startProcess(t, host, "volume", "-dir="+strings.Join(disks, ","), "-max=100,100", "-master="+oldMaster, "-minFreeSpace=0")
	}
	cluster.WaitUntil(t, waitTimeout, "SeaweedFS has its servers", func() bool {
		_, topology, _ := send("GET", "http://"+oldMaster+"/dir/status", nil)
		return strings.Count(string(topology), "PublicUrl") == oldHostCount
	})
	var paths []string
	for _, collection := range collections {
		paths = append(paths, "/vol/grow?count=5&collection="+collection)
	}
	for _, path := range append(paths, "/dir/assign") {
		cluster.WaitUntil(t, waitTimeout, "SeaweedFS answers "+path, func() bool {
			status, _, _ := send("GET", "http://"+oldMaster+path, nil)
			return status == 200
		})
	}
	return o
}

func (o *oldCluster) startProcess(t *testing.T, host, role string, arguments ...string) {
	log, err := os.Create(filepath.Join(o.directory, host+"-"+role+".log"))
	require.NoError(t, err)
	defer log.Close()
	command := exec.CommandContext(t.Context(), "weed", append([]string{"-logtostderr", role, "-ip=" + host, "-ip.bind=" + host}, arguments...)...)
	command.Stderr, command.Env = log, append(os.Environ(), "GOGC=400")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
}

// measureSpace returns the allocated bytes of the files with the extensions.
func measureSpace(directory string, extensions ...string) (size int64) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error { // Files come and go.
		for _, extension := range extensions {
			if status := (syscall.Stat_t{}); filepath.Ext(path) == extension && syscall.Stat(path, &status) == nil {
				size += status.Blocks * 512
			}
		}
		return nil
	})
	return size
}
