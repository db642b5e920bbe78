package httpapi

import (
	"net/http"
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/auth"
)

// Redirector sends requests for files to a replica.
type Redirector struct {
	Auth *auth.Authority
}

// Redirect replies with a 307 to the same path at publicAddress, unless it returns an error.
//
// Most clients drop the Authorization header when they follow a redirect to another host, so Location
// carries a token. URLs are logged, so that token permits only this operation on this file or batch.
func (d Redirector) Redirect(w http.ResponseWriter, r *http.Request, publicAddress string) error {
	target, query := *r.URL, r.URL.Query()
	token, err := d.narrowToken(r)
	if err != nil {
		return err
	}
	if token != "" || query.Has(auth.TokenParameter) {
		query.Del(auth.TokenParameter)
		if token != "" {
			query.Set(auth.TokenParameter, token)
		}
		target.RawQuery = query.Encode()
	}
	if !strings.Contains(publicAddress, "://") {
		publicAddress = GetScheme(r) + "://" + publicAddress
	}
	header := w.Header()
	header.Set("Location", publicAddress+target.RequestURI())
	header["Cache-Control"] = noStore
	w.WriteHeader(http.StatusTemporaryRedirect)
	return nil
}

// narrowToken returns the token for Location, or "" for none.
func (d Redirector) narrowToken(r *http.Request) (string, error) {
	token := auth.GetToken(r)
	id, _, err := ParseFilePath(r.URL.Path)
	switch {
	case err != nil:
		return "", err
	case r.Method == http.MethodGet || r.Method == http.MethodHead:
		return GetReadToken(r), nil
	case token == "":
		return "", nil
	case r.Method != http.MethodDelete:
		return token, d.Auth.VerifyUploadToken(token, id.Volume, id.BaseKey)
	}
	return d.Auth.NarrowDeleteToken(token, id)
}
