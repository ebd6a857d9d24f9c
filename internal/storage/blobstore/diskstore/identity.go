package diskstore

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/platform/diskqueue"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/logformat"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

const (
	formatVersion = 1 // Of the index.

	classFast     = "fast"
	classCapacity = "capacity"
)

// identity is the document that makes a directory a volume.
type identity struct {
	FormatVersion clustermap.FormatVersion `json:"format_version"` // See DiskStore.RaiseFormatVersion.
	owner
	Secret []byte `json:"secret"`
}

type owner struct {
	ClusterID string `json:"cluster_id"`
	NodeName  string `json:"node_name"`
	Class     string `json:"class"`
}

// volumeSpec is the configuration of one volume.
type volumeSpec struct {
	volumedir.Directory
	owner
	baseFileSystem vfs.FS
	wrapFileSystem func(vfs.FS) vfs.FS  // makes FileSystem from Route
	monitor        *diskmonitor.Monitor // of FileSystem
	diskQueue      *diskqueue.Scheduler
	limitBytes     int64 // 0: the size of the file system
	readProbe      *diskProbe
	writeProbe     *diskProbe
	residentLimit  int
	isCopy         bool // Set by open, before the store rewrites the state file.
	// raisedFormatVersion is the highest version that DiskStore.RaiseFormatVersion has found or stored.
	raisedFormatVersion clustermap.FormatVersion
}

// listVolumeSpecs returns the fast volumes, then the capacity volumes.
func (options *Options) listVolumeSpecs() ([]volumeSpec, error) {
	fileSystem := options.FileSystem
	if fileSystem == nil || fileSystem == vfs.Default {
		fileSystem = volumedir.HostFileSystem{FS: vfs.Default}
	}
	routeByPath := func(path string, use func(vfs.FS, string) error) error { return use(fileSystem, path) }
	var specs []volumeSpec
	for index, path := range slices.Concat(options.FastDirectories, options.CapacityDirectories) {
		monitor := &diskmonitor.Monitor{}
		wrapFileSystem := func(wrapped vfs.FS) vfs.FS {
			if options.WrapFileSystem != nil {
				wrapped = options.WrapFileSystem(wrapped)
			}
			return monitor.WrapFileSystem(wrapped)
		}
		spec := volumeSpec{
			baseFileSystem: fileSystem, wrapFileSystem: wrapFileSystem,
			monitor: monitor, diskQueue: diskqueue.NewScheduler(),
			readProbe: &diskProbe{page: newAlignedPage()}, writeProbe: &diskProbe{page: make([]byte, volumedir.PageBytes)},
			Directory: volumedir.Directory{FileSystem: wrapFileSystem(fileSystem), Path: filepath.Clean(path), Route: routeByPath},
			owner:     owner{options.ClusterID, options.NodeName, classCapacity},
		}
		if path == "" || slices.ContainsFunc(specs, func(other volumeSpec) bool { return other.Path == spec.Path }) {
			return nil, fmt.Errorf("%w: directory=%q is empty or listed twice", blobstore.ErrInvalid, path)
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
			blobstore.ErrInvalid, len(specs), options.FastLimitBytes, options.CapacityLimitBytes)
	}
	return specs, nil
}

// divideLimit rounds up, so that only zero becomes zero.
func divideLimit(limitBytes int64, directoryCount int) int64 {
	return limitBytes/int64(directoryCount) + min(1, limitBytes%int64(directoryCount))
}

// CheckDirectories returns ErrInvalid if two configured paths lead to one directory of the operating system, or Open
// would reject the directories or limits. It skips missing directories, and writes and locks nothing.
func CheckDirectories(options Options) error {
	specs, err := options.listVolumeSpecs()
	infos := make([]fs.FileInfo, len(specs))
	for index, spec := range specs {
		info, statErr := os.Stat(spec.Path)
		if statErr != nil {
			continue
		}
		if first := slices.IndexFunc(infos, func(other fs.FileInfo) bool { return os.SameFile(info, other) }); first >= 0 {
			return fmt.Errorf("%w: directory=%q and directory=%q are the same directory", blobstore.ErrInvalid, specs[first].Path, spec.Path)
		}
		infos[index] = info
	}
	return err
}

// Format creates and formats the empty directories. It leaves formatted ones alone, and returns an
// error for each that holds other files.
func Format(options Options) (formattedCount int, err error) {
	specs, err := options.listVolumeSpecs()
	for _, spec := range specs {
		isFormatted, formatErr := spec.formatIfEmpty(&options)
		if formatErr != nil {
			err = errors.Join(err, fmt.Errorf("format volume: directory=%q: %w", spec.Path, formatErr))
		} else if isFormatted {
			formattedCount++
		}
	}
	return formattedCount, err
}

func (spec *volumeSpec) formatIfEmpty(options *Options) (isFormatted bool, err error) {
	if err := spec.CreateDurably(); err != nil {
		return false, err
	}
	names, err := spec.FileSystem.List(spec.Path)
	if err != nil || slices.Contains(names, volumedir.IdentityFileName) {
		return false, err
	}
	for _, name := range names {
		if name != "lost+found" && name != volumedir.IdentityFileName+volumedir.TemporarySuffix {
			return false, fmt.Errorf("%w and not empty: it contains %q", blobstore.ErrUnformatted, name)
		}
	}
	if err := volumedir.CheckFileSystemType(spec.Path); err != nil && !options.AllowsAnyFileSystem {
		return false, err
	}
	document := identity{owner: spec.owner, Secret: make([]byte, logformat.SecretBytes)}
	document.FormatVersion = cmp.Or(options.FormatVersion, clustermap.NewestFormatVersion)
	_, _ = rand.Read(document.Secret) // crypto/rand.Read never fails.
	return true, spec.WriteDocument(volumedir.IdentityFileName, document)
}

// CountFormatted returns the number of directories that have an identity file, whoever owns it.
func CountFormatted(options Options) (int, error) {
	specs, err := options.listVolumeSpecs()
	formattedCount := 0
	for _, spec := range specs {
		if statErr := spec.CheckExists(volumedir.IdentityFileName); statErr == nil {
			formattedCount++
		} else if !errors.Is(statErr, fs.ErrNotExist) {
			err = errors.Join(err, statErr)
		}
	}
	return formattedCount, err
}

// CheckIdentities fails unless some directory is a volume of this node and cluster. It writes and locks nothing.
func CheckIdentities(options Options) error {
	specs, err := options.listVolumeSpecs()
	for _, spec := range specs {
		_, _, identityErr := spec.readCodec()
		if identityErr == nil {
			return nil
		}
		err = errors.Join(err, fmt.Errorf("directory=%q: %w", spec.Path, identityErr))
	}
	return err
}

// readCodec verifies the volume's identity, and also returns its format version.
func (spec *volumeSpec) readCodec() (*logformat.Codec, clustermap.FormatVersion, error) {
	document, _, err := readIdentity(spec.Directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, 0, blobstore.ErrUnformatted
	case err != nil:
		return nil, 0, fmt.Errorf("read identity: %w", err)
	case document.owner != spec.owner || len(document.Secret) != logformat.SecretBytes:
		return nil, 0, fmt.Errorf("%w: actual=%+v expected=%+v", blobstore.ErrForeign, document.owner, spec.owner)
	}
	return &logformat.Codec{Secret: [logformat.SecretBytes]byte(document.Secret)}, document.FormatVersion, nil
}
