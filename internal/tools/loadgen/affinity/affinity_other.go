//go:build !linux

package affinity

import (
	"errors"
	"fmt"
)

// GetCores fails on this system.
func GetCores(int) ([]int, error) {
	return nil, fmt.Errorf("pinning to cores needs Linux: %w", errors.ErrUnsupported)
}

// SetCores fails on this system.
func SetCores(processID int, _ []int) error {
	_, err := GetCores(processID)
	return err
}
