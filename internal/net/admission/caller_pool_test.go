package admission

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/test/knownbug"
)

// pipeSocket is the server's side of a connection in memory, which simulated time requires.
type pipeSocket struct{ net.Conn }

type pipeControl struct {
	syscall.RawConn
	pipe net.Conn
}

func (s pipeSocket) SyscallConn() (syscall.RawConn, error) { return pipeControl{pipe: s.Conn}, nil }
func (pipeSocket) CloseWrite() error                       { return nil }
func (pipeSocket) SetLinger(int) error                     { return nil }

// Control fails once either side is closed, which inspectSocket reports as a disconnect.
func (c pipeControl) Control(func(uintptr)) error { return c.pipe.SetDeadline(time.Time{}) }

// servePipe answers each admitted request 30 ms after its arrival, or after the end of the outage.
func (c *Controller) servePipe(socket Socket, outageStart, outageEnd time.Time) {
	conn := c.Accept(socket, false, OriginCaller)
	defer conn.Close()
	for reader := bufio.NewReader(conn); ; {
		if _, err := http.ReadRequest(reader); err != nil {
			return
		}
		status := http.StatusServiceUnavailable
		if conn.BeginRequest(PriorityDefault) == nil {
			if time.Now().After(outageStart) {
				time.Sleep(time.Until(outageEnd))
			}
			time.Sleep(30 * time.Millisecond)
			status = http.StatusOK
			conn.EndRequest()
		}
		_, _ = fmt.Fprintf(conn, "HTTP/1.1 %d \r\nContent-Length: 0\r\n\r\n", status) // The next read fails too.
	}
}

// measureLateFailures returns the share of failures in the tenth second after an outage, at a gateway with idle threads.
// Its caller sends 500 requests a second through a bounded pool, and has the spare CPU for one connect in each connectTime.
// With forcesRefusals, the gateway refuses requests for a while, as it would if it were short of CPU itself.
func measureLateFailures(t *testing.T, connectTime time.Duration, forcesRefusals bool) (failedShare float64) {
	synctest.Test(t, func(t *testing.T) {
		c := NewController(Config{MaxConnections: 100_000, ThreadCount: testThreadCount, HasOnlyLocalCallers: true})
		c.accepts.countRunnable = func() int { return 0 }
		outageStart, outageEnd := time.Now().Add(time.Second), time.Now().Add(5*time.Second)
		if forcesRefusals {
			time.AfterFunc(time.Until(outageEnd)+5*time.Second, func() {
				c.accepts.refusingWindowCount.Store(refusalWindowCount)
				c.accepts.recordAccept(saturatedAcceptDelay, true) // This starts the windows.
			})
		}
		callerCPU := make(chan struct{}, 1)
		caller := &http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{
			MaxConnsPerHost: 200, MaxIdleConnsPerHost: 200,
			DialContext: func(context.Context, string, string) (net.Conn, error) {
				callerCPU <- struct{}{}
				time.Sleep(connectTime)
				<-callerCPU
				local, remote := net.Pipe()
				go c.servePipe(pipeSocket{Conn: remote}, outageStart, outageEnd)
				return local, nil
			},
		}}
		sendRequest := func() bool {
			response, err := caller.Get("http://gateway/")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
		startLoad := func(duration time.Duration) *outcomes {
			const interval = 2 * time.Millisecond
			o := new(outcomes)
			for range duration / interval {
				o.start(sendRequest)
				time.Sleep(interval)
			}
			return o
		}
		before := startLoad(900 * time.Millisecond)
		startLoad(time.Until(outageEnd) + 9*time.Second)
		late := startLoad(time.Second)
		startLoad(caller.Timeout)
		time.Sleep(time.Minute)
		caller.CloseIdleConnections()
		before.Wait()
		late.Wait()
		require.Empty(t, before.refused)
		failedShare = float64(len(late.refused)) / float64(len(late.refused)+len(late.admitted))
	})
	return failedShare
}

// Each request gets its connection just before its deadline and closes it, and the connects keep the caller's queue full.
func TestCallerWithABoundedPoolRecoversFromAnOutageAtAnIdleGateway(t *testing.T) {
	const cheapConnectTime, costlyConnectTime = 100 * time.Microsecond, 3 * time.Millisecond
	require.Zero(t, measureLateFailures(t, cheapConnectTime, false), "a caller with spare CPU")
	require.Zero(t, measureLateFailures(t, costlyConnectTime, true), "a gateway that refuses")
	failedShare := measureLateFailures(t, costlyConnectTime, false)
	knownbug.ExpectFailure(t, "A gateway can stay down after an outage", `Should be zero, but was (1|0\.9)`, func(t require.TestingT) {
		require.Zero(t, failedShare)
	})
}
