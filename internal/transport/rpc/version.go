package rpc

import (
	"fmt"
	"slices"

	"github.com/coralreel/coralreel/internal/core/clustermap"
)

// TLS negotiates, through ALPN, the highest clustermap.FormatVersion that both processes support. A process offers no
// version below that of its map, and ends the connections that have one when its map is raised. A release that cannot
// follow the cluster's formats therefore neither calls nor answers a process that uses them.

// getProtocolName returns the ALPN name of version. The name with the number 1 belongs to an obsolete frame format.
func getProtocolName(version clustermap.FormatVersion) string {
	return fmt.Sprintf("coralreel-rpc/%d", version+1)
}

// ListProtocolNames returns the ALPN names from clustermap.NewestFormatVersion down to minVersion, which is at least
// clustermap.MinFormatVersion.
func ListProtocolNames(minVersion clustermap.FormatVersion) (names []string) {
	for version := clustermap.NewestFormatVersion; version >= minVersion; version-- {
		names = append(names, getProtocolName(version))
	}
	return names
}

// ListObsoleteProtocolNames returns the names that only a process below clustermap.MinFormatVersion accepts. No transport offers them.
func ListObsoleteProtocolNames() (names []string) {
	for version := range clustermap.MinFormatVersion {
		names = append(names, getProtocolName(version))
	}
	return names
}

// parseProtocolName returns the version of the negotiated name. offeredNames is a result of ListProtocolNames.
func parseProtocolName(name string, offeredNames []string) (clustermap.FormatVersion, error) {
	index := slices.Index(offeredNames, name)
	if index < 0 {
		return 0, fmt.Errorf("%w: protocol=%q expectedProtocols=%q", errProtocol, name, offeredNames)
	}
	return clustermap.NewestFormatVersion - clustermap.FormatVersion(index), nil
}

// checkFormatVersion fails once the map's version exceeds the one that established has negotiated.
func (transport *Transport) checkFormatVersion(established *session) error {
	if established.formatVersion == clustermap.NewestFormatVersion {
		return nil
	}
	if required := transport.options.GetFormatVersion(); established.formatVersion < required {
		return fmt.Errorf("%w: the peer's release supports formatVersion=%d, and the cluster has formatVersion=%d",
			errProtocol, established.formatVersion, required)
	}
	return nil
}
