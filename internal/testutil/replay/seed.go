package replay

// The overlay replaces this file with _overlay/seed.go.

// IsEnabled reports whether the running executable was built with the overlay.
const IsEnabled = false

// SetSeed seeds the caller's synctest bubble. The runtime prints crashMessage if a goroutine of that bubble
// crashes the process. Without the overlay it does nothing.
func SetSeed(seed uint64, crashMessage string) {}
