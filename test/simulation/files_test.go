package simulation

import (
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/mosaic-lens/smalti/client"
	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
)

const (
	recentFileCount = 20
	// maxFileCount bounds the files that outlast a round, and so the memory and the checks of a long run.
	maxFileCount = 300
	// maxHistoryLength bounds the answers that a violation prints.
	maxHistoryLength = 30
)

// fileSet has the ids that the application knows.
type fileSet struct {
	// index has the S3 objects. It is nil until prepareIndex has added a name index.
	index        *nameIndex
	files        []*file
	filesByKey   map[fileKey]*file // nil for a file that trimFiles has removed.
	contentCount uint64
	// mayHaveLostCopies is set from the first round on whose faults may destroy synced data.
	mayHaveLostCopies bool
}

// fileKey omits an id's signature, which would hide that a key was issued twice.
type fileKey struct{ volume, key uint32 }

type file struct {
	fileKey
	fileState
	id         string
	isImported bool
	// assignment is empty if the Go client or the gateway made the assign.
	assignment client.Assignment
	// contents has all that were sent to the id.
	contents []*content
	history  []string
	// verifiedRound is the last round after whose faults the file got 200 or 404.
	verifiedRound *round
}

// fileState is what the answers so far have established.
type fileState struct {
	// savedContent was acknowledged or read.
	savedContent *content
	// savedRound and savedTime say when savedContent was set.
	savedRound *round
	savedTime  time.Time
	// mayBeDeleted is set when a delete is sent, and isDeleted when it is acknowledged.
	mayBeDeleted, isDeleted bool
	// deleteTime is that of the last acknowledgment of a delete.
	deleteTime time.Time
	// vanishedRound is the last round in which the saved file was reported as absent.
	vanishedRound *round
	// conflictRound is the last round in which an upload got 409.
	conflictRound *round
	// isDeletedAtSource is set if the delete was sent directly to SeaweedFS.
	isDeletedAtSource bool
}

// addFile records that id was issued.
func (s *simulation) addFile(id string) *file {
	parsed, err := fileid.Parse(id)
	if err != nil {
		s.failf("the cluster issued the id %q: %v", id, err)
	}
	f := &file{id: id, fileKey: fileKey{parsed.Volume, parsed.Key()}}
	if _, isIssued := s.filesByKey[f.fileKey]; isIssued {
		s.failf("Unique: the key of %s was issued twice", id)
	}
	s.files, s.filesByKey[f.fileKey] = append(s.files, f), f
	return f
}

// drawFile prefers recent files, so that operations on one id overlap.
func (s *simulation) drawFile() *file {
	if s.drawOneIn(2) {
		return drawElement(s, s.files)
	}
	return drawElement(s, s.files[max(0, len(s.files)-recentFileCount):])
}

// visitFiles calls visit concurrently, and joins its errors. It stops after the first batch with an error.
func (s *simulation) visitFiles(files []*file, visit func(*file) error) error {
	return visitInBatches(s, files, visit)
}

func visitInBatches[File any](s *simulation, files []File, visit func(File) error) error {
	var failures []error
	for batch := range slices.Chunk(files, 32) {
		var tasks []<-chan struct{}
		for _, f := range batch {
			tasks = append(tasks, s.startTask(func() {
				err := visit(f)
				failures = append(failures, err)
			}))
		}
		s.waitForTasks(tasks...)
		if err := errors.Join(failures...); err != nil {
			return err
		}
	}
	return nil
}

// trimFiles deletes and forgets the files beyond maxFileCount.
func (s *simulation) trimFiles() {
	_ = s.visitFiles(drawSubset(s, s.files, max(0, len(s.files)-maxFileCount)), func(f *file) error {
		if s.deleteFile(f, goClientRoute).status == http.StatusAccepted {
			s.filesByKey[f.fileKey] = nil
		}
		return nil
	})
	s.files = filterElements(s.files, func(f *file) bool { return s.filesByKey[f.fileKey] != nil })
}
