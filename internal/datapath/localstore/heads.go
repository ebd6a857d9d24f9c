package localstore

import "github.com/coralreel/coralreel/internal/core/head"

// GetHeadLayout returns the layout of the heads that this node writes and reads.
func (local *Store) GetHeadLayout() head.Layout { return *local.headLayout.Load() }
