package s3load

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// The peers have fixed ports, so they need a network namespace. Garage prescribes the format of the keys.
const (
	peerAccessKey = "GK000000000000000000000001"
	peerSecretKey = "0000000000000000000000000000000000000000000000000000000000000001"
)

// peerCluster is the processes of another product, whose programs are on the PATH.
type peerCluster struct {
	store
	b         *testing.B
	directory string
}

func newPeerCluster(b *testing.B) *peerCluster {
	cluster.RequireNamespaces(b)
	return &peerCluster{store{accessKey: peerAccessKey, secretKey: peerSecretKey, processIDs: map[string][]int{}}, b, b.TempDir()}
}

// newCommand splits the formatted command line at spaces.
func (p *peerCluster) newCommand(format string, arguments ...any) *exec.Cmd {
	words := strings.Fields(fmt.Sprintf(format, arguments...))
	command := exec.Command(words[0], words[1:]...)
	command.Dir, command.SysProcAttr = p.directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (p *peerCluster) startProcess(format string, arguments ...any) {
	command := p.newCommand(format, arguments...)
	require.NoError(p.b, command.Start())
	p.processIDs["total"] = append(p.processIDs["total"], command.Process.Pid)
	p.b.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
}

// runCommand repeats a command until it succeeds, and returns its output.
func (p *peerCluster) runCommand(format string, arguments ...any) (output []byte) {
	cluster.WaitUntil(p.b, startTimeout, fmt.Sprintf(format, arguments...), func() bool {
		var err error
		output, err = p.newCommand(format, arguments...).Output()
		return err == nil
	})
	return output
}

func (p *peerCluster) writeFile(name, format string, arguments ...any) {
	require.NoError(p.b, os.WriteFile(filepath.Join(p.directory, name), fmt.Appendf(nil, format, arguments...), 0o600))
}

// BenchmarkMinIO has four processes with one drive each, and the default parity and syncing.
func BenchmarkMinIO(b *testing.B) {
	p := newPeerCluster(b)
	const host = "192.0.2.1" // In a container, MinIO refuses 127.0.0.1 in the URL of a drive.
	p.runCommand("ip address replace %s/32 dev lo", host)
	var drives string
	for index := range 4 {
		p.addresses = append(p.addresses, fmt.Sprintf("%s:%d", host, 9000+index))
		drives += fmt.Sprintf(" http://%s%s/%d", p.addresses[index], p.directory, index)
	}
	for _, address := range p.addresses {
		p.startProcess("env MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off MINIO_CI_CD=1 MINIO_ROOT_USER=%s MINIO_ROOT_PASSWORD=%s "+
			"minio server --certs-dir certs --address %s %s", peerAccessKey, peerSecretKey, address, drives)
	}
	p.runRequests(b)
}

const garageConfig = `metadata_dir = "meta%[1]d"
data_dir = "data%[1]d"
db_engine = "lmdb"
replication_factor = 3
data_fsync = true
metadata_fsync = true
compression_level = "none"
rpc_bind_addr = "127.0.0.1:391%[1]d"
rpc_public_addr = "127.0.0.1:391%[1]d"
rpc_secret = "%[2]s"
[s3_api]
s3_region = "us-east-1"
api_bind_addr = "127.0.0.1:390%[1]d"
`

// BenchmarkGarage has three nodes in three zones, which sync data and metadata.
func BenchmarkGarage(b *testing.B) {
	p := newPeerCluster(b)
	for index := range 3 {
		p.writeFile(fmt.Sprint(index, ".toml"), garageConfig, index, peerSecretKey)
		p.startProcess("env RUST_LOG=error garage -c %d.toml server", index)
		p.addresses = append(p.addresses, fmt.Sprint("127.0.0.1:390", index))
		node := p.runCommand("garage -c %d.toml node id -q", index)
		if index > 0 {
			p.runCommand("garage -c 0.toml node connect %s", node)
		}
		p.runCommand("garage -c 0.toml layout assign -z zone%d -c 100G %.16s", index, node)
	}
	p.runCommand("garage -c 0.toml layout apply --version 1")
	p.runCommand("garage -c 0.toml key import --yes %s %s", peerAccessKey, peerSecretKey)
	p.runCommand("garage -c 0.toml key allow --create-bucket %s", peerAccessKey)
	p.runRequests(b)
}

// BenchmarkSeaweedFS has three masters, four volume servers, three copies, and two filers on three etcd nodes.
func BenchmarkSeaweedFS(b *testing.B) {
	p := newPeerCluster(b)
	const (
		masters = "127.0.0.1:9330,127.0.0.1:9331,127.0.0.1:9332"
		weed    = "env GOGC=400 weed -logtostderr %s -ip=127.0.0.1 -ip.bind=127.0.0.1 "
	)
	for index := range 3 {
		p.startProcess("etcd --name %[1]d --data-dir etcd%[1]d --initial-cluster 0=http://127.0.0.1:2380,1=http://127.0.0.1:2381,2=http://127.0.0.1:2382 "+
			"--listen-peer-urls http://127.0.0.1:238%[1]d --initial-advertise-peer-urls http://127.0.0.1:238%[1]d "+
			"--listen-client-urls http://127.0.0.1:237%[1]d --advertise-client-urls http://127.0.0.1:237%[1]d", index)
		p.startProcess(weed+"-port=%d -mdir=%s -peers=%s -raftHashicorp -telemetry=false -defaultReplication=002 -volumeSizeLimitMB=8192",
			"master", 9330+index, b.TempDir(), masters)
	}
	for index := range 4 {
		p.startProcess(weed+"-port=%d -dir=%s -master=%s -max=64", "volume", 8080+index, b.TempDir(), masters)
	}
	p.writeFile("filer.toml", "[etcd]\nenabled = true\nservers = \"127.0.0.1:2370,127.0.0.1:2371,127.0.0.1:2372\"\n")
	p.writeFile("s3.json", `{"identities": [{"name": "load", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, peerAccessKey, peerSecretKey)
	for index := range 2 {
		p.startProcess(weed+"-port=%d -master=%s -localSocket=filer%d.sock -s3 -s3.port=%d -s3.port.iceberg=0 -s3.config=s3.json", "filer", 8880+index, masters, index, 8330+index)
		p.addresses = append(p.addresses, fmt.Sprint("127.0.0.1:833", index))
	}
	p.createBucket(b)
	shell := p.newCommand("weed shell -master=%s -filer=127.0.0.1:8880", masters)
	shell.Stdin = strings.NewReader("fs.configure -locationPrefix=/buckets/ -fsync -apply\n")
	require.NoError(b, shell.Run())
	_, settings := cluster.SendRequest(http.MethodGet, "http://127.0.0.1:8881/etc/seaweedfs/filer.conf", nil, "")
	require.Regexp(b, `"fsync":\s*true`, settings)
	p.runRequests(b)
}
