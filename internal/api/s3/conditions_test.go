package s3

import "testing"

func TestEmptyIfMatchMatchesNoObject(t *testing.T) {
	g := newBackend(t).newGateway()
	g.expectSuccess("PUT", "/photos/cat", "cat")
	for _, etag := range []string{"", `""`} {
		for _, method := range []string{"GET", "PUT", "DELETE"} {
			g.expectCode("PreconditionFailed", method, "/photos/cat", "", "If-Match", etag)
		}
	}
	g.expectContent("/photos/cat", "cat")
}
