package s3

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompletionMayHaveAnyRootElement(t *testing.T) {
	g := newBackend(t).newGateway()
	target, completion := prepareRequest(g, routeKey{http.MethodPost, onObject, "uploadId"})
	g.expectSuccess("POST", target, strings.ReplaceAll(completion, "CompleteM", "CompletedM"))
	g.expectContent("/photos/cat", "dog")
}

func TestTerraformReadsTheConfigurationThatItSent(t *testing.T) {
	b := newBackend(t)
	b.raiseVersion()
	g := b.newGateway()
	g.expectCode("UnsupportedArgument", "PUT", "/videos",
		"<CreateBucketConfiguration><Tags><Tag><Key>a</Key><Value>b</Value></Tag></Tags></CreateBucketConfiguration>")
	const sizeHeader = "x-amz-transition-default-minimum-object-size"
	for _, filter := range []string{"", "<Prefix></Prefix>", "<And><Prefix></Prefix><Tag><Key>a</Key><Value>b</Value></Tag></And>"} {
		rule := "<Rule><ID>a</ID><Filter>" + filter + "</Filter><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule>"
		body := "<LifecycleConfiguration>" + rule + "</LifecycleConfiguration>"
		g.expectCode("NotImplemented", "PUT", "/photos?lifecycle", body, sizeHeader, "varies_by_storage_class")
		g.expectSuccess("PUT", "/photos?lifecycle", body, sizeHeader, "all_storage_classes_128K")
		response := g.expectSuccess("GET", "/photos?lifecycle", "")
		require.Contains(t, string(response.Body), rule)
		require.Equal(t, "all_storage_classes_128K", response.Header.Get(sizeHeader))
	}
}
