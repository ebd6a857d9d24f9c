package endpointurl

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// The last label of a host name has a letter, which tells it from a mistyped IP address.
var hostPattern = regexp.MustCompile(`^([a-z0-9][\w-]{0,62}\.)*(\d[\w-]*)?[a-z][\w-]*\.?$`)

// IsReachableHost reports whether host can be the destination of a TCP connection.
func IsReachableHost(host string) bool {
	if address, err := netip.ParseAddr(host); err == nil {
		return address.IsGlobalUnicast() || address.IsLoopback() || address.IsLinkLocalUnicast()
	}
	return hostPattern.MatchString(strings.ToLower(host))
}

// ValidateAddress checks that address, the value of field, can be the destination of a TCP connection.
func ValidateAddress(field, address string) error {
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || !IsReachableHost(host) {
		return fmt.Errorf("%s %q: expected HOST:PORT, to which other machines can connect", field, address)
	}
	return nil
}
