package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/index/schema"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

var (
	// An id is part of an Authorization header, where "/", ":", "," and spaces are separators.
	accessKeyIDPattern = regexp.MustCompile(`^[A-Za-z0-9._-]{3,128}$`)
	secretPattern      = regexp.MustCompile(`^[!-~]{8,68}$`)
	bucketNamePattern  = regexp.MustCompile(`^[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]$`)
)

type accessKeyCommand struct {
	Create createAccessKeyCommand `cmd:"" help:"Create an S3 access key, and print its secret once."`
	List   listAccessKeysCommand  `cmd:"" help:"List the S3 access keys."`
	Delete deleteAccessKeyCommand `cmd:"" help:"Revoke an S3 access key, and the URLs that it has signed."`
}

// accessKeyRecord is the JSON form of an access key.
type accessKeyRecord struct {
	AccessKey   string    `json:"accessKey"`
	SecretKey   string    `json:"secretKey,omitempty"`
	Buckets     []string  `json:"buckets"`
	ReadOnly    bool      `json:"readOnly"`
	Description string    `json:"description"`
	CreatedAt   time.Time `json:"createdAt"`
}

func newAccessKeyRecord(key *schema.AccessKey, createTimeMs int64) accessKeyRecord {
	return accessKeyRecord{
		AccessKey: key.Id, SecretKey: key.Secret, Buckets: append([]string{}, key.BucketNames...), ReadOnly: key.IsReadOnly,
		Description: key.Description, CreatedAt: time.UnixMilli(createTimeMs).UTC().Truncate(time.Second),
	}
}

type createAccessKeyCommand struct {
	Bucket      []string `env:"-" placeholder:"NAME" help:"Limit the key to these buckets. Default: all."`
	ReadOnly    bool     `env:"-" help:"Limit the key to reading and listing."`
	Description string   `env:"-" help:"Text that \"list\" shows."`
	ID          string   `env:"-" help:"Id of a key that applications already use. Default: random."`
	SecretFile  string   `env:"-" type:"path" placeholder:"FILE" help:"File with the secret of such a key. Default: a random secret."`
}

func (c *createAccessKeyCommand) newAccessKey() (*schema.AccessKey, error) {
	const idLength, secretLength = 20, 40
	key := &schema.AccessKey{
		Id: cmp.Or(c.ID, rand.Text()[:idLength]), Secret: (rand.Text() + rand.Text())[:secretLength], Description: c.Description, IsReadOnly: c.ReadOnly,
	}
	if c.SecretFile != "" {
		text, err := os.ReadFile(c.SecretFile)
		if err != nil {
			return nil, err
		}
		key.Secret = strings.TrimSpace(strings.TrimPrefix(string(text), "\uFEFF"))
	}
	for _, name := range c.Bucket {
		if name = strings.TrimSpace(name); !bucketNamePattern.MatchString(name) {
			return nil, fmt.Errorf("--bucket is %q, expected 3 to 63 lowercase letters, digits, dots and hyphens", name)
		}
		key.BucketNames = append(key.BucketNames, name)
	}
	switch {
	case !accessKeyIDPattern.MatchString(key.Id):
		return nil, fmt.Errorf("--id is %q, expected 3 to 128 letters, digits, dots, underscores and hyphens", key.Id)
	case !secretPattern.MatchString(key.Secret):
		return nil, fmt.Errorf("the secret in %s has %d bytes, expected 8 to 68 ASCII characters without spaces", c.SecretFile, len(key.Secret))
	}
	return key, nil
}

func (c *createAccessKeyCommand) Run(ctx context.Context, s *adminSession) error {
	key, err := c.newAccessKey()
	if err != nil {
		return MarkUsageError(err)
	}
	result, err := s.applyIndexOperation(ctx, &schema.Operation{Kind: &schema.Operation_CreateAccessKey{CreateAccessKey: key}})
	switch {
	case err != nil:
		return fmt.Errorf("create access key %s: %w", key.Id, err)
	case result.Status != schema.Status_OK:
		return rpc.Errorf(rpc.Conflict, "access key %s already exists", key.Id)
	case s.isJSON:
		return printJSON(newAccessKeyRecord(key, result.TimeMs))
	}
	_, err = fmt.Printf("AWS_ACCESS_KEY_ID=%s\nAWS_SECRET_ACCESS_KEY=%s\n", key.Id, key.Secret)
	return err
}

type listAccessKeysCommand struct{}

func (listAccessKeysCommand) Run(ctx context.Context, s *adminSession) error {
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	index, records := s.connectToIndex(), []accessKeyRecord{}
	for page := (&schema.QueryResult{IsTruncated: true}); page.IsTruncated; {
		var err error
		request := &schema.ListAccessKeys{Marker: page.NextMarker, Limit: schema.MaxItemCount}
		if page, err = index.RunQuery(ctx, &schema.Query{Kind: &schema.Query_ListAccessKeys{ListAccessKeys: request}}); err != nil {
			return err
		}
		for _, key := range page.AccessKeys {
			records = append(records, newAccessKeyRecord(key, key.CreateTimeMs))
		}
	}
	if s.isJSON {
		return printJSON(records)
	}
	t := newTable("ACCESS KEY", "ACCESS", "BUCKETS", "CREATED", "DESCRIPTION")
	for _, record := range records {
		access := "read-write"
		if record.ReadOnly {
			access = "read-only"
		}
		t.addRow(record.AccessKey, access, cmp.Or(strings.Join(record.Buckets, ","), "*"), record.CreatedAt.Format(time.RFC3339), record.Description)
	}
	return t.Flush()
}

type deleteAccessKeyCommand struct {
	ID string `arg:"" help:"Id of the access key."`
}

func (c *deleteAccessKeyCommand) Run(ctx context.Context, s *adminSession, admin *AdminCommand) error {
	id := strings.TrimSpace(c.ID)
	result, err := s.applyIndexOperation(ctx, &schema.Operation{Kind: &schema.Operation_DeleteAccessKey{DeleteAccessKey: &schema.DeleteAccessKey{Id: id}}})
	if err != nil {
		return err
	}
	// The wait also follows NO_SUCH_ACCESS_KEY, since the command may repeat one whose wait has failed.
	if err := s.waitUntilIndexArchived(ctx, admin); err != nil {
		return fmt.Errorf("access key %q is refused, but a restore of the index may undo that; repeat the command, since %w", id, err)
	}
	if result.Status != schema.Status_OK {
		return rpc.Errorf(rpc.NotFound, "access key %q does not exist", id)
	}
	return s.printConfirmation("Deleted access key %s.", id)
}
