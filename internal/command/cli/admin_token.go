package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mosaic-lens/smalti/internal/cluster/collection"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
	"github.com/mosaic-lens/smalti/internal/net/auth"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// maxTokenCreationAttempts bounds the repetitions that concurrent commands cause.
const maxTokenCreationAttempts = 100

type tokenCommand struct {
	Create createTokenCommand `cmd:"" help:"Create a named token, and print it once."`
	List   listTokensCommand  `cmd:"" help:"List the named tokens."`
	Revoke revokeTokenCommand `cmd:"" help:"Revoke a named token."`
}

func (*tokenCommand) Help() string {
	return `Examples:

    smalti admin token create stories-app --scope api --collection stories,avatars > stories-app.token
    smalti admin token revoke stories-app`
}

// tokenRecord is the JSON form of a named token.
type tokenRecord struct {
	Name        string    `json:"name"`
	Token       string    `json:"token,omitempty"`
	Scope       string    `json:"scope"`
	Collections []string  `json:"collections"`
	CreatedAt   time.Time `json:"createdAt"`
	ExpiresAt   time.Time `json:"expiresAt"`
}

func newTokenRecord(token *protocol.NamedToken) tokenRecord {
	record := tokenRecord{
		Name: token.Name, Scope: auth.Scope(token.Scope).String(), Collections: []string{},
		CreatedAt: time.Unix(token.CreatedAtUnix, 0).UTC(), ExpiresAt: time.Unix(token.ExpiresAtUnix, 0).UTC(),
	}
	for _, name := range token.Collections {
		record.Collections = append(record.Collections, collection.FormatName(name))
	}
	return record
}

type createTokenCommand struct {
	Name       string   `arg:"" help:"Name of the token in the audit log."`
	Scope      string   `env:"-" default:"api" enum:"monitor,assign,api,admin" help:"monitor: metrics and status. assign: assign and submit. api: both, and delete. admin: everything."`
	Collection []string `env:"-" placeholder:"NAME" help:"Limit an assign or api token to these collections. Default: all."`
	ValidFor   seconds  `env:"-" default:"365d" placeholder:"DURATION" help:"Lifetime of the token. Default: 365d."`
}

func (c *createTokenCommand) newNamedToken() (token *protocol.NamedToken, text string, err error) {
	scope, _ := auth.ParseScope(c.Scope)
	text, now := auth.GenerateNamedToken(scope), time.Now()
	hash := auth.HashToken(text)
	token = &protocol.NamedToken{
		Name: strings.TrimSpace(c.Name), Hash: hash[:], Scope: uint32(scope), CreatedAtUnix: now.Unix(), ExpiresAtUnix: now.Add(c.ValidFor.toDuration()).Unix(),
	}
	if c.ValidFor == 0 {
		return nil, "", errors.New("--valid-for is 0, expected a positive duration")
	}
	for _, typed := range c.Collection {
		name, err := collection.ParseName(typed)
		if err != nil {
			return nil, "", err
		}
		token.Collections = append(token.Collections, name)
	}
	slices.Sort(token.Collections)
	token.Collections = slices.Compact(token.Collections)
	return token, text, collection.CheckTokenName(token.Name)
}

func (c *createTokenCommand) Run(ctx context.Context, s *adminSession) error {
	token, text, err := c.newNamedToken()
	if err != nil {
		return MarkUsageError(err)
	}
	if err := s.createToken(ctx, token); rpc.CodeOf(err) == rpc.Conflict {
		return fmt.Errorf("revoke token %q before you repeat the command: %w", token.Name, err)
	} else if err != nil {
		return err
	}
	if s.isJSON {
		record := newTokenRecord(token)
		record.Token = text
		return printJSON(record)
	}
	_, err = fmt.Println(text)
	return err
}

func (s *adminSession) createToken(ctx context.Context, token *protocol.NamedToken) (err error) {
	for range maxTokenCreationAttempts {
		var listed *protocol.ListNamedTokensResponse
		if listed, err = s.listTokens(ctx); err != nil {
			return err
		}
		_, err = callProcedure(ctx, s.session, protocol.ChangeNamedTokens, &protocol.NamedTokenChange{Created: token, BaseRevision: listed.Revision})
		if err == nil || !strings.Contains(err.Error(), collection.ErrTokensChanged.Error()) {
			break
		}
	}
	return err
}

func (s *adminSession) listTokens(ctx context.Context) (*protocol.ListNamedTokensResponse, error) {
	return callProcedure(ctx, s.session, protocol.ListNamedTokens, new(protocol.ListNamedTokensRequest))
}

type listTokensCommand struct{}

func (listTokensCommand) Run(ctx context.Context, s *adminSession) error {
	listed, err := s.listTokens(ctx)
	if err != nil {
		return err
	}
	records := []tokenRecord{}
	for _, token := range listed.Tokens {
		records = append(records, newTokenRecord(token))
	}
	slices.SortFunc(records, func(a, b tokenRecord) int { return strings.Compare(a.Name, b.Name) })
	if s.isJSON {
		return printJSON(records)
	}
	t := newTable("TOKEN", "SCOPE", "COLLECTIONS", "CREATED", "EXPIRES")
	for _, record := range records {
		t.addRow(record.Name, record.Scope, cmp.Or(strings.Join(record.Collections, ","), "*"), record.CreatedAt.Format(time.RFC3339), record.ExpiresAt.Format(time.RFC3339))
	}
	return t.Flush()
}

type revokeTokenCommand struct {
	Name string `arg:"" help:"Name of the token."`
}

func (c *revokeTokenCommand) Run(ctx context.Context, s *adminSession) error {
	listed, err := s.listTokens(ctx)
	if err != nil {
		return err
	}
	change := &protocol.NamedTokenChange{RevokedName: strings.TrimSpace(c.Name)}
	if index := slices.IndexFunc(listed.Tokens, func(token *protocol.NamedToken) bool { return token.Name == change.RevokedName }); index >= 0 {
		change.RevokedHash = listed.Tokens[index].Hash
	}
	// An empty change completes an earlier revocation that was not synced.
	if _, err := callProcedure(ctx, s.session, protocol.ChangeNamedTokens, change); err != nil {
		return err
	} else if change.RevokedHash == nil {
		return rpc.Errorf(rpc.NotFound, "token %q does not exist, or is already revoked", change.RevokedName)
	}
	return s.printConfirmation("Revoked token %s.", change.RevokedName)
}
