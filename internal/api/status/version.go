package status

import (
	_ "embed"
	"runtime/debug"
	"strings"
)

// releaseVersion is in a file because deploy/release.sh reads it too. Go itself stamps no version into a build
// from a linked worktree or a source archive.
//
//go:embed VERSION
var releaseVersion string

// GetVersion adds the commit to the release, if the Go toolchain has stamped one into the binary.
func GetVersion() string {
	const commitLength = 12
	version := "v" + strings.TrimSpace(releaseVersion)
	buildInfo, hasBuildInfo := debug.ReadBuildInfo()
	if !hasBuildInfo {
		return version
	}
	for _, setting := range buildInfo.Settings {
		switch {
		case setting.Key == "vcs.revision":
			version += "+" + setting.Value[:min(commitLength, len(setting.Value))]
		case setting.Key == "vcs.modified" && setting.Value == "true":
			version += ".dirty"
		}
	}
	return version
}
