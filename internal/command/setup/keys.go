package setup

import (
	"fmt"
	"os"
	"time"

	"github.com/mosaic-lens/smalti/internal/net/auth"
)

const day = 24 * time.Hour

// tokenLifetimes differ, so that the alerts and the admin commands still work when the API token has expired.
var tokenLifetimes = map[auth.Scope]time.Duration{auth.ScopeAPI: 365 * day, auth.ScopeAdmin: 425 * day, auth.ScopeMonitor: 485 * day}

var clientScopes = []auth.Scope{auth.ScopeMonitor, auth.ScopeAPI, auth.ScopeAdmin}

// TokenCommand is "smalti token".
type TokenCommand struct {
	Directory
	Scope    string        `arg:"" enum:"monitor,assign,api,admin" help:"monitor: metrics and status. assign: assign and submit. api: both, and delete. admin: everything."`
	ValidFor time.Duration `default:"8760h" help:"Lifetime of the token."`
}

// Help returns the details for --help.
func (*TokenCommand) Help() string {
	return `Example:

    smalti token admin --valid-for 1h`
}

// Run prints the token.
func (c *TokenCommand) Run() error {
	if c.ValidFor <= 0 {
		return fmt.Errorf("--valid-for is %s, expected a positive duration", c.ValidFor)
	}
	keys, err := auth.ReadKeys(c.getPath(tokenKeyFile))
	if err != nil {
		return err
	}
	scope, _ := auth.ParseScope(c.Scope)
	fmt.Println(issueToken(keys, scope, c.ValidFor))
	return nil
}

func issueToken(keys []*auth.Key, scope auth.Scope, lifetime time.Duration) string {
	var authority auth.Authority
	authority.SetKeys(keys)
	return authority.IssueToken(scope, time.Now().Add(lifetime))
}

// RotateKeyCommand is "smalti rotate-key".
type RotateKeyCommand struct {
	Directory
	Step string `arg:"" enum:"add,activate,retire" help:"add: nodes accept a new key. activate: nodes sign with it. retire: nodes refuse the old key."`
}

// Help returns the details for --help.
func (*RotateKeyCommand) Help() string {
	return `After each step, copy token.key to every host and reload its nodes (SIGHUP). Give the clients their new tokens between activate and retire. No request fails, and no file URL changes.

Example:

    smalti rotate-key add`
}

// Run performs one step. The key file is in one of three states: [old], [old new] or [new old].
func (c *RotateKeyCommand) Run() error {
	keys, err := auth.ReadKeys(c.getPath(tokenKeyFile))
	if err != nil {
		return err
	}
	if expected := getNextStep(keys); c.Step != expected {
		return fmt.Errorf("the next step for %s is %q, not %q", c.getPath(tokenKeyFile), expected, c.Step)
	}
	switch c.Step {
	case "add":
		keys = append(keys, auth.GenerateKey())
		keys[1].Generation = keys[0].Generation + 1
	case "activate":
		keys[0], keys[1] = keys[1], keys[0]
		if err := c.writeTokens(keys); err != nil {
			return err
		}
	case "retire":
		keys = keys[:1]
	}
	if err := c.writeKeys(keys); err != nil {
		return err
	}
	fmt.Printf("Key %s signs, and keys %s verify. Copy %s to every host and reload its nodes.\n", keys[0], keys, tokenKeyFile)
	return nil
}

func getNextStep(keys []*auth.Key) string {
	switch {
	case len(keys) == 1:
		return "add"
	case keys[0].Generation < keys[1].Generation:
		return "activate"
	default:
		return "retire"
	}
}

// writeKeys updates the key file and its copy for each host.
func (d Directory) writeKeys(keys []*auth.Key) error {
	hosts, err := os.ReadDir(d.getPath(hostsDirectory))
	if err != nil {
		return err
	}
	for _, host := range hosts {
		if !host.IsDir() {
			continue
		}
		if err := writeSecret(d.getPath(hostsDirectory, host.Name(), tokenKeyFile), auth.EncodeKeys(keys)); err != nil {
			return err
		}
	}
	return writeSecret(d.getPath(tokenKeyFile), auth.EncodeKeys(keys))
}

func (d Directory) writeTokens(keys []*auth.Key) error {
	for _, scope := range clientScopes {
		token := issueToken(keys, scope, tokenLifetimes[scope])
		directories := []string{"."}
		if scope == auth.ScopeAPI {
			directories = append(directories, gatewayDirectory)
		}
		for _, directory := range directories {
			if err := writeSecret(d.getPath(directory, getTokenFileName(scope)), []byte(token+"\n")); err != nil {
				return err
			}
		}
	}
	return nil
}

func getTokenFileName(scope auth.Scope) string { return scope.String() + ".token" }
