package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/mosaic-lens/smalti/internal/auth"
	"github.com/mosaic-lens/smalti/internal/rpc"
)

// credentials are the node's token keys and TLS configurations. A reload affects later connections only.
type credentials struct {
	authority auth.Authority
	// serverTLS is nil in a cluster without credentials. Its first certificate is the node's.
	serverTLS atomic.Pointer[tls.Config]
}

// load reads the files that c names. If one is invalid, it changes nothing.
func (s *credentials) load(c *Config) error {
	if !c.hasCredentials() {
		return nil
	}
	keys, err := auth.ReadKeys(c.TokenKeyFile)
	if err != nil {
		return err
	}
	authorities, err := auth.ReadCertificatePool(c.CAFile)
	if err != nil {
		return err
	}
	certificate, err := tls.LoadX509KeyPair(c.CertFile, c.KeyFile)
	if err != nil {
		return fmt.Errorf("read %s and %s: %w", c.CertFile, c.KeyFile, err)
	}
	host, _, _ := net.SplitHostPort(c.Address)
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: authorities, DNSName: host}); err != nil {
		return fmt.Errorf("peers would refuse %s for --address %s and --ca-file %s: %w", c.CertFile, c.Address, c.CAFile, err)
	}
	served := []tls.Certificate{certificate}
	if c.PublicCertFile != "" {
		public, err := tls.LoadX509KeyPair(c.PublicCertFile, c.PublicKeyFile)
		if err != nil {
			return fmt.Errorf("read %s and %s: %w", c.PublicCertFile, c.PublicKeyFile, err)
		}
		served = append(served, public)
	}
	s.authority.SetKeys(keys)
	s.serverTLS.Store(&tls.Config{
		Certificates: served,
		// Nodes and clients share the port. Only nodes have certificates.
		ClientAuth: tls.VerifyClientCertIfGiven,
		ClientCAs:  authorities,
		NextProtos: []string{"http/1.1"},
	})
	return nil
}

// newClientTLS returns the configuration for dialing nodes, or nil in a cluster without credentials.
func (s *credentials) newClientTLS() *tls.Config {
	if !s.authority.Enabled() {
		return nil
	}
	return &tls.Config{
		RootCAs:    s.serverTLS.Load().ClientCAs,
		MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &s.serverTLS.Load().Certificates[0], nil
		},
	}
}

// authorizeConnection returns the privilege of an RPC connection.
func (s *credentials) authorizeConnection(r *http.Request) (rpc.Grant, error) {
	if !s.authority.Enabled() || r.TLS != nil && len(r.TLS.VerifiedChains) > 0 {
		return rpc.Grant{Role: rpc.RoleNode}, nil
	}
	token := auth.GetToken(r)
	if token == "" {
		return rpc.Grant{Role: rpc.RoleAnonymous}, nil
	}
	scope, expiresAt, err := s.authority.InspectToken(token)
	grant := rpc.Grant{Role: rpc.RoleAnonymous, ExpiresAt: expiresAt}
	switch scope {
	case auth.ScopeAPI:
		grant.Role = rpc.RoleClient
	case auth.ScopeAdmin:
		grant.Role = rpc.RoleAdmin
	}
	return grant, err
}

// getExpiry returns the Unix time at which the first served certificate expires.
func (s *credentials) getExpiry() float64 {
	certificates := s.serverTLS.Load().Certificates
	expiry := certificates[0].Leaf.NotAfter.Unix()
	for _, certificate := range certificates[1:] {
		expiry = min(expiry, certificate.Leaf.NotAfter.Unix())
	}
	return float64(expiry)
}
