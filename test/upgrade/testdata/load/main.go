// Load uploads, reads and deletes files, and exits at the first call that fails or returns a wrong
// result. "make test-upgrade" compiles it with the Go client of the previous release.
//
// Its arguments are the metadata nodes, and SMALTI_CA_FILE and SMALTI_TOKEN its credentials. For each line of input, it prints its counts after some more
// calls. The line "audit" also makes it read every file, and exempt half of them from deletes.
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/client"
)

const (
	workerCount       = 8
	callsPerLine      = 25
	maxDeletableCount = 100
)

var callInterval = flag.Duration("interval", 5*time.Millisecond, "delay before each call of a worker")

var callCount, maxLatency atomic.Int64

type file struct {
	id   string
	seed uint64
	size int
}

func (f file) generateContent() []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], f.seed)
	content := make([]byte, f.size)
	_, _ = rand.NewChaCha8(seed).Read(content)
	return content
}

type request struct {
	isAudit bool
	done    *sync.WaitGroup
}

type worker struct {
	client                   *client.Client
	random                   *rand.Rand
	requests                 chan request
	kept, deletable, deleted []file
}

func measureCall(description string, call func() error) {
	startTime := time.Now()
	if err := call(); err != nil {
		log.Fatalf("%s: %v", description, err)
	}
	callCount.Add(1)
	for latency := int64(time.Since(startTime)); latency > maxLatency.Load(); {
		latency = max(latency, maxLatency.Swap(latency))
	}
}

func (w *worker) uploadFile() {
	f := file{seed: w.random.Uint64(), size: w.random.IntN(16 << 10)}
	switch choice := w.random.IntN(200); {
	case choice == 0:
		f.size += 9 << 20
	case choice < 10:
		f.size += w.random.IntN(3 << 20)
	}
	measureCall(fmt.Sprintf("upload %d bytes", f.size), func() error {
		info, err := w.client.Upload(context.Background(), bytes.NewReader(f.generateContent()), client.Attributes{})
		f.id = info.ID
		return err
	})
	w.deletable = append(w.deletable, f)
}

func (w *worker) checkSaved(f file) {
	measureCall("read "+f.id, func() error {
		download, err := w.client.Get(context.Background(), f.id)
		if err != nil {
			return err
		}
		defer download.Close()
		content, err := io.ReadAll(download)
		if err == nil && !bytes.Equal(content, f.generateContent()) {
			return errors.New("wrong content")
		}
		return err
	})
}

func (w *worker) checkDeleted(f file) {
	measureCall("stat the deleted file "+f.id, func() error {
		if _, err := w.client.Stat(context.Background(), f.id); !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("error is %v, expected ErrNotFound", err)
		}
		return nil
	})
}

func (w *worker) deleteFile(index int) {
	f := w.deletable[index]
	measureCall("delete "+f.id, func() error { return w.client.Delete(context.Background(), f.id) })
	w.deletable, w.deleted = slices.Delete(w.deletable, index, index+1), append(w.deleted, f)
}

func (w *worker) callRandomly() {
	time.Sleep(*callInterval)
	switch choice := w.random.IntN(10); {
	case len(w.deletable) > maxDeletableCount || choice < 2 && len(w.deletable) > 0:
		w.deleteFile(w.random.IntN(len(w.deletable)))
	case choice < 6 || len(w.deletable) == 0:
		w.uploadFile()
	case choice < 7 && len(w.deleted) > 0:
		w.checkDeleted(w.deleted[w.random.IntN(len(w.deleted))])
	case choice < 8 && len(w.kept) > 0:
		w.checkSaved(w.kept[w.random.IntN(len(w.kept))])
	default:
		w.checkSaved(w.deletable[w.random.IntN(len(w.deletable))])
	}
}

func (w *worker) auditFiles() {
	for _, f := range slices.Concat(w.kept, w.deletable) {
		w.checkSaved(f)
	}
	for _, f := range w.deleted {
		w.checkDeleted(f)
	}
	half := len(w.deletable) / 2
	w.kept, w.deletable = append(w.kept, w.deletable[:half]...), w.deletable[half:]
}

func (w *worker) run() {
	for {
		select {
		case r := <-w.requests:
			for range callsPerLine {
				w.callRandomly()
			}
			if r.isAudit {
				w.auditFiles()
			}
			r.done.Done()
		default:
			w.callRandomly()
		}
	}
}

func main() {
	flag.Parse()
	config := client.Config{Addresses: flag.Args(), Token: os.Getenv("SMALTI_TOKEN")}
	if path := os.Getenv("SMALTI_CA_FILE"); path != "" {
		certificate, err := os.ReadFile(path)
		if err != nil {
			log.Fatal(err)
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		config.TLS.RootCAs.AppendCertsFromPEM(certificate)
	}
	shared, err := client.New(config)
	if err != nil {
		log.Fatal(err)
	}
	var workers []*worker
	for index := range uint64(workerCount) {
		w := &worker{client: shared, random: rand.New(rand.NewPCG(1, index)), requests: make(chan request, 1)}
		workers = append(workers, w)
		go w.run()
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var done sync.WaitGroup
		done.Add(len(workers))
		for _, w := range workers {
			w.requests <- request{lines.Text() == "audit", &done}
		}
		done.Wait()
		fmt.Printf("%d calls so far; the longest since the last line took %v\n", callCount.Load(), time.Duration(maxLatency.Swap(0)))
	}
}
