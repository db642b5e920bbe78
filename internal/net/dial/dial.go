// Package dial opens TCP connections whose timeout excludes the name lookup.
//
// A resolver waits for seconds before it asks the next name server, and the connect timeout is
// less than one. With one timeout for both, a silent name server would prevent every connection.
package dial

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"
)

// staleLookupDelay is how long a dial waits for a lookup before it uses the result of the previous one.
const staleLookupDelay = 50 * time.Millisecond

// PeerHopLimit is the IP TTL of a Dialer's connections, by which a node's kernel gives them their own listen queue.
// Operating systems default to 64, 128 or 255.
const PeerHopLimit = 192

var systemResolver = resolver{lookUpHost: net.DefaultResolver.LookupHost}

// Dialer is a net.Dialer whose Timeout bounds only the attempt at each IP address.
type Dialer net.Dialer

// Connector is a source address on a simulated network. As Dialer.LocalAddr, it replaces TCP and the resolver.
type Connector interface {
	net.Addr
	Connect(ctx context.Context, address string) (net.Conn, error)
}

// DialContext connects to the first IP address of address, which is host:port, that accepts.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if connector, isConnector := d.LocalAddr.(Connector); isConnector {
		ctx, cancel := context.WithTimeout(ctx, d.Timeout)
		defer cancel()
		return connector.Connect(ctx, address)
	}
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	dialer := net.Dialer(*d)
	dialer.Control = func(network, address string, socket syscall.RawConn) error {
		if err := MarkSocket(network, address, socket); err != nil || d.Control == nil {
			return err
		}
		return d.Control(network, address, socket)
	}
	ips, err := systemResolver.resolve(ctx, host)
	for _, ip := range ips {
		socket, dialErr := dialer.DialContext(ctx, network, net.JoinHostPort(ip, port))
		if dialErr == nil {
			return socket, nil
		}
		err = cmp.Or(err, dialErr)
	}
	return nil, err
}

type resolver struct {
	lookUpHost func(context.Context, string) ([]string, error)
	lookups    singleflight.Group
	// results maps each host to the []string of its last successful lookup.
	results sync.Map
}

// resolve returns the IP addresses of host: the previous ones if the lookup is slow or fails.
func (r *resolver) resolve(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	previous, hasPrevious := r.results.Load(host)
	var timeout <-chan time.Time
	if hasPrevious {
		timeout = time.After(staleLookupDelay)
	}
	// The lookup outlives its callers, so that a later one has the result. The resolver's own timeouts end it.
	lookup := r.lookups.DoChan(host, func() (any, error) {
		ips, err := r.lookUpHost(context.Background(), host)
		if err == nil {
			r.results.Store(host, ips)
		}
		return ips, err
	})
	select {
	case result := <-lookup:
		if result.Err == nil || !hasPrevious {
			return result.Val.([]string), result.Err
		}
	case <-timeout:
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: ctx.Err().Error(), Name: host}
	}
	return previous.([]string), nil
}
