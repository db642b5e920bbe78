package httpapi

import (
	"net/http"
	"slices"
)

var proxyHeaders = []string{"Forwarded", "X-Forwarded-For", "X-Forwarded-Host", "X-Real-Ip", "Via"}

// IsProxied reports whether r has passed a proxy that identifies itself in a header.
func IsProxied(r *http.Request) bool {
	return slices.ContainsFunc(proxyHeaders, func(name string) bool { return r.Header[name] != nil })
}
