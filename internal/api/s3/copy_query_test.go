package s3

import "testing"

// A presigned URL has its x-amz-* headers in the query.
func TestCopySourceInTheQuerySelectsACopy(t *testing.T) {
	g := newBackend(t).newGateway()
	g.expectSuccess("PUT", "/photos", "")
	g.expectSuccess("PUT", "/photos/dog", "dog")
	g.expectSuccess("PUT", "/photos/cat?x-amz-copy-source=photos%2Fdog", "")
	g.expectContent("/photos/cat", "dog")
}
