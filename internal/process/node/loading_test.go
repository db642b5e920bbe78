package node

import (
	"errors"
	"log/slog"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func checkListening(address string) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	return conn.Close()
}

func waitUntilListening(t *testing.T, address string) {
	require.Eventually(t, func() bool { return checkListening(address) == nil }, waitTimeout, pollInterval)
}

func TestLoadingNodeRefusesConnections(t *testing.T) {
	config, errLoaded := newTestConfig(t), errors.New("the service has loaded")
	require.NoError(t, config.Normalize(0))
	process := &Node{Config: config, Logger: slog.New(slog.DiscardHandler), NewService: func(Environment) (Service, error) {
		require.ErrorIs(t, checkListening(config.Address), syscall.ECONNREFUSED)
		return nil, errLoaded
	}}
	require.ErrorIs(t, process.Run(t.Context()), errLoaded)
}

func TestNodeWithAnAddressInUseLoadsNothing(t *testing.T) {
	config := newTestConfig(t)
	startNode(t, config)
	process := &Node{Config: config, Logger: slog.New(slog.DiscardHandler), NewService: func(Environment) (Service, error) {
		return nil, errors.New("the service has loaded")
	}}
	require.ErrorIs(t, process.Run(t.Context()), syscall.EADDRINUSE)
}
