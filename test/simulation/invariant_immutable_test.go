package simulation

import (
	"errors"
	"net/http"
)

var _ = register(&invariants, invariant{name: "Immutable", checkAnswer: func(_ *simulation, a *answer) error {
	switch {
	case a.status == http.StatusConflict && a.kind == uploadRequest && a.before.savedContent == a.content:
		return errors.New("a repeat of the saved upload is refused as other content")
	case !a.reportsPresence() || a.kind == lookupRequest:
	case a.content == nil:
		return errors.New("a read returns bytes that nobody sent to this id")
	case a.file.savedContent != nil && a.file.savedContent != a.content:
		return errors.New("one id has two contents")
	case a.content.openUploadCount == 0:
		return errors.New("a read returns content whose uploads all got 409 or 507")
	}
	return nil
}})
