// Package importclient saves the files of SeaweedFS volumes under their ids, and lists them. It needs
// the admin scope. docs/imports.md has the protocol.
package importclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/base/async"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	retryTimeout = 30 * time.Second
	retryDelay   = 100 * time.Millisecond
	// minHedgeDelay is above the usual time of a call, since a duplicate of a grant wastes keys.
	minHedgeDelay = 250 * time.Millisecond
)

// The errors of this package, for errors.Is. Those of package client occur too.
var (
	ErrNotReserved     = errors.New("the volume id is not reserved for imports")
	ErrBusy            = errors.New("another importer has opened the volume")
	ErrSuperseded      = errors.New("another importer has taken the volume over")
	ErrPartUnavailable = errors.New("the volume has files whose state is unknown")
	ErrDeleted         = errors.New("the file was deleted through this cluster")
)

// Cluster is safe for concurrent use.
type Cluster struct {
	store  *client.Client
	hedger rpc.Hedger

	// leases has what Open last saw of the volumes that were busy.
	leases protocol.LeaseObserver
}

// New returns the cluster that store calls.
func New(store *client.Client) *Cluster {
	return &Cluster{store: store, hedger: rpc.Hedger{MinDelay: minHedgeDelay}}
}

// callMetadata retries a call while the cluster is unavailable.
func callMetadata[Request, Response any](ctx context.Context, c *Cluster, procedure rpc.Procedure[Request, Response], request *Request) (*Response, error) {
	for deadline := time.Now().Add(retryTimeout); ; {
		response, err := procedure.CallHedged(ctx, &c.hedger, c.store.MetadataNodes().Clients(), request)
		if !rpc.CodeOf(err).IsNodeSpecific() || time.Now().After(deadline) || !async.Sleep(ctx, retryDelay) {
			return response, err
		}
	}
}

// Settings are the cluster's settings for imports.
type Settings struct {
	// The volume ids from FirstReserved up to, and not including, EndReserved can be imported.
	FirstReserved, EndReserved uint32
	// OldMasters is empty unless requests are forwarded to the old cluster.
	OldMasters []string
}

// IsReserved reports whether a volume can be imported.
func (s Settings) IsReserved(volume uint32) bool {
	return s.FirstReserved <= volume && volume < s.EndReserved
}

// GetSettings is linearizable.
func (c *Cluster) GetSettings(ctx context.Context) (Settings, error) {
	response, err := callMetadata(ctx, c, protocol.LookupImport, &protocol.LookupImportRequest{})
	settings := response.GetSettings()
	return Settings{settings.GetFirstReserved(), settings.GetEndReserved(), settings.GetOldMasters()}, err
}

// IsSwitched reports whether this cluster serves a volume.
func (c *Cluster) IsSwitched(ctx context.Context, volume uint32) (bool, error) {
	response, err := c.lookUp(ctx, volume, false)
	return response.GetState().GetIsSwitched(), err
}

func (c *Cluster) lookUp(ctx context.Context, volume uint32, includesBitmaps bool) (*protocol.LookupImportResponse, error) {
	response, err := callMetadata(ctx, c, protocol.LookupImport, &protocol.LookupImportRequest{Source: volume, IncludesBitmaps: includesBitmaps, ReadsArchives: true})
	switch settings := response.GetSettings(); {
	case err != nil:
		return nil, fmt.Errorf("look up volume %d: %w", volume, err)
	case settings.GetEndReserved() == 0:
		return nil, fmt.Errorf("volume %d: %w, and neither is any other", volume, ErrNotReserved)
	case !settings.IsReserved(volume):
		return nil, fmt.Errorf("volume %d: %w; those from %d to %d are", volume, ErrNotReserved, settings.FirstReserved, settings.EndReserved-1)
	}
	return response, nil
}
