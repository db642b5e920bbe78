package s3

import (
	"cmp"
	"net/http"

	"github.com/mosaic-lens/smalti/internal/api/s3/objects"
	"github.com/mosaic-lens/smalti/internal/api/s3/s3xml"
)

func (r *request) deleteObject() error {
	condition, err := r.parseDeleteCondition()
	if err != nil {
		return err
	}
	deletion := &objects.Deletion{Key: r.path.Key, Condition: condition}
	err = r.session.DeleteObjects(r.ctx, r.path.Bucket, deletion)
	return r.writeStatus(http.StatusNoContent, cmp.Or(err, deletion.Err))
}

func (r *request) deleteObjects() error {
	decoded, err := readDocument(r, s3xml.DecodeDelete)
	if err != nil {
		return err
	}
	if err := r.session.DeleteObjects(r.ctx, r.path.Bucket, decoded.Deletions...); err != nil {
		return err
	}
	document := s3xml.NewWriter("DeleteResult")
	for index, deletion := range decoded.Deletions {
		switch {
		case deletion.Err != nil:
			public, _ := convertError(deletion.Err)
			document.OpenElement("Error").AddText("Code", public.Code.Name).AddText("Message", public.Message)
		case decoded.IsQuiet:
			continue
		default:
			document.OpenElement("Deleted")
		}
		document.AddText("Key", deletion.Key).AddOptionalText("VersionId", decoded.VersionIDs[index]).CloseElement()
	}
	return r.writeDocument(http.StatusOK, document)
}
