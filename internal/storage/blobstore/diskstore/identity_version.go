package diskstore

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/diskmonitor"
	"github.com/coralreel/coralreel/internal/storage/blobstore"
	"github.com/coralreel/coralreel/internal/storage/blobstore/diskstore/volumedir"
)

// The identity file has the clustermap.FormatVersion that a release must support to open the volume. Every release
// checks it before it touches another file, so none can misread, and then repair, a format that it does not know.
//
// The file's birth time and mode have meanings, so a raise overwrites it in place. identityBackupName has a copy
// meanwhile, because a crash may tear that write, and no record is readable without the secret.
const identityBackupName = "IDENTITY.backup"

// RaiseFormatVersion durably keeps the releases that do not support version from opening the serving volumes. It does
// no I/O on a volume that already has it. Calls must not overlap.
func (store *DiskStore) RaiseFormatVersion(version clustermap.FormatVersion) error {
	set, err := store.getVolumes()
	if err != nil {
		return err
	}
	for _, volume := range set.listHealthy() {
		if volume.raisedFormatVersion >= version {
			continue
		}
		if raiseErr := volume.raiseIdentityUnlessStalled(version); raiseErr != nil {
			err = errors.Join(err, fmt.Errorf("raise formatVersion=%d: directory=%q: %w", version, volume.Path, raiseErr))
		} else {
			volume.raisedFormatVersion = version
			volume.storedFormatVersion.Store(max(volume.storedFormatVersion.Load(), uint32(version)))
		}
	}
	return err
}

// raiseIdentityUnlessStalled leaves the raise of a stalled volume to finish in the background.
func (volume *volume) raiseIdentityUnlessStalled(version clustermap.FormatVersion) error {
	var raiseErr error
	done := volume.identityWriter.Submit(func() {
		raiseErr = volume.runInterruptibly(func() error {
			err := raiseIdentity(volume.Directory, version)
			if volumedir.IsOutOfSpace(err) { // The backup needs one page, and a volume without free space accepts deletes only after the raise.
				volume.releaseBallast()
				err = cmp.Or(volume.RemoveFile(probeFileName), volume.SyncEntries(), raiseIdentity(volume.Directory, version))
			}
			return err
		})
	})
	if err := diskmonitor.WaitUnlessStalled(done, volume.checkWritable); err != nil {
		return err
	}
	return raiseErr
}

func raiseIdentity(directory volumedir.Directory, version clustermap.FormatVersion) error {
	document, line, err := readIdentity(directory)
	if err != nil {
		return err
	}
	isInterrupted := directory.CheckExists(identityBackupName) == nil
	if document.FormatVersion >= version && !isInterrupted {
		return nil
	}
	if err := directory.WriteDocument(identityBackupName, identityBackup{Line: line}); err != nil {
		return err
	}
	// Nothing else changes, so the new content covers all of the old one.
	const field = `"format_version":%d,`
	oldField := fmt.Appendf(nil, field, document.FormatVersion)
	line = bytes.Replace(line, oldField, fmt.Appendf(nil, field, max(version, document.FormatVersion)), 1)
	file, err := directory.OpenForUpdate(volumedir.IdentityFileName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(fmt.Appendf(nil, "%s\n%s", line, volumedir.FormatChecksumLine(line)), 0)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return directory.RemoveFile(identityBackupName)
}

// identityBackup is the document under identityBackupName.
type identityBackup struct {
	Line json.RawMessage `json:"identity"`
}

// readIdentity also returns the document's encoded form.
func readIdentity(directory volumedir.Directory) (document identity, line json.RawMessage, err error) {
	err = directory.ReadDocument(volumedir.IdentityFileName, &line)
	if errors.Is(err, blobstore.ErrCorrupt) {
		var backup identityBackup
		if directory.ReadDocument(identityBackupName, &backup) == nil {
			line, err = backup.Line, nil
		} else { // A concurrent raise may have ended between the two reads.
			err = directory.ReadDocument(volumedir.IdentityFileName, &line)
		}
	}
	if err == nil {
		err = json.Unmarshal(line, &document)
	}
	if err == nil {
		err = document.FormatVersion.Validate()
	}
	return document, line, err
}
