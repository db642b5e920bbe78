//go:build programs

package frontdoor

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

// startProgram runs a server until the test ends, and waits until it listens on address.
func startProgram(t *testing.T, address, name string, arguments ...string) {
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	cluster.WaitUntil(t, waitTimeout, name+" listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
}

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func startNginx(t *testing.T, address, httpBlock string) {
	config := "daemon off; master_process off; pid nginx.pid; error_log stderr; events {} http { access_log off;\n" + httpBlock + "}"
	startProgram(t, address, "nginx", "-p", t.TempDir(), "-c", writeTemporaryFile(t, config))
}

func startHAProxy(t *testing.T, address, config string) {
	startProgram(t, address, "haproxy", "-db", "-n", "1000", "-f", writeTemporaryFile(t, config))
}

func reserveAddress(t *testing.T) string { return fmt.Sprint("127.0.0.1:", cluster.ReservePorts(t, 1)) }

func TestProxies(t *testing.T) {
	d := newDeployment(t).start(t)
	d.writePublicCertificate(t, "127.0.0.1")
	for name, startProxy := range map[string]func(*testing.T, string, string){"nginx.conf": startNginx, "haproxy.cfg": startHAProxy} {
		t.Run(name, func(t *testing.T) {
			publicAddress, metadataAddress := reserveAddress(t), reserveAddress(t)
			replacements := []string{"*:443", publicAddress, "127.0.0.1:9330", metadataAddress, "127.0.0.1:9380", d.gateway.Address, "/etc/smalti", d.getSetupPath("")}
			for index, node := range d.MetadataNodes {
				replacements = append(replacements, fmt.Sprintf("m%d:9333", index+1), node.Address)
			}
			startProxy(t, metadataAddress, strings.NewReplacer(replacements...).Replace(readFile(t, "../../packaging/"+name)))

			public := d.connect(t, "https://"+publicAddress)
			require.Equal(t, publicAddress, public.assign("").URL)
			public.send("GET", "/dir/assign", "", "Host", d.gateway.Address).expect(401, "does not use its own")
			testSizes(public)
			testRanges(public)

			cluster.Pause(d.MetadataNodes[0])
			cluster.Kill(d.MetadataNodes[1])
			defer cluster.Restart(d.MetadataNodes[:2]...)
			for range 20 {
				d.connect(t, "http://"+metadataAddress).assign("")
			}
		})
	}
	t.Run("nginx without settings borrows no token", func(t *testing.T) {
		address := reserveAddress(t)
		startNginx(t, address, fmt.Sprintf("server { listen %s; location / { proxy_pass %s; } }", address, d.gateway.URL("")))
		d.connect(t, "http://"+address).send("GET", "/dir/assign", "").expect(401, "does not use its own")
	})
}
