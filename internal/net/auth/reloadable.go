package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
)

// NewReloadableTLS returns a configuration for dialing nodes that trusts the current result of getAuthorities.
func NewReloadableTLS(getAuthorities func() *x509.CertPool) *tls.Config {
	verifyPeer := func(state tls.ConnectionState) error {
		if state.ServerName == "" {
			return errors.New("the connection has no server name to verify: dial it with rpc.NewTLSClient")
		}
		return verifyChain(state.PeerCertificates, getAuthorities(), state.ServerName, x509.ExtKeyUsageServerAuth)
	}
	// RootCAs cannot change while a configuration is in use, so verifyPeer replaces the default verification.
	return &tls.Config{InsecureSkipVerify: true, VerifyConnection: verifyPeer, MinVersion: tls.VersionTLS13}
}
