package httpapi

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// Location is the address of a server, without a scheme.
type Location struct {
	URL       string `json:"url"`
	PublicURL string `json:"publicUrl"`
}

// Locator answers lookups. The first two methods fail with NotFound.
type Locator interface {
	LocateVolume(r *http.Request, volume uint32) ([]Location, error)
	// LocateFile finds only a saved file.
	LocateFile(r *http.Request, id string) ([]Location, error)
	// IssueReadToken authorizes the request. It returns "" unless the file is private.
	IssueReadToken(r *http.Request, id string, lifetimeSeconds uint32) (string, error)
}

type lookupReply struct {
	VolumeOrFileID string     `json:"volumeOrFileId,omitempty"`
	Locations      []Location `json:"locations,omitempty"`
	ReadToken      string     `json:"auth,omitempty"`
	*rpc.ErrorReply
}

// ServeLookup replies to /dir/lookup, unless it returns an error. As SeaweedFS does, it answers 404 for
// all text that names no volume.
func ServeLookup(w http.ResponseWriter, r *http.Request, locator Locator) error {
	if !RequireMethod(w, r, http.MethodGet, http.MethodHead, http.MethodPost) {
		return nil
	}
	parameters, err := ParseForm(r, "collection") // In SeaweedFS, it only speeds up the lookup.
	if err != nil {
		return err
	}
	lifetimeSeconds, err := parseReadTokenLifetime(parameters)
	if err != nil {
		return err
	}
	fileText := strings.TrimSpace(parameters.Get("fileId"))
	volumeText, _, _ := strings.Cut(cmp.Or(fileText, strings.TrimSpace(parameters.Get("volumeId"))), ",")
	reply, status := lookupReply{VolumeOrFileID: volumeText}, http.StatusOK
	if fileText != "" && lifetimeSeconds != 0 {
		if reply.ReadToken, err = locator.IssueReadToken(r, fileText, lifetimeSeconds); err != nil && rpc.CodeOf(err) != rpc.NotFound {
			return err
		}
	}
	if fileText != "" {
		reply.Locations, err = locator.LocateFile(r, fileText)
	} else if volume, parseErr := strconv.ParseUint(volumeText, 10, 32); parseErr == nil {
		reply.Locations, err = locator.LocateVolume(r, uint32(volume))
	} else {
		err = rpc.Errorf(rpc.NotFound, "expected the parameter fileId, or a decimal volumeId instead of %.64q", volumeText)
	}
	if rpc.CodeOf(err) == rpc.NotFound {
		reply.ReadToken = ""
		reply.ErrorReply, status = new(rpc.NewErrorReply(rpc.NotFound, err.Error())), http.StatusNotFound
	} else if err != nil {
		return err
	}
	if reply.ReadToken != "" {
		w.Header().Set("Authorization", "Bearer "+reply.ReadToken)
	}
	WriteJSON(w, r, status, reply)
	return nil
}
