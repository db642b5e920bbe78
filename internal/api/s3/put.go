package s3

import (
	"cmp"
	"errors"
	"net/http"
	"net/url"
	"strings"

	"github.com/mosaic-lens/smalti/internal/api/s3/checksum"
	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/payload"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const copySourceHeader = "X-Amz-Copy-Source"

func (r *request) putObject() error {
	write, err := parseWrite(r.path, r.Header)
	if err != nil {
		return err
	}
	body, err := r.openContent()
	if err == nil {
		_, err = r.saveObject(write, body)
	}
	return r.writeStatus(http.StatusOK, err)
}

// saveObject also sets the headers that describe the new object.
func (r *request) saveObject(write objects.Write, body *payload.Reader) (etag string, err error) {
	object, err := r.session.PutObject(r.ctx, write, body)
	if err != nil {
		return "", err
	}
	etag, r.contentSize = object.FormatETag(), int64(object.Size)
	r.setETag(etag)
	r.setExpiration(object)
	r.setChecksum(object.Checksum, 0)
	r.setChecksumType(object.Checksum)
	return etag, nil
}

func (r *request) copyObject() error {
	write, writeErr := parseWrite(r.path, r.Header)
	source, sourceErr := parseCopySource(r.Header.Get(copySourceHeader))
	replacesMetadata, metadataErr := r.parseDirective("x-amz-metadata-directive")
	replacesTags, tagsErr := r.parseDirective("x-amz-tagging-directive")
	algorithm, algorithmErr := checksum.ParseAlgorithm(r.Header.Get(checksumAlgorithmHeader))
	err := cmp.Or(writeErr, sourceErr, metadataErr, tagsErr, algorithmErr)
	if err != nil {
		return err
	}
	if source == r.path && !replacesMetadata && !replacesTags && algorithm == schema.Checksum_NONE && r.Header["X-Amz-Storage-Class"] == nil {
		return s3error.InvalidRequest.Errorf("a copy of an object onto itself must replace its metadata, tags or checksum")
	}
	if !replacesMetadata {
		write.Metadata = nil
	}
	var object objects.Object
	r.runWithKeepAlive(func() {
		object, err = r.session.CopyObject(r.ctx, objects.Copy{
			Source: source, CheckSource: r.checkCopySource, Target: write, ReplacesTags: replacesTags, Algorithm: algorithm,
		})
	})
	if err != nil {
		return err
	}
	r.contentSize = int64(object.Size)
	r.setExpiration(object)
	return r.writeDocument(http.StatusOK,
		s3xml.NewWriter("CopyObjectResult").AddTime("LastModified", object.ModifyTimeMs).AddETag(object.FormatETag()).AddObjectChecksum(object.Object))
}

func (r *request) checkCopySource(source objects.Object) error {
	err := checkReadConditions(r.Header, copySourceHeader+"-", source)
	if errors.Is(err, errNotModified) {
		return objects.ErrPreconditionFailed
	}
	return err
}

func parseCopySource(text string) (objects.Path, error) {
	escapedPath, versionID, _ := strings.Cut(text, "?versionId=")
	path, err := url.QueryUnescape(escapedPath) // As in S3, a plus sign is a space. s5cmd relies on that.
	bucket, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || bucket == "" || key == "" {
		return objects.Path{}, s3error.InvalidArgument.Errorf("x-amz-copy-source is %q, expected a percent-encoded BUCKET/KEY", text)
	}
	return objects.Path{Bucket: bucket, Key: key}, s3xml.CheckVersionID(versionID)
}

func (r *request) parseDirective(name string) (isReplace bool, err error) {
	value := r.Header.Get(name)
	if value != "" && value != "COPY" && value != "REPLACE" {
		err = s3error.InvalidArgument.Errorf("%s is %q, expected COPY or REPLACE", name, value)
	}
	return value == "REPLACE", err
}
