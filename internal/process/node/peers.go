package node

import (
	"crypto/tls"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// LoadClientTLS returns what the node dials with, for a command that runs in its place. It is nil without credentials.
func (c *Config) LoadClientTLS() (*tls.Config, error) {
	var loaded credentials
	if err := loaded.load(c); err != nil {
		return nil, err
	}
	return loaded.newClientTLS(), nil
}

// NewPeerPool returns a pool that dials with LoadClientTLS.
func (c *Config) NewPeerPool() (*rpc.Pool, error) {
	tlsConfig, err := c.LoadClientTLS()
	if err != nil {
		return nil, err
	}
	return rpc.NewPool(rpc.Dialer{ClusterID: c.ClusterID, TLS: tlsConfig}), nil
}
