package purge

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mosaic-lens/smalti/client"
)

// maxDeletesInFlight bounds the open loop. A delete beyond it fails unsent.
const maxDeletesInFlight = 8192

type deleter func(ctx context.Context, id string) error

// newHTTPDeleter returns a deleter that ignores Retry-After, and repeats a failed request at once at the next replica.
func newHTTPDeleter(store *client.Client, transport http.RoundTripper) deleter {
	var locationsByVolume sync.Map
	return func(ctx context.Context, id string) (err error) {
		volume, _, _ := strings.Cut(id, ",")
		cached, found := locationsByVolume.Load(volume)
		if !found {
			if cached, err = store.Lookup(ctx, id); err != nil {
				return err
			}
			locationsByVolume.Store(volume, cached)
		}
		locations := cached.([]client.Location)
		firstIndex := rand.IntN(len(locations))
		if sendDelete(ctx, transport, locations[firstIndex].Address, id) == nil {
			return nil
		}
		return sendDelete(ctx, transport, locations[(firstIndex+1)%len(locations)].Address, id)
	}
}

func sendDelete(ctx context.Context, transport http.RoundTripper, address, id string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodDelete, "http://"+address+"/"+id, nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusAccepted {
		return fmt.Errorf("DELETE %s at %s: status %d: %s", id, address, response.StatusCode, body)
	}
	return err
}

// deleteInOpenLoop returns the ids whose delete succeeded within requestTimeout.
func deleteInOpenLoop(ctx context.Context, deleteFile deleter, ids []string, deletesPerSecond int) []string {
	var group errgroup.Group
	group.SetLimit(maxDeletesInFlight)
	deletedIDs, startTime := make([]string, len(ids)), time.Now()
	for index, id := range ids {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * time.Second / time.Duration(deletesPerSecond))))
		group.TryGo(func() error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			if deleteFile(ctx, id) == nil {
				deletedIDs[index] = id
			}
			return nil
		})
	}
	_ = group.Wait() // No goroutine fails.
	return slices.DeleteFunc(deletedIDs, func(id string) bool { return id == "" })
}
