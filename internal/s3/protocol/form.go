package protocol

import (
	"bytes"
	"context"
	"errors"
	"io"
	"mime"
	"mime/multipart"
	"strings"

	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

const (
	fileField = "file"
	// closingSuffix is optional after the last boundary of a form.
	closingSuffix = "--\r\n"
)

// formFields are the fields without the prefix "x-amz-" that the gateway applies or validates.
var formFields = parsePatterns(`acl bucket cache-control content-disposition content-encoding content-language
	content-md5 content-type expires key policy success_action_redirect success_action_status tagging`)

// findFormBoundary returns "" unless request is the upload of a form.
func findFormBoundary(request *fasthttp.RequestCtx) string {
	if !request.IsPost() {
		return ""
	}
	_, parameters, _ := mime.ParseMediaType(string(request.Request.Header.ContentType())) // The library reports the error.
	return parameters["boundary"]
}

// getFormFields returns nil unless the request is the upload of a form.
func getFormFields(ctx context.Context) map[string]string {
	form, _ := ctx.Value(string(utils.ContextKeyObjectPostResult)).(middlewares.PostObjectResult)
	return form.Fields
}

// isForeignField reports whether a field is meant for others than S3. Amazon's own example has a button "submit".
func isForeignField(lowerName string) bool {
	return lowerName == "submit" || strings.HasPrefix(lowerName, "x-") && !strings.HasPrefix(lowerName, "x-amz-")
}

// validateFormFields refuses the fields before the file that the gateway would ignore.
func validateFormFields(ctx context.Context, bucketName string) error {
	fields := getFormFields(ctx)
	switch {
	case strings.Contains(fields["key"], "${filename}"):
		// The library discards the file's name, so all uploads would overwrite one key.
		return newNotImplementedError("${filename} in the key of a form")
	case fields["bucket"] != "" && fields["bucket"] != bucketName:
		return newArgumentError("The form's field bucket=%q differs from the bucket of its URL.", fields["bucket"])
	}
	for name, value := range fields {
		isKnown := formFields.containsName(name) || strings.HasPrefix(name, "x-amz-") && !putObject.ignoresOption(name)
		if value != "" && !isKnown && !isForeignField(name) {
			return newNotImplementedError("The field " + name + " of a form")
		}
	}
	// The signature of a form covers neither the query nor the header.
	for name := range listOptions(ctx, nil) {
		if name == storageClassOption || strings.HasPrefix(name, metadataPrefix) {
			return newNotImplementedError(name + " outside the fields of a form")
		}
	}
	return nil
}

// replaceFormFile parses a form again once the library has read its fields, and gives the library the file from that
// parser. The library's own takes any part with a file name for the object, and reads nothing after it.
func replaceFormFile(request *fasthttp.RequestCtx) error {
	form, isForm := request.Value(string(utils.ContextKeyObjectPostResult)).(middlewares.PostObjectResult)
	raw := getRawBody(request)
	if !isForm || !raw.isRecording {
		return nil
	}
	raw.isRecording = false
	body := verifyHeaderDigests(request, io.MultiReader(bytes.NewReader(raw.formPrefix), raw))
	parts := multipart.NewReader(body, findFormBoundary(request))
	file := &formFile{MpFileReader: form.FileRdr, body: body, parts: parts, proposedBytes: form.ProposedSize}
	if err := file.findContent(form.Fields); err != nil {
		return convertFormError(err)
	}
	form.FileRdr = file
	form.ProposedSize += int64(len(closingSuffix)) // The library limits the file to this size, and has subtracted that suffix.
	request.SetUserValue(string(utils.ContextKeyObjectPostResult), form)
	return nil
}

// formFile reads the field "file". It returns io.EOF only once the rest of the form is valid too.
type formFile struct {
	// MpFileReader and proposedBytes only supply the size that an EntityTooLarge reports.
	utils.MpFileReader
	proposedBytes int64
	body          io.Reader
	parts         *multipart.Reader
	content       *multipart.Part
	readBytes     int64
}

// findContent skips the parts before the file, each of which must be in fields.
func (f *formFile) findContent(fields map[string]string) error {
	for {
		part, err := f.parts.NextRawPart()
		if err != nil {
			return err
		}
		name := strings.ToLower(part.FormName())
		switch encoding := strings.ToLower(part.Header.Get("Content-Transfer-Encoding")); encoding {
		case "", "binary", "8bit", "7bit":
		default:
			return newNotImplementedError("Content-Transfer-Encoding " + encoding + " in a form")
		}
		if name == fileField {
			f.content = part
			return nil
		}
		expectedValue, isField := fields[name]
		if _, parameters, _ := mime.ParseMediaType(part.Header.Get("Content-Disposition")); !isField || hasFileName(parameters) {
			return newArgumentError("A form must have one file, in the field %q, but it has one in %q.", fileField, name)
		}
		value, err := io.ReadAll(part)
		if err != nil {
			return err
		}
		// The library joins the values of metadata, and otherwise keeps the last one.
		if string(value) != expectedValue && !strings.HasPrefix(name, metadataPrefix) && !isForeignField(name) {
			return newArgumentError("The form has different values for the field %q.", name)
		}
	}
}

func hasFileName(dispositionParameters map[string]string) bool {
	_, isPresent := dispositionParameters["filename"]
	return isPresent
}

func (f *formFile) Read(buffer []byte) (int, error) {
	byteCount, err := f.content.Read(buffer)
	f.readBytes += int64(byteCount)
	if errors.Is(err, io.EOF) {
		if err = f.validateRest(); err == nil {
			return byteCount, io.EOF
		}
	}
	return byteCount, convertFormError(err)
}

// validateRest refuses a second file, and a field that comes too late to be applied.
func (f *formFile) validateRest() error {
	for {
		part, err := f.parts.NextRawPart()
		if errors.Is(err, io.EOF) {
			_, err := io.Copy(io.Discard, f.body)
			return err
		}
		if err != nil {
			return err
		}
		name := strings.ToLower(part.FormName())
		if byteCount, _ := part.Read(make([]byte, 1)); byteCount > 0 && (part.FileName() != "" || !isForeignField(name)) {
			return newArgumentError("The field %q must be the last of a form, but %q follows it.", fileField, name)
		}
	}
}

func (f *formFile) Length() int64 { return f.readBytes }

// BufferedSize returns the size that an EntityTooLarge reports, which is an estimate for a large file.
func (f *formFile) BufferedSize() (int64, bool) {
	if sizeBytes, isKnown := f.MpFileReader.BufferedSize(); isKnown {
		return sizeBytes, true
	}
	return max(f.proposedBytes, f.readBytes), true
}

func convertFormError(err error) error {
	if s3Error, isS3Error := errors.AsType[s3err.S3Error](err); isS3Error || err == nil {
		return s3Error
	}
	return s3err.GetAPIError(s3err.ErrMalformedPOSTRequest)
}
