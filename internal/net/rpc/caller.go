package rpc

import (
	"cmp"
	"context"
	"slices"
)

// The names of callers that present no token.
const (
	SystemCaller    = "system"
	AnonymousCaller = "anonymous"
)

// CollectionLimitMarker is in the message of each error of Caller.CheckCollection.
const CollectionLimitMarker = "is limited to other collections"

// Caller is who has sent a request.
type Caller struct {
	// Name identifies the credential in the audit log.
	Name string
	Role Role
	// Collections, unless empty, are the only ones whose files the caller may assign, delete or issue tokens for.
	Collections []string
	// Address is the peer of the connection, and Gateway is that peer's Name if it has forwarded the caller's token.
	Address, Gateway string
}

// IsLimited reports whether the caller is limited to some collections.
func (c Caller) IsLimited() bool { return len(c.Collections) > 0 }

// CheckCollection fails with PermissionDenied unless the caller may use the collection, whose name is empty for the default one.
func (c Caller) CheckCollection(name string) error {
	if c.IsLimited() && !slices.Contains(c.Collections, name) {
		return Errorf(PermissionDenied, "%s %s than %.64q", c.Name, CollectionLimitMarker, cmp.Or(name, "default"))
	}
	return nil
}

// Credential identifies the caller of a connection anew for each call, so it can be revoked while the connection is open.
type Credential interface {
	Identify() (Caller, error)
	// TryIdentify returns false if Identify would block or fail.
	TryIdentify() (Caller, bool)
}

// Identify implements Credential.
func (c Caller) Identify() (Caller, error) { return c, nil }

// TryIdentify implements Credential.
func (c Caller) TryIdentify() (Caller, bool) { return c, true }

type credentialKey struct{}

// WithCredential returns a context for IdentifyCaller. The context of each handler is one.
func WithCredential(ctx context.Context, credential Credential) context.Context {
	return context.WithValue(ctx, credentialKey{}, credential)
}

// IdentifyCaller returns the caller of a request. Work without a credential is that of the system.
func IdentifyCaller(ctx context.Context) (Caller, error) {
	if credential, found := ctx.Value(credentialKey{}).(Credential); found {
		return credential.Identify()
	}
	return Caller{Name: SystemCaller, Role: RoleNode}, nil
}

type refusalKey struct{}

// GetRefusal returns the Grant.Refusal of a handler's connection, or nil. A handler that checks the role itself must prefer it to its own error.
func GetRefusal(ctx context.Context) error {
	refusal, _ := ctx.Value(refusalKey{}).(error)
	return refusal
}

// CheckCollection is Caller.CheckCollection for the caller of a request.
func CheckCollection(ctx context.Context, name string) error {
	caller, err := IdentifyCaller(ctx)
	if err != nil {
		return err
	}
	return caller.CheckCollection(name)
}
