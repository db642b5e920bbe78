package frontdoor

import (
	"errors"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/cluster"
)

func TestProcessRunsWithoutAReaderOfItsLog(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"closed", "full"} {
		t.Run(name, func(t *testing.T) {
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
			_, err = writer.Write(make([]byte, 4<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
			if name == "closed" {
				require.NoError(t, reader.Close())
			}
			gateway := newDeployment(t).gateway
			command := exec.CommandContext(t.Context(), gateway.Command[0], gateway.Command[1:]...)
			command.Stderr = writer
			require.NoError(t, command.Start())
			cluster.WaitUntil(t, 30*time.Second, "the gateway answers", func() bool {
				response, err := http.Get(gateway.URL("/healthz"))
				return err == nil && response.Body.Close() == nil
			})
			// The goroutine that handles signals has logged before, and logs again.
			defer time.AfterFunc(30*time.Second, func() { _ = command.Process.Kill() }).Stop()
			require.NoError(t, errors.Join(command.Process.Signal(syscall.SIGTERM), command.Wait()))
		})
	}
}
