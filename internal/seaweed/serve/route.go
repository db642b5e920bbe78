package serve

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/mosaic-lens/smalti/internal/base/timeouts"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/importphase"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
	"github.com/mosaic-lens/smalti/internal/volume/metaclient"
)

// maxAttemptCount bounds how often a request follows a change of its volume.
const maxAttemptCount = 5

// route says who serves a file.
type route struct {
	importphase.Volume
	// mapped is set in the phase CutOver, and oldMasters in Forwarded.
	mapped     *mappedVolume
	oldMasters []string
	// isDeleted is set if the delete of the file is recorded.
	isDeleted bool
	class     *protocol.VolumeClass
}

// isSame reports whether r and other give the same answers.
func (r route) isSame(other route) bool {
	if r.mapped == nil || other.mapped == nil {
		return r.Phase == other.Phase
	}
	return r.mapped.state.MapVersion == other.mapped.state.MapVersion && len(r.mapped.signers) >= len(other.mapped.signers)
}

// findRoute may return an outdated map. Its file is then deleted, so using it fails. The route of a cached map has no Cluster.
func (s *Service) findRoute(ctx context.Context, needle fileid.Needle) (route, error) {
	// Only the metadata nodes search the archives.
	if volume, state := s.getCachedVolume(needle.Volume); volume != nil && state.ArchiveCount == 0 && !s.metadata.MayRefuseCutovers() {
		phase := importphase.Volume{Source: needle.Volume, Phase: importphase.CutOver}
		return route{Volume: phase, mapped: volume, class: state.Class, isDeleted: state.HasDeleted(needle.Key, needle.Cookie)}, nil
	}
	return s.lookUpRoute(ctx, needle)
}

// getCachedVolume returns a map and the newest known state of its volume. It returns nil unless this server
// still has one of its import volumes, and knows neither a later map nor a later rebuild.
func (s *Service) getCachedVolume(source uint32) (*mappedVolume, *protocol.ImportState) {
	cached, found := s.volumes.Load(source)
	if !found {
		return nil, nil
	}
	volume := cached.(*mappedVolume)
	switch local := s.files.GetLocalState(volume.localPart); {
	case local == nil, local.MapVersion > volume.state.MapVersion, local.Revision/protocol.EpochsPerRecovery > volume.state.Revision/protocol.EpochsPerRecovery:
		s.volumes.CompareAndDelete(source, cached)
		return nil, nil
	case local.Revision > volume.state.Revision:
		return volume, local
	}
	return volume, volume.state
}

// lookUpVolume is linearizable. Its route lacks mapped. A state with knownMapVersion lacks its deletes.
func (s *Service) lookUpVolume(ctx context.Context, needle fileid.Needle, knownMapVersion uint64) (route, *protocol.LookupImportResponse, error) {
	response, err := s.lookUpImport(ctx, &protocol.LookupImportRequest{
		Source: needle.Volume, NeedleKey: &needle.Key, Cookie: needle.Cookie, KnownMapVersion: knownMapVersion,
	})
	if err != nil {
		return route{}, nil, err
	}
	return route{
		Volume: importphase.Classify(needle.Volume, response), oldMasters: response.Settings.GetOldMasters(), isDeleted: response.IsDeleted,
		class: cmp.Or(response.State.GetClass(), response.PrivateClass),
	}, response, nil
}

// lookUpRoute is linearizable.
func (s *Service) lookUpRoute(ctx context.Context, needle fileid.Needle) (route, error) {
	ctx, cancel := context.WithTimeout(ctx, metaclient.RequestTimeout)
	defer cancel()
	cached, state := s.getCachedVolume(needle.Volume)
	r, response, err := s.lookUpVolume(ctx, needle, state.GetMapVersion())
	if err != nil || r.Phase != importphase.CutOver {
		return r, err
	}
	if cached != nil && state.MapVersion >= response.State.MapVersion {
		if r.mapped = cached; cached.hasParts(response.Parts) {
			return r, nil
		}
		s.volumes.CompareAndDelete(needle.Volume, cached)
		return s.lookUpRoute(ctx, needle)
	}
	if r.mapped, err = newLocalVolume(ctx, s.files, response); err == nil {
		s.volumes.Store(needle.Volume, r.mapped)
	}
	return r, err
}

// lookUpAnyRoute is lookUpRoute, except that it relays the calls for a volume of which this server has no import volume.
func (s *Service) lookUpAnyRoute(ctx context.Context, needle fileid.Needle) (route, error) {
	r, response, err := s.lookUpVolume(ctx, needle, 0)
	if err == nil && r.Phase == importphase.CutOver {
		r.mapped = newMappedVolume(s.files, response)
	}
	return r, err
}

// router finds the route of a file at first, and again after an attempt.
type router struct {
	find, lookUp func(ctx context.Context, needle fileid.Needle) (route, error)
}

// getLocalRouter refuses a volume that is cut over, and of which this server has no import volume.
func (s *Service) getLocalRouter() router { return router{s.findRoute, s.lookUpRoute} }

// followRoute calls attempt until it reports a final outcome, or the volume has the same route after the call as before.
func (r router) followRoute(ctx context.Context, needle fileid.Needle, attempt func(route) (isFinal bool, err error)) error {
	current, err := r.find(ctx, needle)
	if err != nil {
		return err
	}
	for range maxAttemptCount {
		startTime := time.Now()
		isFinal, attemptErr := attempt(current)
		if isFinal {
			return attemptErr
		}
		next, err := r.lookUpAfter(ctx, needle, startTime, attemptErr)
		switch {
		case err != nil:
			return err
		case !next.isSame(current):
			current = next
		case errors.Is(attemptErr, errPartLost) && next.Cluster.IsSuspended() && !next.isDeleted:
			return importphase.Volume{Source: needle.Volume, Phase: importphase.Suspended}.CheckResumed()
		default:
			return attemptErr
		}
	}
	return rpc.Errorf(rpc.Unavailable, "the map of volume %d keeps changing", needle.Volume)
}

// lookUpAfter follows an attempt that began at startTime. After a refusal, both share the timeout of one request.
func (r router) lookUpAfter(ctx context.Context, needle fileid.Needle, startTime time.Time, attemptErr error) (route, error) {
	if attemptErr != nil && rpc.CodeOf(attemptErr) == rpc.Unavailable {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, max(timeouts.Request-time.Since(startTime), timeouts.LastStep))
		defer cancel()
	}
	return r.lookUp(ctx, needle)
}
