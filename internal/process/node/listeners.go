package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"syscall"

	"github.com/mosaic-lens/smalti/internal/net/admission"
)

// listenerSet has a listener for admission.OriginCaller, and may have one for each other origin. Each has its
// own listen queue, so a flood of callers cannot keep the others from connecting. See journal/peer-listener.md.
type listenerSet map[admission.Origin]net.Listener

func (s listenerSet) close() {
	for _, listener := range s {
		_ = listener.Close() // The server may have closed it.
	}
}

func (n *Node) openListeners() (listenerSet, error) {
	listener, err := n.openListener()
	if err != nil {
		return nil, err
	}
	listeners := listenerSet{admission.OriginCaller: listener}
	if tcpListener, isTCP := listener.(*net.TCPListener); isTCP {
		if listeners, err = splitListener(tcpListener); err != nil {
			n.Logger.Warn("peers and health checks share the listen queue of HTTP callers", "error", err)
		}
	}
	if n.Config.HealthListen != "" {
		healthListener, err := n.Config.listen("--health-listen", n.Config.HealthListen)
		if err != nil {
			listeners.close()
			return nil, err
		}
		listeners[admission.OriginHealthPort] = healthListener
	}
	return listeners, nil
}

func (n *Node) openListener() (net.Listener, error) {
	if n.Listen != nil {
		return n.Listen()
	}
	return n.Config.listen("--listen", n.Config.Listen)
}

// listen refuses an address beyond loopback unless the node has credentials.
func (c *Config) listen(flagName, text string) (net.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	if !address.IP.IsLoopback() && !c.hasCredentials() {
		return nil, fmt.Errorf("refusing to listen on %s without credentials, because other machines can reach it; \"smalti init\" generates them", text)
	}
	listener, err := listenTCP(address.String(), configureListeningSocket)
	if errors.Is(err, syscall.EADDRNOTAVAIL) {
		err = fmt.Errorf("%w: no interface of this host has the address %s; behind NAT or a published port, pass %s :%d", err, address.IP, flagName, address.Port)
	}
	return listener, err
}

func listenTCP(address string, control func(network, address string, socket syscall.RawConn) error) (net.Listener, error) {
	config := net.ListenConfig{Control: control}
	config.SetMultipathTCP(false) // The sockets of such a listener do not inherit its options.
	return config.Listen(context.Background(), "tcp", address)
}
