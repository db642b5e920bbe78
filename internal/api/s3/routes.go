package s3

import (
	"net/http"
	"slices"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
)

// operationClass selects the label of a request's metrics.
type operationClass int

const (
	classOther operationClass = iota
	classUpload
	classRead
	classDelete
	classList
)

// resourceKind is what a path names.
type resourceKind string

const (
	onService resourceKind = "the service"
	onBucket  resourceKind = "a bucket"
	onObject  resourceKind = "an object"
)

type routeKey struct {
	method string
	kind   resourceKind
	// subresource is the query parameter that selects the operation, or empty.
	subresource string
}

type route struct {
	serve   func(*request) error
	class   operationClass
	honored checkSet
}

var routes = map[routeKey]route{
	{http.MethodGet, onService, ""}: {(*request).listBuckets, classList, 0},

	{http.MethodPut, onBucket, ""}:             {(*request).createBucket, classOther, checksDigests},
	{http.MethodHead, onBucket, ""}:            {(*request).headBucket, classOther, 0},
	{http.MethodDelete, onBucket, ""}:          {(*request).deleteBucket, classOther, 0},
	{http.MethodGet, onBucket, ""}:             {(*request).listObjects, classList, 0},
	{http.MethodGet, onBucket, "versions"}:     {(*request).listObjectVersions, classList, 0},
	{http.MethodGet, onBucket, "uploads"}:      {(*request).listUploads, classList, 0},
	{http.MethodPost, onBucket, ""}:            {(*request).postObject, classUpload, checksFormFields},
	{http.MethodPost, onBucket, "delete"}:      {(*request).deleteObjects, classDelete, checksDigests},
	{http.MethodGet, onBucket, "location"}:     {(*request).getBucketLocation, classOther, 0},
	{http.MethodGet, onBucket, "versioning"}:   {(*request).getBucketVersioning, classOther, 0},
	{http.MethodGet, onBucket, "acl"}:          {(*request).getACL, classOther, 0},
	{http.MethodPut, onBucket, "acl"}:          {(*request).putACL, classOther, 0},
	{http.MethodGet, onBucket, "cors"}:         {(*request).getBucketCORS, classOther, 0},
	{http.MethodPut, onBucket, "cors"}:         {(*request).setBucketCORS, classOther, checksDigests},
	{http.MethodDelete, onBucket, "cors"}:      {(*request).setBucketCORS, classOther, 0},
	{http.MethodGet, onBucket, "lifecycle"}:    {(*request).getBucketLifecycle, classOther, 0},
	{http.MethodPut, onBucket, "lifecycle"}:    {(*request).setBucketLifecycle, classOther, checksDigests},
	{http.MethodDelete, onBucket, "lifecycle"}: {(*request).setBucketLifecycle, classOther, 0},
	{http.MethodGet, onBucket, "tagging"}:      {(*request).getBucketTags, classOther, 0},
	{http.MethodPut, onBucket, "tagging"}:      {(*request).setBucketTags, classOther, checksDigests},
	{http.MethodDelete, onBucket, "tagging"}:   {(*request).setBucketTags, classOther, 0},

	{http.MethodPut, onObject, ""}:            {(*request).putObject, classUpload, checksETags | checksDigests},
	{http.MethodGet, onObject, ""}:            {(*request).getObject, classRead, checksRead},
	{http.MethodHead, onObject, ""}:           {(*request).getObject, classRead, checksRead},
	{http.MethodDelete, onObject, ""}:         {(*request).deleteObject, classDelete, checksETags | checksSizeAndTime},
	{http.MethodGet, onObject, "attributes"}:  {(*request).getObjectAttributes, classRead, checksRead},
	{http.MethodGet, onObject, "acl"}:         {(*request).getACL, classOther, 0},
	{http.MethodPut, onObject, "acl"}:         {(*request).putACL, classOther, 0},
	{http.MethodGet, onObject, "tagging"}:     {(*request).getObjectTags, classOther, 0},
	{http.MethodPut, onObject, "tagging"}:     {(*request).setObjectTags, classOther, checksDigests},
	{http.MethodDelete, onObject, "tagging"}:  {(*request).setObjectTags, classOther, 0},
	{http.MethodPost, onObject, "uploads"}:    {(*request).createUpload, classOther, checksETags | ignoresObjectMD5},
	{http.MethodPut, onObject, "uploadId"}:    {(*request).putPart, classUpload, checksDigests},
	{http.MethodGet, onObject, "uploadId"}:    {(*request).listParts, classList, 0},
	{http.MethodPost, onObject, "uploadId"}:   {(*request).completeUpload, classOther, checksETags | checksObjectSize | checksDigests},
	{http.MethodDelete, onObject, "uploadId"}: {(*request).abortUpload, classOther, 0},
}

// copyRoutes replace those of routes if the request has x-amz-copy-source.
var copyRoutes = map[routeKey]route{
	{http.MethodPut, onObject, ""}:         {(*request).copyObject, classUpload, checksETags | checksCopySource | ignoresObjectMD5},
	{http.MethodPut, onObject, "uploadId"}: {(*request).copyPart, classUpload, checksCopySource | checksCopyRange},
}

// subresources has all of S3's, with a route or not.
var subresources = []string{
	"abac", "accelerate", "acl", "analytics", "annotation", "attributes", "cors", "delete", "encryption", "intelligent-tiering",
	"inventory", "legal-hold", "lifecycle", "location", "logging", "metadataAnnotationTable", "metadataConfiguration",
	"metadataInventoryTable", "metadataJournalTable", "metadataTable", "metrics", "notification", "object-lock",
	"ownershipControls", "policy", "policyStatus", "publicAccessBlock", "renameObject", "replication", "requestPayment",
	"restore", "retention", "select", "session", "tagging", "torrent", "uploadId", "uploads", "versioning", "versions", "website",
}

// isSubresource also takes any parameter without a value in a write for one. An operation that S3 adds
// later would otherwise overwrite or delete its target.
func (r *request) isSubresource(name string) bool {
	return slices.Contains(subresources, name) ||
		!r.isRead() && r.query.Get(name) == "" && name != "versionId" && !strings.HasPrefix(strings.ToLower(name), "x-")
}

// hasCopySource includes the query, whose parameters become headers only with the parsing of the signature.
func (r *request) hasCopySource() bool {
	for name := range r.query {
		if strings.EqualFold(name, copySourceHeader) {
			return true
		}
	}
	return r.Header[copySourceHeader] != nil
}

func (r *request) findRoute() (route, error) {
	key := routeKey{method: r.Method, kind: onObject}
	if r.path.Bucket == "" {
		key.kind = onService
	} else if r.path.Key == "" {
		key.kind = onBucket
	}
	var names []string
	for name := range r.query {
		if r.isSubresource(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	key.subresource = strings.Join(names, "&")
	found, isFound := routes[key]
	if copyRoute, canCopy := copyRoutes[key]; canCopy && r.hasCopySource() {
		found = copyRoute
	}
	switch {
	case !isFound && key.subresource == "":
		return found, s3error.MethodNotAllowed.Errorf("the method %s is not allowed on %s", key.method, key.kind)
	case !isFound:
		return found, s3error.NotImplemented.Errorf("%s ?%s on %s is not implemented", key.method, key.subresource, key.kind)
	case !r.isRead() && r.query.Has("partNumber") && key.subresource != "uploadId":
		return found, s3error.InvalidRequest.Errorf("the request has a partNumber, but no uploadId")
	}
	return found, s3xml.CheckVersionID(r.query.Get("versionId"))
}

// unsupportedHeaders lists the prefixes of headers that request a missing feature, unless they have the neutral value.
var unsupportedHeaders = []struct{ prefix, feature, neutralValue string }{
	{"X-Amz-Server-Side-Encryption", "encryption", ""},
	{"X-Amz-Copy-Source-Server-Side-Encryption", "encryption", ""},
	{"X-Amz-Object-Lock-", "object lock", ""},
	{"X-Amz-Bucket-Object-Lock-Enabled", "object lock", "false"},
	{"X-Amz-Mfa", "versioning", ""},
	{"X-Amz-Grant-", "a grant", ""},
	{"X-Amz-Storage-Class", "a storage class other than " + s3xml.StorageClass, s3xml.StorageClass},
	{transitionSizeHeader, "a minimum size for transitions", defaultTransitionSize},
	{"X-Amz-Website-Redirect-Location", "website hosting", ""},
	{"X-Amz-Write-Offset-Bytes", "appending", ""},
}

// checkHeaderSupport refuses the headers whose effect a client would otherwise rely on.
func checkHeaderSupport(header http.Header) error {
	for name, values := range header {
		if !strings.HasPrefix(name, "X-Amz-") {
			continue
		}
		if strings.HasSuffix(name, "-Expected-Bucket-Owner") && !strings.HasPrefix(name, userMetadataPrefix) && values[0] != s3xml.OwnerID {
			return s3error.AccessDenied.Errorf("%s is %q, but the owner of every bucket is %q", strings.ToLower(name), values[0], s3xml.OwnerID)
		}
		for _, unsupported := range unsupportedHeaders {
			if strings.HasPrefix(name, unsupported.prefix) && values[0] != "" && !strings.EqualFold(values[0], unsupported.neutralValue) {
				return s3error.NotImplemented.Errorf("%s requests %s, which is not implemented", strings.ToLower(name), unsupported.feature)
			}
		}
	}
	return nil
}
