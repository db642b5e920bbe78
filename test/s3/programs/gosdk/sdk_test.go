// Package gosdk runs the AWS SDK for Go against the endpoint in the AWS_* variables. It is a module of its
// own, so that Smalti does not depend on the SDK.
package gosdk

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestVirtualHostedBucket(t *testing.T) {
	endpoint, err := url.Parse(os.Getenv("AWS_ENDPOINT_URL"))
	require.NoError(t, err)
	// Not every resolver maps the subdomains of localhost to loopback.
	httpClient := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, endpoint.Host)
	}}}
	client := s3.New(s3.Options{
		BaseEndpoint: new(endpoint.Scheme + "://s3.localhost:" + endpoint.Port()), Region: "us-east-1", HTTPClient: httpClient, RetryMaxAttempts: 1,
		Credentials: credentials.NewStaticCredentialsProvider(os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), ""),
	})
	ctx, bucket, key, content := t.Context(), new("go-"+endpoint.Scheme), new("a b+c/ü"), make([]byte, 6<<20)
	rand.Read(content)
	_, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	requireContent := func(body io.ReadCloser) {
		defer body.Close()
		actual, err := io.ReadAll(body) // The SDK verifies a full-object checksum here.
		require.NoError(t, err)
		require.True(t, bytes.Equal(content, actual))
	}
	requireObject := func() {
		object, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key, ChecksumMode: types.ChecksumModeEnabled})
		require.NoError(t, err)
		require.Equal(t, types.ChecksumTypeFullObject, object.ChecksumType)
		requireContent(object.Body)
	}

	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
		_, err = client.PutObject(ctx, &s3.PutObjectInput{Bucket: bucket, Key: key, Body: bytes.NewReader(content), ChecksumAlgorithm: algorithm})
		require.NoError(t, err, algorithm)
		requireObject()
	}
	for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME"} {
		upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: bucket, Key: key, ChecksumAlgorithm: algorithm, ChecksumType: types.ChecksumTypeFullObject,
		})
		require.NoError(t, err)
		completion := &types.CompletedMultipartUpload{}
		for chunk := range slices.Chunk(content, 5<<20) {
			number := new(int32(len(completion.Parts) + 1))
			part, err := client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(chunk), ChecksumAlgorithm: algorithm,
			})
			require.NoError(t, err)
			completion.Parts = append(completion.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
		}
		_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: bucket, Key: key, UploadId: upload.UploadId, MultipartUpload: completion})
		require.NoError(t, err, algorithm)
		requireObject()
	}

	presigned, err := s3.NewPresignClient(client).PresignGetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	require.Contains(t, presigned.URL, *bucket+".s3.localhost")
	response, err := httpClient.Get(presigned.URL)
	require.NoError(t, err)
	requireContent(response.Body)

	listing, err := client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: bucket})
	require.NoError(t, err)
	require.Equal(t, key, listing.Contents[0].Key)
	_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: bucket, Key: key})
	require.NoError(t, err)
	_, err = client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: key})
	require.ErrorAs(t, err, new(*types.NoSuchKey))
}
