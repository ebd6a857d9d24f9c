package fsutil

import (
	"errors"
	"syscall"
)

// RetryOnEINTR repeats call while a signal interrupts it. Package os does so itself, but packages unix and syscall, and Pebble, do not.
func RetryOnEINTR(call func() error) error {
	for {
		if err := call(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}
