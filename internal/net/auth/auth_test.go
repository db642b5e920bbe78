package auth

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

func newAuthority(keys ...*Key) *Authority {
	authority := new(Authority)
	authority.SetKeys(keys)
	return authority
}

func TestAuthorityWithoutKeysAllowsEverything(t *testing.T) {
	var authority Authority
	request := httptest.NewRequest(http.MethodPut, "/", nil)
	require.NoError(t, authority.Authorize(request, ScopeAdmin))
	require.NoError(t, authority.VerifyUploadToken(GetToken(request), 1, 2))
	require.Empty(t, authority.IssueUploadToken(1, 2, time.Now()))
}

func TestDeleteTokenCoversOneFile(t *testing.T) {
	authority := newAuthority(GenerateKey())
	parse := func(text string) fileid.ID {
		id, err := fileid.ParseAny(text)
		require.NoError(t, err)
		return id
	}
	for own, other := range map[string]string{
		"7,000009020123456789abcdef": "7,000009020123456789abcdef_1",
		// Keys of SeaweedFS with equal low bits, and snowflake keys with equal high bits.
		"3,01637037d6": "3,01000001637037d6", "3,1234560389abcdef01020304": "3,1234560389abcdf005060708",
	} {
		token, err := authority.NarrowDeleteToken(authority.IssueToken(ScopeAPI, time.Now().Add(time.Hour)), parse(own))
		require.NoError(t, err)
		_, err = authority.IdentifyDeleter(token, parse(own))
		require.NoError(t, err)
		_, err = authority.IdentifyDeleter(token, parse(other))
		require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(err), other)
	}
}

func TestScopesIncludeLowerScopesButNotUploads(t *testing.T) {
	authority, expiry := newAuthority(GenerateKey()), time.Now().Add(time.Hour)
	scopes := []Scope{ScopeMonitor, ScopeAPI, ScopeAdmin}
	for i, scope := range scopes {
		token := authority.IssueToken(scope, expiry)
		for j, required := range scopes {
			if err := authority.VerifyToken(token, required); j <= i {
				require.NoError(t, err)
			} else {
				require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(err))
			}
		}
		require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(authority.VerifyUploadToken(token, 0, 0)))
		require.Equal(t, rpc.PermissionDenied, rpc.CodeOf(authority.VerifyToken(authority.IssueUploadToken(1, 2, expiry), scope)))
	}
}

func TestUploadTokenIsBoundToFileExpiryAndKey(t *testing.T) {
	authority, expiry := newAuthority(GenerateKey()), time.Now().Add(time.Hour)
	token := authority.IssueUploadToken(7, 9, expiry)
	require.NoError(t, authority.VerifyUploadToken(token, 7, 9))
	require.ErrorContains(t, authority.VerifyUploadToken(token, 8, 9), "another file id")
	require.ErrorContains(t, authority.VerifyUploadToken(token, 7, 10), "another file id")
	require.ErrorContains(t, authority.VerifyUploadToken("", 7, 9), "missing token")
	oldest := time.Now().Add(-MaxClockSkew)
	require.NoError(t, authority.VerifyUploadToken(authority.IssueUploadToken(7, 9, oldest.Add(time.Minute)), 7, 9))
	require.ErrorContains(t, authority.VerifyUploadToken(authority.IssueUploadToken(7, 9, oldest.Add(-time.Second)), 7, 9), "expired")
	require.ErrorContains(t, authority.VerifyToken(authority.IssueToken(ScopeAPI, time.Now().Add(-time.Second)), ScopeAPI), "expired")
	require.ErrorContains(t, newAuthority(GenerateKey()).VerifyUploadToken(token, 7, 9), "another cluster")
	for i := range token {
		for _, replacement := range []string{"A", "B", "\n", ""} {
			if altered := token[:i] + replacement + token[i+1:]; altered != token {
				require.Equal(t, rpc.Unauthenticated, rpc.CodeOf(authority.VerifyUploadToken(altered, 7, 9)), "token %q", altered)
			}
		}
	}
}

func TestGetToken(t *testing.T) {
	for _, header := range []string{"Bearer abc", "BEARER abc", "bearer  abc "} {
		request := httptest.NewRequest(http.MethodGet, "/?jwt=other", nil)
		request.Header.Set("Authorization", header)
		require.Equal(t, "abc", GetToken(request))
	}
	require.Equal(t, "abc", GetToken(httptest.NewRequest(http.MethodGet, "/?jwt=abc", nil)))
}

func TestKeyFileSurvivesWindowsLineEndings(t *testing.T) {
	keys, path := []*Key{GenerateKey(), GenerateKey()}, filepath.Join(t.TempDir(), "token.key")
	require.NoError(t, os.WriteFile(path, []byte(strings.ReplaceAll(string(EncodeKeys(keys)), "\n", "\r\n")), 0o600))
	loaded, err := ReadKeys(path)
	require.NoError(t, err)
	token := newAuthority(keys[1]).IssueToken(ScopeAPI, time.Now().Add(time.Hour))
	require.NoError(t, newAuthority(loaded...).VerifyToken(token, ScopeAPI))

	require.NoError(t, os.WriteFile(path, nil, 0o600))
	_, err = ReadKeys(path)
	require.ErrorContains(t, err, "no PEM block")
}

// BenchmarkUploadToken issues and verifies one token, in our format and as the equivalent JWT.
func BenchmarkUploadToken(b *testing.B) {
	key, expiry := GenerateKey(), time.Now().Add(time.Hour)
	b.Run("binary", func(b *testing.B) {
		authority := newAuthority(key)
		for b.Loop() {
			if err := authority.VerifyUploadToken(authority.IssueUploadToken(7, 9, expiry), 7, 9); err != nil {
				b.Fatal(err)
			}
		}
	})
	b.Run("jwt", func(b *testing.B) {
		parser := jwt.NewParser(jwt.WithValidMethods([]string{"HS256"}))
		expected := jwt.RegisteredClaims{Subject: "7,000009010123456789abcdef", ExpiresAt: jwt.NewNumericDate(expiry)}
		for b.Loop() {
			token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, expected).SignedString(key.secret)
			if err == nil {
				_, err = parser.ParseWithClaims(token, new(jwt.RegisteredClaims), func(*jwt.Token) (any, error) { return key.secret, nil })
			}
			if err != nil {
				b.Fatal(err)
			}
		}
	})
}
