package admission

import (
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSYNFilterDropsOnlyTheNewConnectionsOfItsAddresses(t *testing.T) {
	for _, filteredHost := range []string{"127.0.0.2", "::1"} {
		t.Run(filteredHost, func(t *testing.T) {
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.ParseIP(filteredHost)})
			if err != nil {
				t.Skip(err)
			}
			defer listener.Close()
			dial := func(timeout time.Duration) (net.Conn, error) {
				conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(filteredHost)}, Timeout: timeout}).Dial("tcp", listener.Addr().String())
				if err == nil {
					t.Cleanup(func() { _ = conn.Close() })
				}
				return conn, err
			}
			addresses := make([]netip.Addr, maxFilteredAddressCount)
			for index := range addresses {
				addresses[index] = getTestAddress(index)
			}
			require.NoError(t, setSYNFilter(listener, addresses, 0))
			client, err := dial(time.Minute)
			require.NoError(t, err)
			accepted, err := listener.AcceptTCP()
			require.NoError(t, err)
			defer accepted.Close()

			for _, index := range []int{0, 254, 255, maxFilteredAddressCount - 1} {
				addresses[index] = netip.MustParseAddr(filteredHost)
				require.NoError(t, setSYNFilter(listener, addresses, 0))
				require.NoError(t, setSYNFilter(accepted, addresses, 0))
				_, err = dial(50 * time.Millisecond)
				require.True(t, os.IsTimeout(err), "index %d: %v", index, err)
				addresses[index] = getTestAddress(index)
			}
			_, err = client.Write([]byte("a"))
			require.NoError(t, err)
			require.NoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
			_, err = io.ReadFull(accepted, make([]byte, 1))
			require.NoError(t, err)

			for range 2 {
				require.NoError(t, setSYNFilter(listener, nil, 1))
			}
			_, err = dial(time.Minute)
			require.NoError(t, err)
		})
	}
}

func TestCanceledRequestCountsAsAbandonedOnlyAtASaturatedNode(t *testing.T) {
	for expectedCount, isSaturated := range []bool{false, true} {
		c := newTestController()
		c.syns.isSaturated.Store(isSaturated)
		conn, client := c.connectSocket(t)
		conn.phase = phaseEstablished
		c.syns.isRunning.Store(true) // No window ends.
		require.NoError(t, client.Close())
		_, err := conn.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, conn.BeginRequest(PriorityDefault))
		conn.EndRequest()
		conn.EndRequest()
		require.Equal(t, expectedCount, c.syns.addresses[netip.MustParseAddr("127.0.0.1")].count)
	}
}
