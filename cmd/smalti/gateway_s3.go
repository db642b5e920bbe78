package main

import (
	"fmt"
	"net"
	"strings"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/api/gateway"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/process/node"
)

type s3Flags struct {
	Listen string   `placeholder:"[IP]:PORT" help:"Address on which to serve the S3 API, which needs a name index and an api token. One beyond loopback needs --public-cert-file."`
	Domain []string `default:"localhost,s3.localhost" placeholder:"HOST" help:"Host names of the S3 endpoint. A request to BUCKET.HOST is virtual-hosted. Default: ${default}."`
}

// normalizeFlags refuses flags that are malformed, or that the gateway's credentials do not permit.
func (f *s3Flags) normalizeFlags(clientConfig client.Config, hasCertificate bool) error {
	if f.Listen == "" {
		return nil
	}
	address, err := net.ResolveTCPAddr("tcp", f.Listen)
	if err != nil {
		return fmt.Errorf("--s3-listen: %w", err)
	} else if !address.IP.IsLoopback() && (clientConfig.TLS == nil || !hasCertificate) {
		return fmt.Errorf("refusing --s3-listen %s without --ca-file and --public-cert-file, because other machines can reach it", f.Listen)
	}
	for index, domain := range f.Domain {
		if f.Domain[index] = strings.ToLower(strings.Trim(domain, " .*")); f.Domain[index] == "" || strings.ContainsAny(domain, ":/") {
			return fmt.Errorf("--s3-domain is %q, expected a host name without a scheme or a port, such as s3.example.com", domain)
		}
	}
	if err := auth.CheckStatedScope(clientConfig.Token, auth.ScopeAPI); err != nil && clientConfig.TLS != nil {
		return fmt.Errorf("--s3-listen needs an api token in --token-file: %w", err)
	}
	return nil
}

func (f *s3Flags) newService(config gateway.Config, environment node.Environment) (node.Service, error) {
	server, err := gateway.New(config, environment)
	if err != nil || f.Listen == "" {
		return server, err
	}
	return server.AddS3(f.Domain, environment), nil
}
