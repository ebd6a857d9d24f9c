package mapstore

import (
	"context"

	"github.com/coralreel/coralreel/internal/control/membership/protocol"
	"github.com/coralreel/coralreel/internal/core/clustermap"
	"github.com/coralreel/coralreel/internal/platform/wait"
)

// GetState describes the installed map, and what this release supports.
func (s *Store) GetState() protocol.MapState {
	current := s.GetMap()
	return protocol.MapState{
		EpochMessage:        protocol.EpochMessage{Epoch: current.Epoch},
		FormatVersion:       current.FormatVersion,
		NewestFormatVersion: clustermap.NewestFormatVersion,
		ReservedGeneration:  s.GetReservedGeneration(),
	}
}

// PrepareUpgrade serves protocol.MethodPrepareUpgrade.
func (s *Store) PrepareUpgrade(request protocol.Preparation) (protocol.MapState, error) {
	if err := request.FormatVersion.Validate(); err != nil {
		return protocol.MapState{}, err
	}
	return s.GetState(), s.raiseDiskVersion(request.FormatVersion)
}

func (s *Store) raiseDiskVersion(version clustermap.FormatVersion) error {
	if s.options.RaiseDiskVersion == nil {
		return nil
	}
	s.diskVersionMutex.Lock()
	defer s.diskVersionMutex.Unlock()
	return s.options.RaiseDiskVersion(version)
}

// MaintainDiskVersion gives the map's version to the disks that were failed, absent or not yet formatted when the
// upgrade was prepared, until ctx ends.
func (s *Store) MaintainDiskVersion(ctx context.Context) {
	mapChanges := wait.NewTrigger()
	s.Subscribe(func(*clustermap.Map) { mapChanges.Fire() })
	for isActive := true; isActive; isActive = mapChanges.Wait(ctx, retryInterval) {
		if err := s.raiseDiskVersion(s.GetMap().FormatVersion); err != nil && ctx.Err() == nil {
			s.options.Logger.Warn("cannot record the cluster's format version on every disk", "error", err)
		}
	}
}
