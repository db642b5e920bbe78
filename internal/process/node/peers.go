package node

import "github.com/mosaic-lens/smalti/internal/net/rpc"

// NewPeerPool returns a pool that dials with the credentials of the node, for a command that runs in its place.
func (c *Config) NewPeerPool() (*rpc.Pool, error) {
	var loaded credentials
	if err := loaded.load(c); err != nil {
		return nil, err
	}
	return rpc.NewPool(rpc.Dialer{ClusterID: c.ClusterID, TLS: loaded.newClientTLS()}), nil
}
