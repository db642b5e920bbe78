package cluster

import (
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) { os.Exit(RunInNamespaces(m)) }

// startEchoNode returns a node whose address is a TCP echo server.
func startEchoNode(t *testing.T, host string) *Node {
	listener, err := net.Listen("tcp4", host+":0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer connection.Close()
				_, _ = io.Copy(connection, connection)
			}()
		}
	}()
	return &Node{Address: listener.Addr().String(), cluster: &Cluster{t: t}}
}

// exchangeBytes sends several segments from source and reads them back.
func exchangeBytes(source, destination *Node, timeout time.Duration) error {
	dialer := net.Dialer{Timeout: timeout, LocalAddr: &net.TCPAddr{IP: net.ParseIP(source.Host())}}
	connection, err := dialer.Dial("tcp4", destination.Address)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := connection.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	buffer := make([]byte, 200_000)
	if _, err := connection.Write(buffer); err != nil {
		return err
	}
	_, err = io.ReadFull(connection, buffer)
	return err
}

func TestNetworkFaultsAffectOnlyTheNamedLinks(t *testing.T) {
	network := NewNetwork(t)
	left, right, other := startEchoNode(t, "127.1.0.1"), startEchoNode(t, "127.1.0.2"), startEchoNode(t, "127.1.0.3")
	const shortTimeout, longTimeout, delay = 200 * time.Millisecond, 30 * time.Second, 100 * time.Millisecond

	for name, inject := range map[string]func(left, right []*Node) func(){
		"partition":         network.Partition,
		"one-way partition": network.PartitionOneWay,
		"total loss":        func(left, right []*Node) func() { return network.LosePackets(left, right, 100) },
	} {
		heal := inject([]*Node{left}, []*Node{right})
		require.Error(t, exchangeBytes(left, right, shortTimeout), name)
		require.NoError(t, exchangeBytes(left, other, longTimeout), name)
		heal()
		require.NoError(t, exchangeBytes(left, right, longTimeout), name)
	}

	network.DelayPackets([]*Node{left}, []*Node{right}, delay)
	start := time.Now()
	require.NoError(t, exchangeBytes(left, right, longTimeout))
	require.GreaterOrEqual(t, time.Since(start), 4*delay, "the handshake and the exchange are two round trips")

	network.Partition([]*Node{left}, []*Node{other})
	network.Heal()
	require.NoError(t, exchangeBytes(left, other, longTimeout))
}
