package etcdmember

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// RaiseSpaceAlarm does what a member with a quota does when its database reaches it.
func (m *Member) RaiseSpaceAlarm(ctx context.Context) error {
	_, err := m.server.Alarm(ctx, &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: uint64(m.server.MemberID()), Alarm: etcdserverpb.AlarmType_NOSPACE,
	})
	return err
}

// StopServer does what etcd does when its member is removed.
func (m *Member) StopServer() { m.server.HardStop() }
