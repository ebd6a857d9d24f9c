package diskstore

import "cmp"

// CheckWritable implements blobstore.Store.
func (store *DiskStore) CheckWritable() error {
	set, err := store.getVolumes()
	if err != nil {
		return err
	}
	for _, volume := range set.listHealthy() {
		if err = volume.checkWritable(); err == nil {
			return nil
		}
	}
	return cmp.Or(err, errNoVolume)
}
