package names

import (
	"encoding/binary"
	"math"

	"github.com/mosaic-lens/smalti/internal/index/schema"
)

// tokenUseLifetimeMs outlasts an upload token, which is accepted for six minutes.
const tokenUseLifetimeMs = 3_600_000

// makeTokenCounterID returns the upload id of a token's counter. Its number is never issued.
func makeTokenCounterID(tokenID uint64) []byte {
	id := make([]byte, schema.UploadIDSize)
	binary.BigEndian.PutUint64(id, math.MaxUint64)
	binary.BigEndian.PutUint64(id[8:], tokenID)
	return id
}

// countTokenUse returns false if the token has no use left. The counter is a row of the upload table, whose timers expire it.
func (t *transaction) countTokenUse(use *schema.TokenUse) bool {
	id := makeTokenCounterID(use.TokenId)
	counter := t.readUpload(id)
	if counter == nil {
		counter = &schema.Upload{Id: id, Phase: schema.Upload_TOKEN_COUNTER, Resumable: &schema.ResumableTarget{}}
	}
	if counter.TokenUseCount >= use.MaxCount {
		return false
	}
	counter.TokenUseCount++
	counter.ExpireTimeMs = t.state.TimeMs + tokenUseLifetimeMs
	t.writeUpload(counter)
	return true
}
