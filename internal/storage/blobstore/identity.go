package blobstore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
)

const (
	identityFileName = "IDENTITY"
	lockFileName     = "LOCK"
	formatVersion    = 1

	classFast     = "fast"
	classCapacity = "capacity"
)

// identity is the document that makes a directory a volume.
type identity struct {
	owner
	Secret []byte `json:"secret"`
}

type owner struct {
	FormatVersion int    `json:"format_version"`
	ClusterID     string `json:"cluster_id"`
	NodeName      string `json:"node_name"`
	Class         string `json:"class"`
}

// volumeSpec is the configuration of one volume.
type volumeSpec struct {
	directory
	owner
	monitor       *diskmonitor.Monitor // of directory.fileSystem
	limitBytes    int64                // 0: the size of the file system
	probe         *diskProbe
	residentLimit int
	isCopy        bool // Set by loadCodec, before the store rewrites the state file.
}

// listVolumeSpecs returns the fast volumes, then the capacity volumes.
func (options *Options) listVolumeSpecs() ([]volumeSpec, error) {
	fileSystem := options.FileSystem
	if fileSystem == nil {
		fileSystem = NewHostFileSystem()
	}
	var specs []volumeSpec
	for index, path := range slices.Concat(options.FastDirectories, options.CapacityDirectories) {
		monitor := &diskmonitor.Monitor{}
		spec := volumeSpec{
			monitor:   monitor,
			probe:     &diskProbe{page: newAlignedPage()},
			directory: directory{monitor.WrapFileSystem(fileSystem), filepath.Clean(path)},
			owner:     owner{formatVersion, options.ClusterID, options.NodeName, classCapacity},
		}
		if path == "" || slices.ContainsFunc(specs, func(other volumeSpec) bool { return other.path == spec.path }) {
			return nil, fmt.Errorf("%w: directory=%q is empty or listed twice", ErrInvalid, path)
		}
		classLimitBytes, classVolumeCount := options.CapacityLimitBytes, len(options.CapacityDirectories)
		if index < len(options.FastDirectories) {
			spec.Class, classLimitBytes, classVolumeCount = classFast, options.FastLimitBytes, len(options.FastDirectories)
		}
		spec.limitBytes = divideLimit(classLimitBytes, classVolumeCount)
		spec.residentLimit = cmp.Or(options.residentLimit, maxResidentEntryCount/classVolumeCount)
		specs = append(specs, spec)
	}
	if len(specs) == 0 || options.FastLimitBytes < 0 || options.CapacityLimitBytes < 0 {
		return nil, fmt.Errorf("%w: directoryCount=%d fastLimitBytes=%d capacityLimitBytes=%d",
			ErrInvalid, len(specs), options.FastLimitBytes, options.CapacityLimitBytes)
	}
	return specs, nil
}

// divideLimit rounds up, so that only zero becomes zero.
func divideLimit(limitBytes int64, directoryCount int) int64 {
	return limitBytes/int64(directoryCount) + min(1, limitBytes%int64(directoryCount))
}

// Format creates and formats the empty directories. It leaves formatted ones alone, and returns an
// error for each that holds other files.
func Format(options Options) (formattedCount int, err error) {
	specs, err := options.listVolumeSpecs()
	for _, spec := range specs {
		isFormatted, formatErr := spec.formatIfEmpty(options.AllowsAnyFileSystem)
		if formatErr != nil {
			err = errors.Join(err, fmt.Errorf("format volume: directory=%q: %w", spec.path, formatErr))
		} else if isFormatted {
			formattedCount++
		}
	}
	return formattedCount, err
}

func (spec *volumeSpec) formatIfEmpty(allowsAnyFileSystem bool) (isFormatted bool, err error) {
	if err := spec.createDurably(); err != nil {
		return false, err
	}
	names, err := spec.fileSystem.List(spec.path)
	if err != nil || slices.Contains(names, identityFileName) {
		return false, err
	}
	for _, name := range names {
		if name != "lost+found" && name != identityFileName+temporarySuffix {
			return false, fmt.Errorf("%w and not empty: it contains %q", ErrUnformatted, name)
		}
	}
	if err := checkFileSystemType(spec.path); err != nil && !allowsAnyFileSystem {
		return false, err
	}
	document := identity{owner: spec.owner, Secret: make([]byte, secretBytes)}
	_, _ = rand.Read(document.Secret) // crypto/rand.Read never fails.
	return true, spec.writeDocument(identityFileName, document)
}

// CountFormatted returns the number of directories that have an identity file, whoever owns it.
func CountFormatted(options Options) (int, error) {
	specs, err := options.listVolumeSpecs()
	formattedCount := 0
	for _, spec := range specs {
		if statErr := spec.checkExists(identityFileName); statErr == nil {
			formattedCount++
		} else if !errors.Is(statErr, fs.ErrNotExist) {
			err = errors.Join(err, statErr)
		}
	}
	return formattedCount, err
}

// loadCodec verifies the volume's identity, and finds out whether its files are copies.
func (spec *volumeSpec) loadCodec() (*codec, error) {
	var document identity
	switch err := spec.readDocument(identityFileName, &document); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, ErrUnformatted
	case err != nil:
		return nil, fmt.Errorf("read identity: %w", err)
	case document.owner != spec.owner || len(document.Secret) != secretBytes:
		return nil, fmt.Errorf("%w: actual=%+v expected=%+v", ErrForeign, document.owner, spec.owner)
	}
	spec.isCopy = spec.isDocumentCopied(stateFileName)
	return &codec{secret: [secretBytes]byte(document.Secret)}, nil
}
