package tus

import (
	"net/http"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/httpapi"
)

// adjustLocation takes tusd's URL of an upload, which has the forwarded scheme and host, or else those of r.
func adjustLocation(location string, r *http.Request, publicAddress string) string {
	scheme, address, _ := strings.Cut(location, "://")
	if publicAddress != "" {
		address = publicAddress + location[strings.LastIndex(location, basePath+"/"):]
	}
	hasForwardedScheme := r.Header["X-Forwarded-Proto"] != nil || strings.Contains(r.Header.Get("Forwarded"), "proto=")
	switch {
	case strings.Contains(publicAddress, "://"):
		return address
	case scheme == "http" && httpapi.IsProxied(r) && !hasForwardedScheme:
		return "//" + address // The client keeps its scheme, so it does not send the URL in plaintext by mistake.
	}
	return scheme + "://" + address
}
