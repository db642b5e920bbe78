package simulation

import "strings"

// knownFailure is an entry of docs/known-issues.md, and a part of the violation that it causes.
type knownFailure struct{ title, symptom string }

var (
	refusedUnsavedID     = knownFailure{"An id that was never saved can get 503 until it is deleted", "may have lost its commit in their restart"}
	refusedImportedFiles = knownFailure{"Imported files can keep a 503 after two disks are lost", "only lost disks had this file"}
)

// knownFailures has the seeds that show an open bug. A change of the product or of the simulation moves it to other seeds, which then fail.
var knownFailures = map[uint64]knownFailure{36: refusedImportedFiles, 160: refusedUnsavedID, 211: refusedUnsavedID}

// findKnownFailure returns the title of the open bug that err, the result of seed, is expected to show.
func findKnownFailure(seed uint64, err error) (title string, isKnown bool) {
	failure, isListed := knownFailures[seed]
	if !isListed || err == nil {
		return "", false
	}
	return failure.title, strings.Contains(err.Error(), "no convergence") && strings.Contains(err.Error(), failure.symptom)
}
