package localstore

// SetValue is blobstore.Store.SetValue, with an error whose wire.Status names the disk's fault.
func (local *Store) SetValue(name string, value []byte) error {
	return translateError(local.Blobs.SetValue(name, value))
}
