package protocol

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"

	"github.com/coralreel/coralreel/internal/s3/index/model"
)

const (
	// defaultAlgorithm is computed if the client names none, as in S3.
	defaultAlgorithm = string(types.ChecksumAlgorithmCrc64nvme)
	checksumPrefix   = "x-amz-checksum-"
	fullObjectType   = string(types.ChecksumTypeFullObject)
	compositeType    = string(types.ChecksumTypeComposite)
)

// Twelve request and response types have one *string field per algorithm, such as ChecksumCRC32.
func getChecksumField(message any, algorithm string) reflect.Value {
	return reflect.ValueOf(message).Elem().FieldByName("Checksum" + algorithm)
}

// listChecksums returns the values of the checksum fields of *message.
func listChecksums(message any) (checksums []model.Checksum) {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		if value := aws.ToString(getChecksumField(message, string(algorithm)).Interface().(*string)); value != "" {
			checksums = append(checksums, model.Checksum{Algorithm: string(algorithm), Value: value})
		}
	}
	return checksums
}

// setChecksum sets the field of *message that belongs to the checksum's algorithm.
func setChecksum(message any, checksum model.Checksum) {
	if checksum.Value != "" {
		getChecksumField(message, checksum.Algorithm).Set(reflect.ValueOf(&checksum.Value))
	}
}

func getHashType(algorithm string) utils.HashType { return utils.HashType(strings.ToLower(algorithm)) }

// findDeclaredChecksum returns the algorithm that an upload names, if any. It has a value unless that is absent or
// in a trailer, which the library verifies.
func findDeclaredChecksum(
	ctx context.Context,
	input any,
	algorithm types.ChecksumAlgorithm,
	body io.Reader,
) model.Checksum {
	if checksums := listChecksums(input); len(checksums) > 0 {
		return checksums[0] // The library refuses several.
	}
	if trailer, hasTrailer := body.(middlewares.ChecksumReader); hasTrailer && trailer.Algorithm() != "" {
		return model.Checksum{Algorithm: strings.ToUpper(trailer.Algorithm())}
	}
	return cmp.Or(findQueryChecksum(ctx), model.Checksum{Algorithm: string(algorithm)})
}

// findQueryChecksum returns the first of listQueryChecksums, if any.
func findQueryChecksum(ctx context.Context) model.Checksum { return cmp.Or(listQueryChecksums(ctx)...) }

// listQueryChecksums returns the checksums in a presigned URL. It ignores the default checksum of an SDK that has
// presigned without the body: that of an empty body, as a CRC32 or beside x-amz-sdk-checksum-algorithm.
func listQueryChecksums(ctx context.Context) (checksums []model.Checksum) {
	for name, value := range getRequest(ctx).QueryArgs().All() {
		algorithm, isChecksum := strings.CutPrefix(strings.ToUpper(string(name)), strings.ToUpper(checksumPrefix))
		if !isChecksum || !slices.Contains(types.ChecksumAlgorithm("").Values(), types.ChecksumAlgorithm(algorithm)) {
			continue
		}
		mayBeDefault := algorithm == string(types.ChecksumAlgorithmCrc32) ||
			findQueryOption(getRequest(ctx), "x-amz-sdk-checksum-algorithm") != ""
		if empty, err := computeChecksum(http.NoBody, algorithm); err == nil && (empty.Value != string(value) || !mayBeDefault) {
			checksums = append(checksums, model.Checksum{Algorithm: algorithm, Value: string(value)})
		}
	}
	return checksums
}

func computeChecksum(body io.Reader, algorithm string) (model.Checksum, error) {
	hash, err := utils.NewHash(getHashType(algorithm))
	if err != nil {
		return model.Checksum{}, err
	}
	_, err = io.Copy(hash, body)
	return model.Checksum{Algorithm: algorithm, Type: fullObjectType, Value: utils.Base64SumString(hash.Sum(nil))}, err
}

// combineChecksums returns the checksum of a multipart object. It is zero if a part has no value for the algorithm,
// which only those of release 0.5.0 can lack.
func combineChecksums(algorithm, checksumType string, parts []model.Part) (model.Checksum, error) {
	parts = slices.Clone(parts)
	for partIndex, part := range parts {
		if part.DefaultChecksum != "" {
			parts[partIndex].Checksum = model.Checksum{Algorithm: defaultAlgorithm, Value: part.DefaultChecksum}
		}
		if parts[partIndex].Checksum.Algorithm != algorithm {
			return model.Checksum{}, nil
		}
	}
	combineValues := concatenateCRCs
	if checksumType == compositeType {
		combineValues = computeCompositeValue
	}
	value, err := combineValues(algorithm, parts)
	return model.Checksum{Algorithm: algorithm, Type: checksumType, Value: value}, err
}

func concatenateCRCs(algorithm string, parts []model.Part) (value string, err error) {
	value = parts[0].Checksum.Value
	for _, part := range parts[1:] {
		value, err = utils.AddCRCChecksum(
			types.ChecksumAlgorithm(algorithm),
			value,
			part.Checksum.Value,
			part.SizeBytes,
		)
		if err != nil {
			return "", err
		}
	}
	return value, nil
}

func computeCompositeValue(algorithm string, parts []model.Part) (string, error) {
	composite, err := utils.NewCompositeChecksumReader(getHashType(algorithm))
	if err != nil {
		return "", err
	}
	for _, part := range parts {
		if err := composite.Process(part.Checksum.Value); err != nil {
			return "", err
		}
	}
	return fmt.Sprintf("%s-%d", composite.Sum(), len(parts)), nil
}
