package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"time"
)

const (
	// A change is loaded once two polls in a row have read it, so that a tool can replace the files one by one.
	credentialPollInterval = 2 * time.Second
	// reloadRetryInterval repeats a failed reload: a certificate may not be valid yet, or a token not yet verifiable.
	reloadRetryInterval = 10 * time.Second
)

// hashCredentials identifies the contents of the node's certificates, keys and tokens.
func (c *Config) hashCredentials() (sum [sha256.Size]byte) {
	hash := sha256.New()
	for _, path := range append([]string{c.CAFile, c.CertFile, c.KeyFile, c.TokenKeyFile, c.PublicCertFile, c.PublicKeyFile}, c.ServiceCredentialFiles...) {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() { // A read of a pipe would block, or consume it.
			content, err := os.ReadFile(path)
			fmt.Fprintf(hash, "%q %v\n", content, err)
		}
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// watchCredentials reloads the credentials at each signal, and when their files differ from loadedSum, until ctx ends.
func (n *Node) watchCredentials(ctx context.Context, service Service, loadedSum [sha256.Size]byte) {
	var polls, retry <-chan time.Time
	if n.Config.hasCredentials() || len(n.Config.ServiceCredentialFiles) > 0 {
		polls = time.Tick(credentialPollInterval)
	}
	for polledSum := loadedSum; ; {
		select {
		case <-ctx.Done():
			return
		case <-n.Reload:
			n.reopenAccessLog()
		case <-retry:
		case <-polls:
			previousSum := polledSum
			if polledSum = n.Config.hashCredentials(); polledSum != previousSum || polledSum == loadedSum {
				continue
			}
		}
		loadedSum, retry = n.Config.hashCredentials(), nil
		if err := n.reloadCredentials(service); err != nil {
			n.Logger.Error("reload failed; the previous credentials stay in use", "error", err, "retry_interval", reloadRetryInterval)
			retry = time.After(reloadRetryInterval)
		} else {
			n.Logger.Info("reloaded the credentials")
		}
	}
}

func (n *Node) reopenAccessLog() {
	if n.accessLog == nil {
		return
	}
	if err := n.accessLog.Reopen(); err != nil {
		n.Logger.Error("reopening the access log failed", "error", err)
	}
}

func (n *Node) reloadCredentials(service Service) error {
	err := n.credentials.load(n.Config)
	if reloader, isReloader := service.(Reloader); isReloader && err == nil {
		return reloader.Reload()
	}
	return err
}
