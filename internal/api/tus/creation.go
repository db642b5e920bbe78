package tus

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
	"strings"

	tusd "github.com/tus/tusd/v2/pkg/handler"

	"github.com/mosaic-lens/smalti/internal/api/blobapi"
	"github.com/mosaic-lens/smalti/internal/api/httpapi"
	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

const (
	// metadataHeader, fileNameKey and permanenceKey are the keys in the Metadata of an upload. The last one is
	// present if a TtlSeconds of 0 means no expiry, and not the ttl of the collection.
	metadataHeader  = "Upload-Metadata"
	fileNameKey     = "filename"
	permanenceKey   = "permanent"
	maxMetadataSize = 8 << 10
)

// Permission is what the token of a creation permits.
type Permission struct {
	// Class is that of the file.
	Class  httpapi.ClassParameters
	Limits auth.Limits
	// TokenUse is nil if the token may create any number of uploads.
	TokenUse *schema.TokenUse
}

// NewUpload implements tusd.DataStore.
func (s *store) NewUpload(ctx context.Context, info tusd.FileInfo) (tusd.Upload, error) {
	e := getExchange(ctx)
	row, err := s.createUpload(ctx, e.request, info.Size)
	e.upload = row
	return &upload{store: s, exchange: e, row: row}, e.recordError(err)
}

func (s *store) createUpload(ctx context.Context, r *http.Request, size int64) (*schema.Upload, error) {
	metadataText := strings.Join(r.Header[metadataHeader], ",")
	metadata, err := parseMetadata(metadataText)
	if err != nil {
		return nil, err
	}
	class, err := parseClass(r.URL.RawQuery, metadata)
	if err != nil {
		return nil, err
	}
	permission, err := s.AuthorizeCreation(r, class)
	if err != nil {
		return nil, err
	}
	attributes := blobapi.Attributes{
		Name: cmp.Or(metadata["filename"], metadata["name"]), ContentType: cmp.Or(metadata["filetype"], metadata["type"]),
	}.Normalize()
	if err := cmp.Or(blobapi.CheckSize(size, blobapi.GetMaxSize(maxUploadSize, permission.Limits)), attributes.EnforceType(permission.Limits)); err != nil {
		return nil, err
	}
	target := &schema.ResumableTarget{
		Length: uint64(size), Collection: permission.Class.Collection, TtlSeconds: uint64(permission.Class.TTLSeconds),
		Metadata: &schema.Metadata{ContentType: []byte(attributes.ContentType), Headers: []*schema.Pair{
			{Key: fileNameKey, Value: []byte(attributes.Name)}, {Key: metadataHeader, Value: []byte(metadataText)},
		}},
	}
	if permission.TokenUse != nil && target.TtlSeconds == 0 && target.Collection != "" {
		target.Metadata.Headers = append(target.Metadata.Headers, &schema.Pair{Key: permanenceKey, Value: []byte("true")})
	}
	// An assign checks the collection, the ttl and the quota. Its id would expire before the upload ends.
	if _, err := s.selectClass(target).Assign(ctx); err != nil {
		return nil, err
	}
	creation := &schema.CreateUpload{Nonce: make([]byte, schema.UploadNonceSize), Resumable: target, TokenUse: permission.TokenUse}
	rand.Read(creation.Nonce)
	result, err := s.applyOperation(ctx, &schema.Operation{Kind: &schema.Operation_CreateUpload{CreateUpload: creation}})
	if refusal := errors.Unwrap(err); rpc.CodeOf(refusal) == rpc.PermissionDenied {
		return nil, rpc.Errorf(rpc.PermissionDenied, "tus needs an api token without limits in the gateway's --token-file: %v", refusal)
	} else if err != nil {
		return nil, err
	} else if result.Status == schema.Status_LIMIT_EXCEEDED {
		return nil, rpc.Errorf(rpc.PermissionDenied, "the upload token has already created %d uploads, which is the count of its assign", permission.TokenUse.GetMaxCount())
	}
	return &schema.Upload{Id: result.UploadId, Resumable: target, ExpireTimeMs: result.ExpireTimeMs}, convertStatus(result)
}

// parseMetadata refuses the pairs that tusd would drop or overwrite, since one may name a private collection.
func parseMetadata(text string) (map[string]string, error) {
	if len(text) > maxMetadataSize {
		return nil, rpc.Errorf(rpc.InvalidArgument, "%s has %d bytes, above the limit of %d", metadataHeader, len(text), maxMetadataSize)
	}
	metadata := map[string]string{}
	for pair := range strings.SplitSeq(text, ",") {
		parsed := tusd.ParseMetadataHeader(pair)
		if len(parsed) == 0 && strings.TrimSpace(pair) != "" {
			return nil, rpc.Errorf(rpc.InvalidArgument, "%s has the pair %.64q, expected a key, one space and a value in padded base64", metadataHeader, pair)
		}
		for key, value := range parsed {
			if previous, isRepeated := metadata[key]; isRepeated && previous != value {
				return nil, rpc.Errorf(rpc.InvalidArgument, "%s has two values for the key %.64q", metadataHeader, key)
			}
			metadata[key] = value
		}
	}
	return metadata, nil
}

// parseClass takes collection and ttl from the query and from the metadata, which must not differ.
func parseClass(rawQuery string, metadata map[string]string) (httpapi.ClassParameters, error) {
	for _, name := range []string{"collection", "ttl"} {
		if value := metadata[name]; value != "" {
			rawQuery += "&" + name + "=" + url.QueryEscape(value)
		}
	}
	query, class, err := httpapi.ParseUploadQuery(&http.Request{URL: &url.URL{RawQuery: rawQuery}})
	if err == nil && query.Get("contentType") != "" {
		err = rpc.Errorf(rpc.InvalidArgument, "parameter \"contentType\" is not supported: it restricts the token of /dir/assign; send the type as filetype in %s", metadataHeader)
	}
	return class, err
}

func getMetadataValue(target *schema.ResumableTarget, key string) string {
	for _, pair := range target.GetMetadata().GetHeaders() {
		if pair.Key == key {
			return string(pair.Value)
		}
	}
	return ""
}
