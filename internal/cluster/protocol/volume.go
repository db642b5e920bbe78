package protocol

import (
	"time"

	"github.com/mosaic-lens/smalti/internal/net/rpc"
)

// UploadAnnouncementLifetime is how long a replica reports an upload after AnnounceUpload.
const UploadAnnouncementLifetime = 15 * time.Second

// GuessedTypeHeader is in the reply to a read whose Content-Type was not stored with the file.
const GuessedTypeHeader = "Smalti-Guessed-Type"

// The procedures of a volume server, numbered 60 to 99.
var (
	// Put is authorized by the upload token in its request.
	Put    = rpc.Declare[PutRequest, FileInfo](60, "Put", rpc.RoleAnonymous)
	Get    = rpc.Declare[GetRequest, GetResponse](61, "Get", rpc.RoleAnonymous)
	Remove = rpc.Declare[FileID, RemoveResponse](62, "Remove", rpc.RoleLimitedClient)
	// AnnounceUpload takes only an id and its token, and delays the routine seal of its volume by UploadAnnouncementLifetime.
	AnnounceUpload = rpc.Declare[PutRequest, Empty](64, "AnnounceUpload", rpc.RoleAnonymous)
)
