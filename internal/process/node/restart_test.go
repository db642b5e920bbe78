package node

import (
	"context"
	"log/slog"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// restartingService calls beforeRestart, and then asks for a restart.
type restartingService struct {
	*echoService
	beforeRestart func()
}

func (s restartingService) Run(context.Context) error {
	s.beforeRestart()
	return ErrRestart
}

func TestRestartKeepsTheLoadedCredentialsIfTheirFilesAreInvalid(t *testing.T) {
	config, _ := newSecureConfig(t)
	require.NoError(t, config.Normalize(0))
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: newClientTLS(t, config), DisableKeepAlives: true}}
	var isRestart []bool
	var statuses []int
	newService := func(environment Environment) (Service, error) {
		isRestart = append(isRestart, environment.IsRestart)
		return restartingService{new(echoService), func() {
			if response, err := client.Get("https://" + config.Address + "/healthz"); err == nil && response.Body.Close() == nil {
				statuses = append(statuses, response.StatusCode)
			}
		}}, nil
	}
	first := &Node{Config: config, Logger: slog.New(slog.DiscardHandler), NewService: newService}
	require.ErrorIs(t, first.Run(t.Context()), ErrRestart)
	require.NoError(t, os.Truncate(config.KeyFile, 100))

	second := first.NewSuccessor()
	require.ErrorIs(t, second.Run(t.Context()), ErrRestart)
	require.ErrorIs(t, second.NewSuccessor().Run(t.Context()), ErrRestart)
	require.Equal(t, []bool{false, true, true}, isRestart)
	require.Equal(t, []int{http.StatusOK, http.StatusOK, http.StatusOK}, statuses)

	started := &Node{Config: config, Logger: first.Logger, NewService: newService}
	require.ErrorContains(t, started.Run(t.Context()), config.KeyFile)
}
