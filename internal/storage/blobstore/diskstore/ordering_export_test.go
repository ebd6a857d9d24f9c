package diskstore

// RunOrderingSteps runs one step of ordering.go on each capacity volume. Maintenance must be stopped.
func (store *DiskStore) RunOrderingSteps() error {
	set := store.volumes.Load()
	for _, volume := range set.volumes[set.fastCount:] {
		if _, err := store.runOrderingStep(volume); err != nil {
			return err
		}
	}
	return nil
}
