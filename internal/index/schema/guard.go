package schema

// HasFence reports whether a late copy of o could undo a later operation. The other kinds name a claim, a hold,
// a load or an offset that the index checks, or only create what expires unused.
func (o *Operation) HasFence() bool {
	switch o.Kind.(type) {
	case *Operation_PutObject, *Operation_UpdateObject, *Operation_DeleteObject, *Operation_PutPart, *Operation_CompleteUpload,
		*Operation_CreateBucket, *Operation_ConfigureBucket, *Operation_DeleteBucket,
		*Operation_CreateAccessKey, *Operation_DeleteAccessKey, *Operation_ChangeSettings:
		return true
	}
	return false
}
