package controller

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"

	"github.com/coralreel/coralreel/internal/control/membership/mapstore"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/fsutil"
)

// The data directory holds these entries and mapstore.FileName.
const (
	identityFileName  = "controller.json"
	lockFileName      = "controller.lock"
	etcdDirectoryName = "etcd"
)

// identity is the content of identityFileName.
type identity struct {
	// Format is the version that a release must support to start on the directory.
	Format    clustermap.FormatVersion `json:"format"`
	ClusterID string                   `json:"cluster_id"`
	Name      string                   `json:"name"`
	// HasMember is true if the etcd directory holds a log of Generation with which the controller may resume.
	HasMember  bool   `json:"has_member"`
	Generation uint64 `json:"generation"`
	// IsFounder is true from formatting for a new cluster until the first attempt to bootstrap etcd.
	IsFounder bool `json:"is_founder,omitempty"`
	// IsUnused is true from formatting with RunOptions.FormatEmpty until the first start of etcd.
	IsUnused bool `json:"is_unused,omitempty"`
	// LockBirthTime is that of the lock file when etcd last started, 0 if it is unknown, or replacedBirthTime.
	LockBirthTime int64 `json:"lock_birth_time,omitempty"`
}

// replacedBirthTime records RunOptions.Replace, by which an operator declares a copy that no birth time reveals.
const replacedBirthTime = -1

// dataDirectory is safe for concurrent use.
type dataDirectory struct {
	path string
	lock *fileutil.LockedFile // nil before format
	// lockBirthTime is that of the lock file, or 0 if it is unknown.
	lockBirthTime int64
	// isUnused is identity.IsUnused, for polls, which must not wait for mutex during a stalled write.
	isUnused atomic.Bool

	mutex    sync.Mutex
	identity identity
	// durableFormat is identity.Format as of the last successful write.
	durableFormat clustermap.FormatVersion
}

// openDataDirectory checks that path belongs to owner, or is empty and may be formatted. It writes nothing.
func openDataDirectory(path string, owner identity, options RunOptions) (*dataDirectory, error) {
	if options.Initialize && options.Replace {
		return nil, errors.New("--initialize and --replace exclude each other")
	}
	directory := &dataDirectory{path: path}
	data, err := os.ReadFile(filepath.Join(path, identityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		if !options.Initialize && !options.Replace && !options.FormatEmpty {
			return nil, fmt.Errorf("controller.data_directory=%q is not formatted: mount its disk, or pass --initialize for a new controller, "+
				"or --replace if the disk was lost; with --format-permit, issue a permit instead", path)
		}
		if fileutil.Exist(directory.getEtcdPath()) {
			return nil, fmt.Errorf("controller.data_directory=%q has no %s but is not empty: remove %q first", path, identityFileName, directory.getEtcdPath())
		}
		directory.identity = owner
		return directory, nil
	}
	if err == nil {
		err = json.Unmarshal(data, &directory.identity)
	}
	switch stored := directory.identity; {
	case err != nil:
		return nil, fmt.Errorf("read %s in controller.data_directory=%q (empty the directory and pass --replace if it is damaged): %w", identityFileName, path, err)
	case stored.Format.Validate() != nil:
		return nil, fmt.Errorf("controller.data_directory=%q: %w", path, stored.Format.Validate())
	case stored.ClusterID != owner.ClusterID || stored.Name != owner.Name:
		return nil, fmt.Errorf("controller.data_directory=%q belongs to name=%q of clusterID=%q, not to name=%q of clusterID=%q",
			path, stored.Name, stored.ClusterID, owner.Name, owner.ClusterID)
	case options.Initialize:
		return nil, fmt.Errorf("controller.data_directory=%q is already formatted: start without --initialize", path)
	case options.Replace:
		directory.identity.LockBirthTime = replacedBirthTime
	}
	return directory, nil
}

// format creates and locks the directory, and writes its identity.
func (d *dataDirectory) format() (err error) {
	if err := os.MkdirAll(d.path, 0o700); err != nil {
		return fmt.Errorf("create controller.data_directory: %w", err)
	}
	if d.lock, err = fileutil.TryLockFile(filepath.Join(d.path, lockFileName), os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return fmt.Errorf("lock controller.data_directory=%q: %w", d.path, err)
	}
	d.lockBirthTime, _, _ = fsutil.GetFileTimes(d.lock.Name()) // An error leaves it unknown.
	return d.updateIdentity(func(*identity) {})
}

func (d *dataDirectory) close() {
	if d.lock != nil {
		_ = d.lock.Close() // Its content has no meaning.
	}
}

func (d *dataDirectory) getEtcdPath() string { return filepath.Join(d.path, etcdDirectoryName) }

// takeFounderRole returns true at most once per directory, because a second bootstrap would discard votes.
func (d *dataDirectory) takeFounderRole() (isFounder bool, err error) {
	err = d.updateIdentity(func(stored *identity) { isFounder, stored.IsFounder = stored.IsFounder, false })
	return isFounder, err
}

// hasMember reports whether the directory holds a usable member of generation.
func (d *dataDirectory) hasMember(generation uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.identity.HasMember && d.identity.Generation == generation
}

// isCopy reports whether etcd last started in another directory, where its process may still run.
func (d *dataDirectory) isCopy() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.identity.LockBirthTime != 0 && d.identity.LockBirthTime != d.lockBirthTime
}

// recordMember declares that the etcd directory holds a member of generation.
func (d *dataDirectory) recordMember(generation uint64) error {
	return d.updateIdentity(func(stored *identity) {
		stored.HasMember = true
		stored.Generation = generation
		stored.IsUnused = false
		stored.LockBirthTime = d.lockBirthTime
	})
}

// invalidateMember prevents any later resumption from the etcd directory, but keeps its files.
func (d *dataDirectory) invalidateMember() error {
	return d.updateIdentity(func(stored *identity) { stored.HasMember = false })
}

// deleteMember removes the etcd directory.
func (d *dataDirectory) deleteMember() error {
	if err := d.invalidateMember(); err != nil {
		return err
	}
	return os.RemoveAll(d.getEtcdPath())
}

// raiseFormat implements mapstore.Options.RaiseDiskVersion.
func (d *dataDirectory) raiseFormat(version clustermap.FormatVersion) error {
	d.mutex.Lock()
	isRaised := d.durableFormat >= version
	d.mutex.Unlock()
	if isRaised {
		return nil
	}
	return d.updateIdentity(func(stored *identity) { stored.Format = max(stored.Format, version) })
}

func (d *dataDirectory) updateIdentity(update func(*identity)) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	update(&d.identity)
	d.isUnused.Store(d.identity.IsUnused)
	data, err := json.Marshal(d.identity)
	if err == nil {
		err = mapstore.WriteFile(d.path, identityFileName, data)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", identityFileName, err)
	}
	d.durableFormat = d.identity.Format
	return nil
}
