package node

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// credentials are the node's token keys and TLS configurations. A reload also closes the RPC connections
// whose tokens it revokes.
type credentials struct {
	authority auth.Authority
	// serverTLS is nil in a cluster without credentials. Its first certificate is the node's.
	serverTLS atomic.Pointer[tls.Config]
	// publicTLS has only the public certificate, and is nil unless serverTLS has both.
	publicTLS atomic.Pointer[tls.Config]
	// tokenConnections maps each net.Conn that has presented a token to its presentedToken.
	tokenConnections sync.Map
	// files are those in use. Only the goroutine that loads them may read this field, and others after Node.Run.
	files *credentialFiles
}

// credentialFiles is the verified content of the files that a Config names.
type credentialFiles struct {
	// public has at most one certificate.
	public []tls.Certificate
	// The other fields are set only for a member of the cluster.
	keys        []*auth.Key
	authorities *x509.CertPool
	certificate tls.Certificate
}

// load reads the files that c names. If one is invalid, it changes nothing.
func (s *credentials) load(c *Config) error {
	if !c.hasCredentials() {
		return nil
	}
	files, err := s.readFiles(c)
	if err == nil {
		s.applyFiles(files)
	}
	return err
}

func (s *credentials) readFiles(c *Config) (files *credentialFiles, err error) {
	files = new(credentialFiles)
	if c.PublicCertFile != "" {
		certificate, err := auth.ReadKeyPair(c.PublicCertFile, c.PublicKeyFile)
		if err != nil {
			return nil, fmt.Errorf("read %s and %s: %w", c.PublicCertFile, c.PublicKeyFile, err)
		}
		if err := auth.VerifyPublicCertificate(certificate); err != nil && s.hasValidPublicCertificate() {
			return nil, fmt.Errorf("browsers would refuse %s: %w", c.PublicCertFile, err)
		}
		files.public = []tls.Certificate{certificate}
	}
	if !c.isMember() {
		return files, nil
	}
	if files.keys, err = auth.ReadKeys(c.TokenKeyFile); err != nil {
		return nil, err
	}
	if files.authorities, err = auth.ReadCertificatePool(c.CAFile); err != nil {
		return nil, err
	}
	if files.certificate, err = auth.ReadKeyPair(c.CertFile, c.KeyFile); err != nil {
		return nil, fmt.Errorf("read %s and %s: %w", c.CertFile, c.KeyFile, err)
	}
	host, _, _ := net.SplitHostPort(c.Address)
	if err := auth.VerifyNodeCertificate(files.certificate, files.authorities, host); err != nil {
		return nil, fmt.Errorf("peers would refuse %s for --address %s and --ca-file %s: %w", c.CertFile, c.Address, c.CAFile, err)
	}
	return files, nil
}

func (s *credentials) applyFiles(files *credentialFiles) {
	s.files = files
	// Each TLS record is a system call and a packet, and dynamic sizing makes four of a 4 KiB response.
	publicTLS := &tls.Config{Certificates: files.public, NextProtos: []string{"http/1.1"}, DynamicRecordSizingDisabled: true}
	if files.keys == nil {
		s.authority.SetCertificateExpiry(files.public)
		s.serverTLS.Store(publicTLS)
		return
	}
	served := append([]tls.Certificate{files.certificate}, files.public...)
	s.authority.SetKeys(files.keys)
	s.authority.SetCertificateExpiry(served)
	if files.public != nil {
		s.publicTLS.Store(publicTLS)
	}
	s.serverTLS.Store(&tls.Config{
		Certificates: served,
		// Nodes and clients share the port. Only nodes have certificates.
		ClientAuth: tls.VerifyClientCertIfGiven,
		ClientCAs:  files.authorities,
		NextProtos: publicTLS.NextProtos, DynamicRecordSizingDisabled: true,
	})
	for conn, token := range s.tokenConnections.Range {
		s.closeIfGrantChanged(conn.(net.Conn), token.(presentedToken))
	}
}

// hasValidPublicCertificate needs Config.PublicCertFile. An invalid certificate replaces no valid one,
// but it keeps no node from starting or from loading the credentials with which it serves its peers.
func (s *credentials) hasValidPublicCertificate() bool {
	current := s.serverTLS.Load()
	return current != nil && auth.VerifyPublicCertificate(current.Certificates[len(current.Certificates)-1]) == nil
}

// selectServerTLS requests no client certificate under a name that only the public certificate has,
// because a browser would prompt its user for one.
func (s *credentials) selectServerTLS(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	hasName := func(config *tls.Config) bool {
		return config.Certificates[0].Leaf.VerifyHostname(hello.ServerName) == nil
	}
	own, public := s.serverTLS.Load(), s.publicTLS.Load()
	if public != nil && hasName(public) && !hasName(own) {
		return public, nil
	}
	return own, nil
}

// presentedToken is the token of a connection. isAuthentic is from before the authorization of that connection.
type presentedToken struct {
	text        string
	isAuthentic bool
}

func (s *credentials) isTokenAuthentic(token string) bool {
	_, err := s.authority.InspectToken(token)
	return err == nil || errors.Is(err, auth.ErrExpired) // The grant ends at the expiry.
}

// closeIfGrantChanged closes conn if the key of its token was retired or loaded.
func (s *credentials) closeIfGrantChanged(conn net.Conn, token presentedToken) {
	if s.isTokenAuthentic(token.text) != token.isAuthentic {
		go conn.Close() // Closing a TLS connection writes to it.
	}
}

// trackConnections wraps the handler that upgrades RPC connections and serves them until they close.
func (s *credentials) trackConnections(upgrade http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if token := auth.GetToken(r); token != "" && s.authority.Enabled() && !auth.IsNamedToken(token) {
			tracker := &hijackTracker{ResponseWriter: w, credentials: s, token: presentedToken{token, s.isTokenAuthentic(token)}}
			defer func() { s.tokenConnections.Delete(tracker.conn) }()
			w = tracker
		}
		upgrade.ServeHTTP(w, r)
	})
}

type hijackTracker struct {
	http.ResponseWriter
	credentials *credentials
	token       presentedToken
	conn        net.Conn
}

func (t *hijackTracker) Hijack() (conn net.Conn, buffers *bufio.ReadWriter, err error) {
	if t.conn, buffers, err = http.NewResponseController(t.ResponseWriter).Hijack(); err == nil {
		t.credentials.tokenConnections.Store(t.conn, t.token)
		t.credentials.closeIfGrantChanged(t.conn, t.token) // A reload may have run since the authorization.
	}
	return t.conn, buffers, err
}

// newClientTLS returns the configuration for dialing nodes, or nil in a cluster without credentials.
func (s *credentials) newClientTLS() *tls.Config {
	if !s.authority.Enabled() {
		return nil
	}
	config := auth.NewReloadableTLS(func() *x509.CertPool { return s.serverTLS.Load().ClientCAs })
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &s.serverTLS.Load().Certificates[0], nil
	}
	return config
}

const expiredTokenRecheckInterval = 5 * time.Second

// authorizeConnection returns the privilege of an RPC connection.
func (s *credentials) authorizeConnection(r *http.Request) (rpc.Grant, error) {
	token, caller := auth.GetToken(r), rpc.Caller{Name: rpc.AnonymousCaller, Role: rpc.RoleNode, Address: r.RemoteAddr}
	switch {
	case !s.authority.Enabled():
		return rpc.Grant{Role: rpc.RoleNode, Credential: caller}, nil
	case r.TLS != nil && len(r.TLS.VerifiedChains) > 0:
		caller.Name = rpc.SystemCaller
		return rpc.Grant{Role: rpc.RoleNode, Credential: caller}, nil
	case auth.IsNamedToken(token):
		return rpc.Grant{Role: rpc.RoleAnonymous, Credential: s.authority.NewNamedCredential(token, r.RemoteAddr)}, nil
	}
	if caller.Role = rpc.RoleAnonymous; token == "" {
		return rpc.Grant{Role: rpc.RoleAnonymous, Credential: caller}, nil
	}
	identity, err := s.authority.InspectToken(token)
	if errors.Is(err, auth.ErrExpired) || errors.Is(err, auth.ErrUnknownKey) {
		// Reads need no token. The grant is short, because this node's clock may be wrong.
		return rpc.Grant{Role: rpc.RoleAnonymous, Credential: caller, ExpiresAt: time.Now().Add(expiredTokenRecheckInterval), Refusal: err}, nil
	}
	identity.Address = r.RemoteAddr
	return rpc.Grant{Role: identity.Role, Credential: identity.Caller, ExpiresAt: auth.GetExpiry(token)}, err
}
