package importer

import (
	"context"
	"io"
	"maps"
	"slices"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/seaweed/importclient"
)

// A delete takes the chunks of a file only if it can read their list from the cluster. It cannot before the cutover, while
// the import is suspended, or if the list is lost. A pass completes such a delete with the manifest that SeaweedFS has.

// deletedManifest is a chunked file that was deleted through the cluster.
type deletedManifest struct {
	subject Warning
	chunks  map[fileid.Needle]bool
}

// hasRemainingChunks reports whether the entry of key is deleted, and still has its chunk list.
func (p *pass) hasRemainingChunks(key uint64) bool {
	held, _ := p.session.Find(key)
	return held.State == importclient.Deleted && p.session.MayHaveRemainingChunks(key, held.Cookie)
}

// addDeletedManifest is for a file whose id is deleted. It ignores a damaged manifest, which another replica may have intact.
func (p *pass) addDeletedManifest(f *file) {
	if !f.IsManifest() || !p.session.MayHaveRemainingChunks(f.Key, f.Cookie) {
		return
	}
	if _, _, err := f.CopyContent(io.Discard); err != nil {
		return
	}
	manifest, err := f.ReadManifest()
	if err != nil {
		return
	}
	chunks, _ := parseChunks(manifest.Chunks) // There are none after an error.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	id := fileid.Needle{Volume: p.job.volumeID, Key: f.Key, Cookie: f.Cookie}
	if p.deletedManifests[id] == nil {
		p.deletedManifests[id] = &deletedManifest{subject: f.subject, chunks: map[fileid.Needle]bool{}}
	}
	for _, c := range chunks {
		if p.settings.IsReserved(c.id.Volume) {
			p.deletedManifests[id].chunks[c.id] = true
		}
	}
}

// deleteRemainingChunks follows the files of all local replicas, so that those are joined which share a chunk with a deleted one.
// It omits a key on which the replicas disagree: the operator may have deleted the id of a damaged copy. It stops at the first failure.
func (p *pass) deleteRemainingChunks(ctx context.Context) {
	for _, id := range slices.SortedFunc(maps.Keys(p.deletedManifests), compareNeedles) {
		if p.hasVotes(id.Key) || !p.session.MayHaveRemainingChunks(id.Key, id.Cookie) {
			continue
		}
		manifest := p.deletedManifests[id]
		if err := p.session.DeleteChunks(ctx, id.Key, id.Cookie, slices.Collect(maps.Keys(manifest.chunks))); err != nil {
			manifest.subject.Cause = "the file is deleted, but its chunks are not; run the import again: " + err.Error()
			p.unprovenDeletes[id.Key] = manifest.subject
			return
		}
	}
}
