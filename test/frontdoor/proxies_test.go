//go:build programs

package frontdoor

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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
			f := public.assign("")
			conn, err := tls.Dial("tcp", publicAddress, d.TLS)
			require.NoError(t, err)
			defer conn.Close()
			_, err = fmt.Fprintf(conn, "PUT /%s HTTP/1.0\r\nHost: h\r\nAuthorization: Bearer %s\r\n\r\nphoto", f.FID, f.Auth)
			require.NoError(t, err)
			require.Contains(t, []int{400, 411}, public.receiveReply(conn).StatusCode)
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

// startStubNodes returns five nodes that refuse only assigns for a rack, and the packaged file with their addresses.
func startStubNodes(t *testing.T, d *deployment, fileName, proxyAddress string) (nodes []*httptest.Server, config string) {
	path := d.writePublicCertificate(t, "127.0.0.1")[1]
	certificate, err := tls.LoadX509KeyPair(path, path)
	require.NoError(t, err)
	replacements := []string{"*:443", reserveAddress(t), "127.0.0.1:9330", proxyAddress, "127.0.0.1:9380", d.gateway.Address, "/etc/smalti", d.getSetupPath("")}
	for index := range 5 {
		node := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(5 * time.Millisecond) // A running node thus has more connections than a dead one.
			if r.URL.Query().Has("rack") {
				w.WriteHeader(http.StatusServiceUnavailable)
			}
		}))
		node.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
		node.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
		node.StartTLS()
		t.Cleanup(node.Close)
		nodes, replacements = append(nodes, node), append(replacements, fmt.Sprintf("m%d:9333", index+1), node.Listener.Addr().String())
	}
	return nodes, strings.NewReplacer(replacements...).Replace(readFile(t, "../../packaging/"+fileName))
}

func TestProxiesUseTheRemainingMajority(t *testing.T) {
	for name, startProxy := range map[string]func(*testing.T, string, string){"nginx.conf": startNginx, "haproxy.cfg": startHAProxy} {
		t.Run(name, func(t *testing.T) {
			d, address := newDeployment(t), reserveAddress(t)
			nodes, config := startStubNodes(t, d, name, address)
			startProxy(t, address, config)
			time.Sleep(1100 * time.Millisecond) // HAProxy has checked every node once.
			nodes[0].Close()
			nodes[1].Close()
			var callers sync.WaitGroup
			var failureCount atomic.Int32
			for index := range 20 {
				callers.Go(func() {
					for range 20 {
						if index == 0 {
							// Every node fails this request. After its last retry, HAProxy may close the connection instead of answering.
							if response, err := d.http.Get("http://" + address + "/dir/assign?rack=full"); err == nil {
								_ = response.Body.Close()
							}
						} else if d.connect(t, "http://"+address).send("GET", "/dir/assign", "").StatusCode != http.StatusOK {
							failureCount.Add(1)
						}
					}
				})
			}
			callers.Wait()
			require.Zero(t, failureCount.Load())
		})
	}
}

func TestProxiesLogNoToken(t *testing.T) {
	d, address, directory := newDeployment(t), reserveAddress(t), t.TempDir()
	nodes, httpBlock := startStubNodes(t, d, "nginx.conf", address)
	for _, node := range nodes {
		node.Close()
	}
	config := "daemon off; master_process off; pid nginx.pid; error_log nginx.log; events {} http { access_log nginx.log;\n" + httpBlock + "}"
	startProgram(t, address, "nginx", "-p", directory, "-c", writeTemporaryFile(t, config))
	_, afterListen, _ := strings.Cut(httpBlock, "listen ")
	for _, baseURL := range []string{"http://" + address, "https://" + strings.Fields(afterListen)[0]} {
		d.connect(t, baseURL).send("GET", "/dir/assign?jwt="+d.Token, "").expect(502, "")
	}
	require.NotContains(t, readFile(t, filepath.Join(directory, "nginx.log")), d.Token)
}
