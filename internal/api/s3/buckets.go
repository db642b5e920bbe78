package s3

import (
	"cmp"
	"math"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/api/s3/s3error"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
	"github.com/mosaic-lens/smalti/internal/index/schema"
)

const (
	defaultRegion = "us-east-1"
	// transitionSizeHeader has no effect without transitions. Terraform waits until it is returned.
	transitionSizeHeader  = "X-Amz-Transition-Default-Minimum-Object-Size"
	defaultTransitionSize = "all_storage_classes_128K"
)

func (r *request) listBuckets() error {
	limit, err := parseCount("max-buckets", r.query.Get("max-buckets"), math.MaxInt32)
	if err != nil || limit == 0 {
		return cmp.Or(err, s3error.InvalidArgument.Errorf("max-buckets is 0, expected a positive integer"))
	}
	buckets, isTruncated, err := r.session.ListBuckets(r.ctx, r.query.Get("prefix"), r.query.Get("continuation-token"), int(limit))
	if err != nil {
		return err
	}
	document := s3xml.NewWriter("ListAllMyBucketsResult").AddOwner("Owner").AddOptionalText("Prefix", r.query.Get("prefix"))
	if isTruncated {
		document.AddText("ContinuationToken", buckets[len(buckets)-1].Name)
	}
	document.OpenElement("Buckets")
	for _, bucket := range buckets {
		if region := cmp.Or(bucket.Region, defaultRegion); region == cmp.Or(r.query.Get("bucket-region"), region) {
			document.OpenElement("Bucket").AddText("Name", bucket.Name).AddTime("CreationDate", bucket.CreateTimeMs).AddText("BucketRegion", region).CloseElement()
		}
	}
	return r.writeDocument(http.StatusOK, document)
}

func (r *request) createBucket() error {
	if r.session.IsAnonymous() { // The session would report that the bucket does not exist.
		return s3error.AccessDenied.Errorf("the request is not signed, and creating a bucket needs an access key")
	}
	region, err := readDocument(r, s3xml.DecodeLocationConstraint)
	if err != nil {
		return err
	}
	if err := r.session.CreateBucket(r.ctx, r.path.Bucket, region); err != nil {
		return err
	}
	r.setHeader("Location", "/"+r.path.Bucket)
	return r.writeStatus(http.StatusOK, nil)
}

func (r *request) deleteBucket() error {
	return r.writeStatus(http.StatusNoContent, r.session.DeleteBucket(r.ctx, r.path.Bucket))
}

func (r *request) headBucket() error {
	bucket, err := r.session.GetBucket(r.ctx, r.path.Bucket)
	if err == nil {
		r.setHeader("X-Amz-Bucket-Region", cmp.Or(bucket.Region, defaultRegion))
	}
	return r.writeStatus(http.StatusOK, err)
}

func (r *request) getBucketLocation() error {
	bucket, err := r.session.GetBucket(r.ctx, r.path.Bucket)
	if err != nil {
		return err
	}
	return r.writeDocument(http.StatusOK, s3xml.NewWriter("LocationConstraint").AppendCharacters(bucket.Region))
}

// getBucketVersioning answers as S3 does for a bucket that has never had versioning.
func (r *request) getBucketVersioning() error {
	if _, err := r.session.GetBucket(r.ctx, r.path.Bucket); err != nil {
		return err
	}
	return r.writeDocument(http.StatusOK, s3xml.NewWriter("VersioningConfiguration"))
}

// serveConfigSection responds with a section of the bucket's configuration, or with missingCode if that is empty.
func serveConfigSection[T any](r *request, getSection func(*schema.BucketConfig) []T, encode func([]T) *s3xml.Writer, missingCode s3error.Code) error {
	bucket, err := r.session.GetBucket(r.ctx, r.path.Bucket)
	if err != nil {
		return err
	}
	section := getSection(bucket.Config)
	if len(section) == 0 {
		return missingCode.Errorf("the bucket %s does not have this configuration", bucket.Name)
	}
	return r.writeDocument(http.StatusOK, encode(section))
}

func (r *request) getBucketCORS() error {
	return serveConfigSection(r, (*schema.BucketConfig).GetCorsRules, s3xml.EncodeCORS, s3error.NoSuchCORSConfiguration)
}

func (r *request) getBucketLifecycle() error {
	r.setHeader(transitionSizeHeader, defaultTransitionSize)
	return serveConfigSection(r, (*schema.BucketConfig).GetLifecycleRules, s3xml.EncodeLifecycle, s3error.NoSuchLifecycleConfiguration)
}

func (r *request) getBucketTags() error {
	return serveConfigSection(r, (*schema.BucketConfig).GetTags, s3xml.EncodeTagging, s3error.NoSuchTagSet)
}

// configureBucket applies change, unless decodeErr is set.
func (r *request) configureBucket(status int, decodeErr error, change *schema.ConfigureBucket) error {
	if decodeErr != nil {
		return decodeErr
	}
	return r.writeStatus(status, r.session.ConfigureBucket(r.ctx, r.path.Bucket, change))
}

func (r *request) setBucketCORS() error {
	rules, err := readSetting(r, s3xml.DecodeCORS)
	return r.configureBucket(r.getSettingStatus(), err, &schema.ConfigureBucket{ReplacesCorsRules: true, Config: &schema.BucketConfig{CorsRules: rules}})
}

func (r *request) setBucketLifecycle() error {
	r.setHeader(transitionSizeHeader, defaultTransitionSize)
	rules, err := readSetting(r, s3xml.DecodeLifecycle)
	return r.configureBucket(r.getSettingStatus(), err, &schema.ConfigureBucket{ReplacesLifecycleRules: true, Config: &schema.BucketConfig{LifecycleRules: rules}})
}

func (r *request) setBucketTags() error {
	tags, err := r.readTags(s3xml.MaxBucketTagCount)
	return r.configureBucket(http.StatusNoContent, err, &schema.ConfigureBucket{ReplacesTags: true, Config: &schema.BucketConfig{Tags: tags}})
}

// checkExistence fails unless the request's bucket or object exists.
func (r *request) checkExistence() (isPublic bool, err error) {
	bucket, err := r.session.GetBucket(r.ctx, r.path.Bucket)
	if err != nil {
		return false, err
	}
	if r.path.Key != "" {
		_, err = r.session.GetObject(r.ctx, r.path)
	}
	return bucket.IsPublic, err
}

// getACL describes the effective access, since no ACL is stored.
func (r *request) getACL() error {
	const typeAttribute = ` xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type=`
	isPublic, err := r.checkExistence()
	if err != nil {
		return err
	}
	document := s3xml.NewWriter("AccessControlPolicy").AddOwner("Owner").OpenElement("AccessControlList")
	document.OpenElement("Grant").OpenElementWithAttributes("Grantee", typeAttribute+`"CanonicalUser"`).
		AddText("ID", s3xml.OwnerID).AddText("DisplayName", s3xml.OwnerID).CloseElement().AddText("Permission", "FULL_CONTROL").CloseElement()
	if isPublic {
		document.OpenElement("Grant").OpenElementWithAttributes("Grantee", typeAttribute+`"Group"`).
			AddText("URI", "http://acs.amazonaws.com/groups/global/AllUsers").CloseElement().AddText("Permission", "READ")
	}
	return r.writeDocument(http.StatusOK, document)
}

// putACL accepts only the request that changes nothing.
func (r *request) putACL() error {
	isPublic, err := r.checkExistence()
	if err == nil && (r.Header.Get("X-Amz-Acl") != "private" || isPublic) {
		err = s3error.NotImplemented.Errorf(`ACLs are not implemented: access keys and "smalti admin bucket set" control access`)
	}
	return r.writeStatus(http.StatusOK, cmp.Or(r.session.CheckWritePermission(r.ctx, r.path.Bucket), err))
}
