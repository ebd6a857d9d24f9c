package etcdmember

import (
	"expvar"

	"go.etcd.io/raft/v3"
)

// GetMatchIndex returns the highest log index that the named member has acknowledged to this one as
// its leader, or 0 if that is unknown. etcd publishes it only as a variable of the process, which
// describes the member that the process started last.
func (m *Member) GetMatchIndex(name string) uint64 {
	status, _ := expvar.Get("raft.status").(expvar.Func).Value().(raft.Status)
	if status.ID != uint64(m.server.MemberID()) {
		return 0
	}
	for _, member := range m.server.Cluster().Members() {
		if member.Name == name {
			return status.Progress[uint64(member.ID)].Match
		}
	}
	return 0
}
