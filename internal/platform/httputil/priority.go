package httputil

import "strings"

// PriorityField is that of RFC 9218. With BatchPriority, a read asks for spare capacity only.
const (
	PriorityField = "Priority"
	BatchPriority = "u=7"
)

// IsBatchPriority reports whether the last urgency in the value of PriorityField is 7. It allocates nothing.
func IsBatchPriority(value string) (isBatch bool) {
	for member := range strings.SplitSeq(value, ",") {
		member, _, _ = strings.Cut(strings.Trim(member, " \t"), ";")
		if strings.HasPrefix(member, "u=") {
			isBatch = member == BatchPriority
		}
	}
	return isBatch
}
