package collection

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mosaic-lens/smalti/internal/cluster/fileid"
	"github.com/mosaic-lens/smalti/internal/cluster/protocol"
)

func TestParseTTL(t *testing.T) {
	for text, expected := range map[string]uint32{"": 0, "0": 0, "3": 180, " 3m\r\n": 180, "90s": 90, "1h30m": 5400, "1.5s": 2, "1w": 604800, "1M": 2592000, "1y": 31536000} {
		actual, err := ParseTTL(text)
		require.NoError(t, err, text)
		require.Equal(t, expected, actual, text)
	}
	for _, text := range []string{"m", "-1m", "3x", "137y", "99999999999999999999s", "1 d"} {
		_, err := ParseTTL(text)
		require.Error(t, err, text)
	}
}

func FuzzTTLRoundTrip(f *testing.F) {
	f.Add("5d")
	f.Fuzz(func(t *testing.T, text string) {
		if seconds, err := ParseTTL(text); err == nil {
			parsed, err := ParseSeconds(FormatTTL(seconds))
			require.NoError(t, err)
			require.Equal(t, seconds, parsed)
		}
	})
}

func FuzzOnlySignedTokenVerifies(f *testing.F) {
	key, claims := strings.Repeat("a", readKeyLength), ReadClaims{fileid.ID{Volume: 3, BaseKey: 7, BatchCount: 1, MAC: 9}, time.Unix(2e9, 0)}
	valid := SignReadToken(key, claims)
	for _, token := range []string{valid, valid + ".", "." + valid, SignReadToken("", claims), strings.Replace(valid, ".2", ".3", 1), ".." + valid[len(valid)-signatureLength:]} {
		f.Add(token)
	}
	f.Fuzz(func(t *testing.T, token string) {
		_, err := VerifyReadToken(key, token, time.Unix(1e9, 0))
		require.True(t, token != valid || err == nil, err)
		require.True(t, err != nil || strings.EqualFold(token, valid))
		_, err = VerifyReadToken("", token, time.Unix(1e9, 0))
		require.Error(t, err)
		_, err = VerifyReadToken(key, token, claims.ExpiresAt)
		require.Error(t, err)
	})
}

func TestDelayedReplacementDoesNotRestoreKey(t *testing.T) {
	var set *Set
	configure := func(request *protocol.ConfigureCollectionRequest) error {
		settings, err := set.Configure(request)
		if err == nil {
			settings.Revision = set.Revision() + 1
			set = set.Merge(settings)
		}
		return err
	}
	creation := &protocol.ConfigureCollectionRequest{Name: "a", Creates: true, IsPrivate: true, ReadKey: GenerateReadKey()}
	first := &protocol.ConfigureCollectionRequest{Name: "a", ReadKey: GenerateReadKey(), PreviousReadKey: creation.ReadKey}
	second := &protocol.ConfigureCollectionRequest{Name: "a", ReadKey: GenerateReadKey(), PreviousReadKey: first.ReadKey}
	for _, request := range []*protocol.ConfigureCollectionRequest{creation, first, first, second, creation} {
		require.NoError(t, configure(request))
	}
	require.Error(t, configure(first))
	require.Equal(t, second.ReadKey, set.Get("a").ReadKey)
}

func TestAssignableKeysExpireWithinTolerance(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		class := Class{TTLSeconds: 1 + random.Uint32N(1<<random.IntN(32))}
		grantTime := time.Unix(18e8, random.Int64N(1e17))
		expiresAtUnix := class.ComputeGrantExpiry(grantTime)
		require.GreaterOrEqual(t, expiresAtUnix, class.ComputeMinExpiry(grantTime.Add(class.KeyLifetime())))
		require.True(t, time.Unix(class.ComputeMinExpiry(grantTime), 0).After(grantTime.Add(class.TTL())))
		require.LessOrEqual(t, time.Unix(expiresAtUnix, 0).Sub(grantTime)-class.TTL(), max(7*time.Second, class.TTL()/1000*7))
	}
}

func TestKeysBetweenImportedRangesDoNotExpire(t *testing.T) {
	marks := Marks(nil).AddRange(2, 4, 100).AddRange(4, 5, 100).AddRange(6, 7, 50)
	require.Len(t, marks, 4)
	for key, expected := range []int64{0, 0, 100, 100, 100, 0, 50, 0} {
		actual, _ := marks.FindExpiry(uint32(key))
		require.Equal(t, expected, actual, key)
	}
}
