package volumeserver

import (
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/vfs"
)

func TestServerStopsWhileAWorkerHangsOnItsDisk(t *testing.T) {
	c := startCluster(t)
	c.a.stop()
	hung, resumed, stopped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	defer close(resumed)
	reportHang := sync.OnceFunc(func() { close(hung) })
	c.a.disk.SetHook(func(_ vfs.Operation, name string) error {
		if strings.Contains(name, "lineage") {
			reportHang()
			<-resumed
		}
		return nil
	})
	c.a.launch()
	<-hung
	_ = c.a.disks.ListDisks()[0].Guard().Fail(os.ErrDeadlineExceeded) // The watchdog would take a minute.
	go func() {
		defer close(stopped)
		c.a.stop()
	}()
	select {
	case <-stopped:
	case <-time.After(time.Minute):
		t.Fatal("Run has not returned 1 minute after its context ended")
	}
}
