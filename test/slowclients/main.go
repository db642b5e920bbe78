// Command slowclients sends the uploads and downloads of thousands of slow phones to one volume server or
// gateway, and exits with 1 if any fails. Run `smalti bench` beside it to see their effect on fast clients.
package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/command/cli"
	"github.com/mosaic-lens/smalti/internal/process/config"
)

const (
	// burstSize is what a phone transfers at once.
	burstSize = 16 << 10
	// receiveBufferSize keeps the kernel from downloading ahead of the phone.
	receiveBufferSize = 64 << 10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type command struct {
	config.Connection
	URL         string        `arg:"" help:"Such as https://v1:9400. A volume server must have every volume, as in a cluster of three."`
	Uploaders   int           `default:"2000"`
	Downloaders int           `default:"5000"`
	Rate        config.Size   `default:"100KB" help:"Bytes per second of each phone."`
	MinSize     config.Size   `default:"220KB" help:"Sizes are log-uniform from this to --max-size."`
	MaxSize     config.Size   `default:"8MB"`
	Files       int           `default:"300" help:"Files to save first, for the downloaders."`
	Ramp        time.Duration `default:"15s" help:"The phones start at random times within this."`
	Duration    time.Duration `default:"2m"`
	Sources     netip.Prefix  `help:"Local IPv4 addresses for the phones, such as 127.8.0.0/16. Without it, they look like one client with one pool of connections."`

	store *client.Client
	http  *http.Client
	// Each file is a prefix of content.
	content                                  []byte
	uploadCount, downloadCount, failureCount atomic.Int64
}

func main() {
	ctx := kong.Parse(new(command))
	ctx.FatalIfErrorf(ctx.Run())
}

func (c *command) Run() error {
	clientConfig, err := cli.NewClientConfig(&c.Connection)
	if err != nil {
		return err
	}
	if c.store, err = client.New(clientConfig); err != nil {
		return err
	}
	defer c.store.Close()
	c.http = &http.Client{Transport: &http.Transport{TLSClientConfig: clientConfig.TLS, DialContext: c.dialAsPhone, DisableKeepAlives: true}}
	c.content = make([]byte, c.MaxSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(c.content)
	files := make([]client.FileInfo, c.Files)
	for index := range files {
		if files[index], err = c.store.Upload(context.Background(), bytes.NewReader(c.drawContent()), client.Attributes{}); err != nil {
			return err
		}
	}

	ctx, cancel := context.WithTimeout(context.Background(), c.Duration)
	defer cancel()
	var phones sync.WaitGroup
	for range c.Uploaders {
		phones.Go(func() { c.runPhone(ctx, &c.uploadCount, func() error { return c.uploadFile(ctx) }) })
	}
	for range c.Downloaders {
		phones.Go(func() {
			c.runPhone(ctx, &c.downloadCount, func() error { return c.downloadFile(ctx, files[rand.N(len(files))]) })
		})
	}
	phones.Wait()
	fmt.Printf("%d uploads and %d downloads finished, %d failed\n", c.uploadCount.Load(), c.downloadCount.Load(), c.failureCount.Load())
	if c.failureCount.Load() > 0 {
		return errors.New("transfers failed")
	}
	return nil
}

func (c *command) dialAsPhone(ctx context.Context, network, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: limitReceiveBuffer}
	if c.Sources.IsValid() {
		first := binary.BigEndian.Uint32(c.Sources.Masked().Addr().AsSlice())
		dialer.LocalAddr = &net.TCPAddr{IP: binary.BigEndian.AppendUint32(nil, first+rand.Uint32()>>c.Sources.Bits())}
	}
	return dialer.DialContext(ctx, network, address)
}

func limitReceiveBuffer(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, receiveBufferSize)
	})
	return errors.Join(err, optionErr)
}

func (c *command) drawContent() []byte {
	return c.content[:int(float64(c.MinSize)*math.Pow(float64(c.MaxSize)/float64(c.MinSize), rand.Float64()))]
}

func (c *command) runPhone(ctx context.Context, successCount *atomic.Int64, transferFile func() error) {
	const maxLoggedFailures = 10
	for delay := rand.N(c.Ramp + 1); async.Sleep(ctx, delay); {
		switch err := transferFile(); {
		case ctx.Err() != nil:
			return
		case err == nil:
			delay = 0
			successCount.Add(1)
		default:
			delay = time.Second
			if c.failureCount.Add(1) <= maxLoggedFailures {
				log.Print(err)
			}
		}
	}
}

func (c *command) uploadFile(ctx context.Context) error {
	assignment, err := c.store.Assign(ctx)
	if err != nil {
		return err
	}
	content := c.drawContent()
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, c.URL+"/"+assignment.ID, c.limitRate(bytes.NewReader(content)))
	if err != nil {
		return err
	}
	request.ContentLength = int64(len(content))
	request.Header.Set("Authorization", "Bearer "+assignment.Token)
	response, err := c.sendRequest(request, http.StatusCreated)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if expected := fmt.Sprintf(`"%08x"`, crc32.Checksum(content, castagnoli)); response.Header.Get("Etag") != expected {
		return fmt.Errorf("PUT %s: ETag is %s, expected %s", assignment.ID, response.Header.Get("Etag"), expected)
	}
	return nil
}

func (c *command) downloadFile(ctx context.Context, file client.FileInfo) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URL+"/"+file.ID, nil)
	if err != nil {
		return err
	}
	response, err := c.sendRequest(request, http.StatusOK)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	checksum := crc32.New(castagnoli)
	if _, err = io.Copy(checksum, c.limitRate(response.Body)); err == nil && checksum.Sum32() != crc32.Checksum(c.content[:file.Size], castagnoli) {
		return fmt.Errorf("GET %s returned other content", file.ID)
	}
	return err
}

func (c *command) sendRequest(request *http.Request, expectedStatus int) (*http.Response, error) {
	response, err := c.http.Do(request)
	if err != nil || response.StatusCode == expectedStatus {
		return response, err
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return nil, fmt.Errorf("%s %s: %s: %s", request.Method, request.URL, response.Status, body)
}

type slowReader struct {
	source         io.Reader
	bytesPerSecond int64
	nextReadTime   time.Time
}

func (c *command) limitRate(source io.Reader) io.Reader {
	return &slowReader{source: source, bytesPerSecond: int64(c.Rate), nextReadTime: time.Now()}
}

func (r *slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Until(r.nextReadTime))
	count, err := r.source.Read(buffer[:min(len(buffer), burstSize)])
	r.nextReadTime = r.nextReadTime.Add(time.Duration(int64(count) * int64(time.Second) / r.bytesPerSecond))
	return count, err
}
