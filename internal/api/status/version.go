package status

import "runtime/debug"

// unreportedVersion is the only release that can join a cluster and does not report its version.
const unreportedVersion = "v0.2.0"

// GetVersion returns the module version that the Go toolchain stamped into the binary.
func GetVersion() string {
	if buildInfo, isKnown := debug.ReadBuildInfo(); isKnown && buildInfo.Main.Version != "" {
		return buildInfo.Main.Version
	}
	return "unknown"
}
