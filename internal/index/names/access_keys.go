package names

import "github.com/mosaic-lens/smalti/internal/index/schema"

// isCredentialValid reports whether credential is nil or identifies an existing access key. The version
// distinguishes a key from a deleted one with the same id.
func (v *view) isCredentialValid(credential *schema.Credential) bool {
	if credential == nil {
		return true
	}
	accessKey := &schema.AccessKey{}
	return v.readRow(makeAccessKeyKey(credential.AccessKeyId), accessKey) && accessKey.Version == credential.Version
}

func (t *transaction) createAccessKey(operation *schema.AccessKey, result *schema.OperationResult) schema.Status {
	key := makeAccessKeyKey(operation.Id)
	if t.hasRow(key) {
		return schema.Status_ALREADY_EXISTS
	}
	result.Version = t.issueID()
	t.writeRow(key, &schema.AccessKey{
		Id: operation.Id, Secret: operation.Secret, Description: operation.Description,
		BucketNames: operation.BucketNames, IsReadOnly: operation.IsReadOnly,
		Version: result.Version, CreateTimeMs: t.state.TimeMs,
	})
	return schema.Status_OK
}

func (t *transaction) deleteAccessKey(operation *schema.DeleteAccessKey) schema.Status {
	key := makeAccessKeyKey(operation.Id)
	if !t.hasRow(key) {
		return schema.Status_NO_SUCH_ACCESS_KEY
	}
	t.deleteRow(key)
	return schema.Status_OK
}
