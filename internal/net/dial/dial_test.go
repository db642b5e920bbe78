package dial

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const nameServerTimeout = 5 * time.Second

func TestTimeoutExcludesTheLookup(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	dialer := Dialer{Timeout: time.Second}
	systemResolver.lookUpHost = func(context.Context, string) ([]string, error) {
		time.Sleep(dialer.Timeout)
		return []string{"::1", "127.0.0.1"}, nil
	}
	defer func() { systemResolver.lookUpHost = net.DefaultResolver.LookupHost }()

	socket, err := dialer.DialContext(t.Context(), "tcp", "volume-1:"+port)
	require.NoError(t, err)
	require.NoError(t, socket.Close())
}

func TestSlowLookupDelaysOnlyTheFirstDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan string, 3)
		r := resolver{lookUpHost: func(context.Context, string) ([]string, error) {
			time.Sleep(nameServerTimeout)
			return []string{<-answers}, nil
		}}
		for _, step := range []struct {
			answer, expected string
			expectedDelay    time.Duration
		}{
			{"127.0.0.1", "127.0.0.1", nameServerTimeout},
			{"127.0.0.2", "127.0.0.1", staleLookupDelay},
			{"127.0.0.2", "127.0.0.2", staleLookupDelay},
		} {
			answers <- step.answer
			startTime := time.Now()
			ips, err := r.resolve(t.Context(), "volume-1")
			require.NoError(t, err)
			require.Equal(t, []string{step.expected}, ips)
			require.Equal(t, step.expectedDelay, time.Since(startTime))
			time.Sleep(nameServerTimeout)
		}
	})
}

func TestFailedLookupKeepsThePreviousAddresses(t *testing.T) {
	var answer []string
	errNoAnswer := errors.New("no answer")
	r := resolver{lookUpHost: func(context.Context, string) ([]string, error) {
		if answer == nil {
			return nil, errNoAnswer
		}
		return answer, nil
	}}
	_, err := r.resolve(t.Context(), "volume-1")
	require.ErrorIs(t, err, errNoAnswer)
	for _, answer = range [][]string{{"127.0.0.1"}, nil} {
		ips, err := r.resolve(t.Context(), "volume-1")
		require.NoError(t, err)
		require.Equal(t, []string{"127.0.0.1"}, ips)
	}
}
