package s3

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/version"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

func (b *backend) raiseVersion() {
	b.applyCommand(schema.NewCommand(&schema.Command_RaiseVersion{RaiseVersion: &schema.RaiseVersion{ClusterVersion: uint32(version.Cluster5)}}))
}

func TestConditionOfACreationHoldsAtTheCompletion(t *testing.T) {
	b := newBackend(t)
	g := b.newGateway()
	g.expectCode("ServiceUnavailable", "POST", "/photos/cat?uploads", "", "If-None-Match", "*")
	b.raiseVersion()
	uploadPart := func(condition ...string) string {
		target := "/photos/cat?uploadId=" + g.expectSuccess("POST", "/photos/cat?uploads", "", condition...).GetElement("UploadId")
		g.expectSuccess("PUT", target+"&partNumber=1", "dog")
		return target
	}
	exclusive := uploadPart("If-None-Match", "*")
	etag := getETag(g.expectSuccess("PUT", "/photos/cat", "cat"))
	g.expectCode("PreconditionFailed", "POST", "/photos/cat?uploads", "", "If-None-Match", "*")
	g.expectCode("PreconditionFailed", "POST", exclusive, formatCompletion("dog"))
	g.expectCode("PreconditionFailed", "POST", exclusive, formatCompletion("dog"), "If-Match", etag)
	g.expectContent("/photos/cat", "cat")

	winner, loser := uploadPart("If-Match", etag), uploadPart("If-Match", etag)
	g.expectCode("PreconditionFailed", "POST", winner, formatCompletion("dog"), "If-None-Match", "*")
	for range 2 {
		g.expectSuccess("POST", winner, formatCompletion("dog"))
	}
	g.expectCode("PreconditionFailed", "POST", loser, formatCompletion("dog"))
	g.expectSuccess("DELETE", "/photos/cat", "")
	g.expectSuccess("POST", exclusive, formatCompletion("dog"))
	g.expectContent("/photos/cat", "dog")
}

func TestMultipartObjectThatIsCopiedOntoItselfGetsItsMD5WithoutANewFile(t *testing.T) {
	b := newBackend(t)
	g := b.newGateway()
	upload := g.createUpload("/photos/video")
	g.expectSuccess("PUT", upload+"&partNumber=1", "cat")
	g.expectSuccess("POST", upload, formatCompletion("cat"))
	multipartETag, expectedETag := getETag(g.expectSuccess("HEAD", "/photos/video", "")), getETag(g.expectSuccess("PUT", "/photos/single", "cat"))
	copyOntoItself := func() string {
		response := g.expectSuccess("PUT", "/photos/video", "", "x-amz-copy-source", "photos/video", "x-amz-metadata-directive", "REPLACE")
		etag := getETag(g.expectContent("/photos/video", "cat"))
		require.Contains(t, response.GetElement("ETag"), strings.Trim(etag, `"`))
		return etag
	}
	require.Equal(t, multipartETag, copyOntoItself(), "before cluster version 5")

	b.raiseVersion()
	fileCount := len(b.files)
	for range 2 {
		require.Equal(t, expectedETag, copyOntoItself())
	}
	require.Len(t, b.files, fileCount)
	require.Contains(t, g.expectSuccess("GET", "/photos?prefix=video", "").GetElement("ETag"), strings.Trim(expectedETag, `"`))
	g.expectCode("PreconditionFailed", "DELETE", "/photos/video", "", "If-Match", multipartETag)
	g.expectSuccess("DELETE", "/photos/video", "", "If-Match", expectedETag)
}
