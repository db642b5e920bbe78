package harness

import (
	"net"
	"sync"
)

type listener struct {
	*Endpoint
	closed    chan struct{}
	closeOnce sync.Once
}

// OpenListener returns a listener whose Close, like the kernel's, leaves the accepted connections open.
func (e *Endpoint) OpenListener() (net.Listener, error) {
	e.network.mutex.Lock()
	defer e.network.mutex.Unlock()
	e.isRefusing = false
	return &listener{Endpoint: e, closed: make(chan struct{})}, nil
}

func (l *listener) Accept() (net.Conn, error) { return l.acceptUntil(l.closed) }

func (l *listener) Close() error {
	l.closeOnce.Do(l.refuseConnections)
	return nil
}

func (l *listener) refuseConnections() {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	l.isRefusing = true
	close(l.closed)
	for !l.isClosed {
		select {
		case queued := <-l.accepted:
			queued.closeLocked()
		default:
			return
		}
	}
}
