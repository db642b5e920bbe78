//go:build !linux

package node

import (
	"errors"
	"net"

	"github.com/mosaic-lens/smalti/internal/net/admission"
)

func splitListener(first *net.TCPListener) (listenerSet, error) {
	return listenerSet{admission.OriginCaller: first}, nil
}

func steerConnections(net.Listener, []sourceID) error { return errors.ErrUnsupported }
