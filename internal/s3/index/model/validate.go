package model

import (
	"errors"
	"fmt"
	"reflect"

	"github.com/coralreel/coralreel/internal/core/videoid"
)

const maxNameBytes = 255

// ValidateRequest checks everything that does not depend on the stored rows.
func ValidateRequest(request Request) error {
	operationCount := 0
	for _, field := range reflect.ValueOf(request).Fields() {
		if field.Kind() == reflect.Pointer && !field.IsNil() {
			operationCount++
		}
	}
	if err := errors.Join(validateRange("operationCount", operationCount, 1), validateOperation(request)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	return nil
}

func validateOperation(request Request) error {
	switch {
	case request.PutObject != nil:
		put := request.PutObject
		if err := validateRange("keyBytes", len(put.Key), MaxKeyBytes); err != nil || put.Source != nil {
			return err
		}
		return validateExtents(put.Object.Extents, put.Object.SizeBytes)
	case request.DeleteObjects != nil:
		return validateRange("keyCount", max(1, len(request.DeleteObjects.Objects)), MaxDeleteCount)
	case request.CreateUpload != nil:
		return validateRange("keyBytes", len(request.CreateUpload.Upload.Key), MaxKeyBytes)
	case request.PutPart != nil:
		part := request.PutPart.Part
		return errors.Join(
			validateRange("partNumber", part.Number, MaxPartNumber),
			validateExtents(part.Extents, part.SizeBytes))
	case request.CompleteUpload != nil:
		return validateCompletedParts(request.CompleteUpload.Parts)
	case request.CreateBucket != nil:
		return validateRange("bucketNameBytes", len(request.CreateBucket.Name), maxNameBytes)
	case request.CreateAccessKey != nil:
		return validateRange("accessKeyIDBytes", len(request.CreateAccessKey.AccessKey.ID), maxNameBytes)
	default:
		return nil
	}
}

func validateRange(name string, value, maxValue int) error {
	if value < 1 || value > maxValue {
		return fmt.Errorf("%s=%d is not between 1 and %d", name, value, maxValue)
	}
	return nil
}

func validateExtents(extents []Extent, expectedBytes int64) error {
	if err := validateRange("extentCount", max(1, len(extents)), MaxExtentCount); err != nil {
		return err
	}
	for extentIndex, extent := range extents {
		if err := validateExtent(extent); err != nil {
			return fmt.Errorf("extentIndex=%d: %w", extentIndex, err)
		}
	}
	if actualBytes := SumExtentBytes(extents); actualBytes != expectedBytes {
		return fmt.Errorf("extents have actualBytes=%d, expectedBytes=%d", actualBytes, expectedBytes)
	}
	return nil
}

func validateExtent(extent Extent) error {
	actualBytes := int64(len(extent.Inline))
	maxInlineBytes := MaxInlineBytes
	if extent.VideoID != "" {
		id, err := videoid.Parse(extent.VideoID)
		if err != nil {
			return err
		}
		actualBytes = id.GetSizeBytes()
		maxInlineBytes = 0
	}
	if len(extent.Inline) > maxInlineBytes {
		return fmt.Errorf("inlineBytes=%d exceeds maxInlineBytes=%d", len(extent.Inline), maxInlineBytes)
	}
	if actualBytes != extent.SizeBytes {
		return fmt.Errorf("actualBytes=%d differs from SizeBytes=%d", actualBytes, extent.SizeBytes)
	}
	return nil
}

func validateCompletedParts(parts []CompletedPart) error {
	previousNumber := 0
	for _, part := range parts {
		if part.Number <= previousNumber {
			return fmt.Errorf("partNumber=%d does not exceed previousNumber=%d", part.Number, previousNumber)
		}
		previousNumber = part.Number
	}
	return validateRange("lastPartNumber", previousNumber, MaxPartNumber)
}

// SumExtentBytes returns the size of the object or part that consists of extents.
func SumExtentBytes(extents []Extent) (sizeBytes int64) {
	for _, extent := range extents {
		sizeBytes += extent.SizeBytes
	}
	return sizeBytes
}
