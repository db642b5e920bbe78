package blobapi

import (
	"cmp"
	"net/http"
	"net/url"
	"regexp"
	"strings"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// A request of a resumable or multipart upload protocol has none of the file, or one part. Files are
// immutable, so saving its body would give the id the wrong content permanently.

var (
	anyValue       = regexp.MustCompile(``)
	numberAboveOne = regexp.MustCompile(`^0*([2-9]|[1-9]\d+)$`)

	// partialUploadHeaders has the values that mark such a request, by canonical header name.
	partialUploadHeaders = map[string]*regexp.Regexp{
		// tus.
		"Tus-Resumable": anyValue, "Upload-Defer-Length": anyValue, "Upload-Concat": anyValue, "Upload-Offset": regexp.MustCompile(`[^0]`),
		// The IETF drafts. Their clients also send these headers with a whole file, with the opposite value.
		"Upload-Complete": regexp.MustCompile(`^\?0`), "Upload-Incomplete": regexp.MustCompile(`^\?1`),
		// Google Cloud Storage.
		"X-Goog-Resumable": anyValue, "X-Goog-Upload-Command": anyValue,
		// Azure Blob Storage.
		"X-Ms-Blob-Type": regexp.MustCompile(`^(Append|Page)Blob$`),
	}

	// partialUploadParameters is partialUploadHeaders for the query.
	partialUploadParameters = map[string]*regexp.Regexp{
		"uploads": regexp.MustCompile(`^$`), "partNumber": anyValue, // S3.
		"uploadType": regexp.MustCompile(`^resumable$`),                          // Google Cloud Storage.
		"comp":       regexp.MustCompile(`^(block|blocklist|appendblock|page)$`), // Azure Blob Storage.
	}

	// chunkCountFields are the parameters or form fields of Resumable.js, Flow.js, simple-uploader.js, Dropzone, Fine Uploader and Plupload.
	chunkCountFields = map[string]*regexp.Regexp{
		"resumableTotalChunks": numberAboveOne, "flowTotalChunks": numberAboveOne, "totalChunks": numberAboveOne,
		"dztotalchunkcount": numberAboveOne, "qqtotalparts": numberAboveOne, "chunks": numberAboveOne,
	}
)

// checkWholeUpload refuses a request whose header or query shows that its body is not the whole file.
func checkWholeUpload(header http.Header, query url.Values) error {
	return cmp.Or(checkMarkers(header, partialUploadHeaders), checkMarkers(query, partialUploadParameters), checkMarkers(query, chunkCountFields))
}

// checkMarkers fails if one of fields has a value that matches its entry in markers.
func checkMarkers(fields map[string][]string, markers map[string]*regexp.Regexp) error {
	for name, values := range fields {
		for _, value := range values {
			if pattern := markers[name]; pattern != nil && pattern.MatchString(strings.TrimSpace(value)) {
				return rpc.Errorf(rpc.InvalidArgument, "%s=%.32q belongs to a resumable upload protocol, which this URL does not support; "+
					"nothing was saved: send the whole file in one PUT or POST, or use tus at /files/ of a gateway", name, value)
			}
		}
	}
	return nil
}
