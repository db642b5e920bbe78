package target

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

const (
	// The delay between attempts doubles from minRetryDelay to maxRetryDelay, so maxAttemptCount attempts span over a minute.
	maxAttemptCount = 13
	minRetryDelay   = 250 * time.Millisecond
	maxRetryDelay   = 8 * time.Second
	// attemptTimeout permits an object of 16 MiB at 20 KB/s.
	attemptTimeout        = 15 * time.Minute
	responseHeaderTimeout = time.Minute
	maxIdleConnections    = 256
	// maxPreallocatedBytes bounds the memory that a Content-Length alone can take.
	maxPreallocatedBytes = 64 << 20
)

// fullCodes are the error codes of Ceph and MinIO for a full store or bucket. Others use the status 507.
var fullCodes = []string{"QuotaExceeded", "XMinioAdminBucketQuotaExceeded"}

// S3Options are all that an S3 target uses. It reads no profile, and asks no metadata service.
type S3Options struct {
	// Endpoint is the URL of a store other than AWS, or empty.
	Endpoint                           string
	Region                             string
	AccessKey, SecretKey, SessionToken string
	// Authorities is nil for those of the system.
	Authorities *x509.CertPool
}

type s3Target struct {
	client *s3.Client
	// prefix is empty, or ends with "/".
	bucket, prefix string
}

func openS3(bucket, prefix string, options S3Options) (Target, error) {
	if options.AccessKey == "" || options.SecretKey == "" {
		return nil, errors.New("an S3 target needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	settings := s3.Options{
		Region: cmp.Or(options.Region, "us-east-1"),
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: options.AccessKey, SecretAccessKey: options.SecretKey, SessionToken: options.SessionToken}, nil
		}),
		HTTPClient: awshttp.NewBuildableClient().WithTimeout(attemptTimeout).WithTransportOptions(func(transport *http.Transport) {
			transport.MaxIdleConns, transport.MaxIdleConnsPerHost, transport.ResponseHeaderTimeout = maxIdleConnections, maxIdleConnections, responseHeaderTimeout
			transport.TLSClientConfig.RootCAs = options.Authorities
		}),
		Retryer: newRetryer(),
		// The store checks the Content-MD5 of each write. The SDK's own checksums need trailers, which some stores refuse.
		// The cipher authenticates each read.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired, ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if options.Endpoint != "" {
		if endpoint, err := url.Parse(options.Endpoint); err != nil || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
			return nil, fmt.Errorf("the S3 endpoint is %q, expected a URL such as https://s3.example.com", options.Endpoint)
		}
		settings.BaseEndpoint, settings.UsePathStyle = &options.Endpoint, true
	}
	return &s3Target{s3.New(settings), bucket, strings.TrimPrefix(prefix+"/", "/")}, nil
}

// newRetryer outlasts the restart of a store, which the SDK's default delays do not.
func newRetryer() aws.Retryer {
	return retry.NewStandard(func(retries *retry.StandardOptions) {
		retries.MaxAttempts, retries.RateLimiter = maxAttemptCount, ratelimit.None
		retries.Backoff = retry.BackoffDelayerFunc(func(attempt int, _ error) (time.Duration, error) {
			return min(minRetryDelay<<attempt, maxRetryDelay), nil
		})
	})
}

func (t *s3Target) convertError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	var code string
	if apiErr, found := errors.AsType[smithy.APIError](err); found {
		code = apiErr.ErrorCode()
	}
	response, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	switch {
	case code == "NoSuchKey":
		err = fs.ErrNotExist
	case code == "PreconditionFailed" || code == "ConditionalRequestConflict":
		err = fs.ErrExist
	case slices.Contains(fullCodes, code) || hasResponse && response.HTTPStatusCode() == http.StatusInsufficientStorage:
		err = fmt.Errorf("%w: %w", ErrFull, err)
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, t.bucket, t.prefix, name, err)
}

func (t *s3Target) Put(ctx context.Context, name string, content []byte) error {
	return t.putObject(ctx, name, content, nil)
}

func (t *s3Target) Create(ctx context.Context, name string, content []byte) error {
	return t.putObject(ctx, name, content, new("*"))
}

func (t *s3Target) putObject(ctx context.Context, name string, content []byte, ifNoneMatch *string) error {
	checksum := md5.Sum(content)
	input := &s3.PutObjectInput{
		Bucket: &t.bucket, Key: new(t.prefix + name), Body: bytes.NewReader(content), IfNoneMatch: ifNoneMatch,
		ContentMD5: new(base64.StdEncoding.EncodeToString(checksum[:])),
	}
	// The request has a checksum, and the content is authenticated, so a SHA-256 of it would add only CPU time.
	_, err := t.client.PutObject(ctx, input, s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware))
	return t.convertError("write", name, err)
}

func (t *s3Target) Get(ctx context.Context, name string) (_ []byte, err error) {
	for range maxAttemptCount { // The SDK does not repeat a request whose body fails.
		var response *s3.GetObjectOutput
		if response, err = t.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &t.bucket, Key: new(t.prefix + name)}); err != nil {
			break
		}
		content := bytes.NewBuffer(make([]byte, 0, min(max(aws.ToInt64(response.ContentLength), 0), maxPreallocatedBytes)+bytes.MinRead))
		_, err = io.Copy(content, response.Body)
		if err = cmp.Or(err, response.Body.Close()); err == nil {
			return content.Bytes(), nil
		}
	}
	return nil, t.convertError("read", name, err)
}

func (t *s3Target) Delete(ctx context.Context, name string) error {
	_, err := t.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &t.bucket, Key: new(t.prefix + name)})
	if err = t.convertError("delete", name, err); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (t *s3Target) List(ctx context.Context, directory string, visit func(name string) error) error {
	return t.ListSizes(ctx, directory, func(name string, _ int64) error { return visit(name) })
}

func (t *s3Target) ListSizes(ctx context.Context, directory string, visit func(name string, size int64) error) error {
	for pages := s3.NewListObjectsV2Paginator(t.client, &s3.ListObjectsV2Input{Bucket: &t.bucket, Prefix: new(t.prefix + directory)}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return t.convertError("list", directory, err)
		}
		for _, object := range page.Contents {
			if err := visit(strings.TrimPrefix(aws.ToString(object.Key), t.prefix), *cmp.Or(object.Size, new(int64(-1)))); err != nil {
				return err
			}
		}
	}
	return nil
}
