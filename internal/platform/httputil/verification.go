package httputil

import (
	"errors"
	"net/http"
)

// A response has this field if holders have read whole records of the video back from their devices.
// Release 0.4.0 confirms a video without that, and without the field.
const (
	VerificationField  = "Coralreel-Verification"
	DeviceVerification = "device"
)

var errNoDeviceVerification = errors.New("the confirmation lacks the field " + VerificationField +
	": the node runs release 0.4.0, which can confirm an unreadable video, or a proxy has removed the field")

// CheckVerification fails unless header belongs to a confirmation that a client can trust.
func CheckVerification(header http.Header) error {
	if header.Get(VerificationField) != DeviceVerification {
		return errNoDeviceVerification
	}
	return nil
}
