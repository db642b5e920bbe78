package scheduler

import (
	"errors"

	"github.com/mosaic-lens/smalti/internal/meta/metadata"
)

// The errors of CheckEncodable.
var (
	errNotSealed      = errors.New("it is not sealed")
	errNoLiveFile     = errors.New("it has no live file")
	errUndecidedFiles = errors.New("a recovery has left some of its files undecided")
	errImportRunning  = errors.New("its import has not been switched over")
)

// CheckEncodable returns why the files of a volume do not belong in a stripe, or nil.
func CheckEncodable(state *metadata.State, status metadata.VolumeStatus) error {
	switch {
	case status.State != metadata.Sealed:
		return errNotSealed
	case status.LiveCount == 0:
		return errNoLiveFile
	case !status.HasFinalFiles():
		return errUndecidedFiles
	case status.Stripe != nil:
		return nil // The cases below only postpone the first stripe.
	case state.MayHaveSavedUncommittedFile(status.ID):
		return errUndecidedFiles
	case status.Import != nil && !status.Import.IsSwitched:
		return errImportRunning
	}
	return nil
}
