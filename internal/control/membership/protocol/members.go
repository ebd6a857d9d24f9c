package protocol

// NodeAddresses is the complete new location of an existing node.
type NodeAddresses struct {
	Name            string `json:"name"`
	Machine         string `json:"machine"`
	Address         string `json:"address"`
	ExternalAddress string `json:"external_address,omitempty"`
	URL             string `json:"url"`
	AdminURL        string `json:"admin_url"`
}

// ControllerSpec describes a controller to add, or the new location of an existing one.
type ControllerSpec struct {
	Name            string `json:"name"`
	Region          string `json:"region"`
	Address         string `json:"address"`
	ExternalAddress string `json:"external_address,omitempty"`
	PeerURL         string `json:"peer_url"`
}

// MemberChange is the part of a ChangeRequest that changes where processes run. It moves no data.
// At most one field may be set, and none together with another change.
type MemberChange struct {
	SetAddresses     []NodeAddresses `json:"set_addresses,omitempty"`
	AddController    *ControllerSpec `json:"add_controller,omitempty"`
	MoveController   *ControllerSpec `json:"move_controller,omitempty"`
	RemoveController string          `json:"remove_controller,omitempty"`
}

// CountMemberChanges returns the number of fields that are set.
func (change MemberChange) CountMemberChanges() (fieldCount int) {
	for _, isSet := range []bool{
		len(change.SetAddresses) > 0, change.AddController != nil, change.MoveController != nil, change.RemoveController != "",
	} {
		if isSet {
			fieldCount++
		}
	}
	return fieldCount
}

// FieldChange is the effect of a plan on one field of a node or a controller.
type FieldChange struct {
	Name     string `json:"name"` // of the process
	Field    string `json:"field"`
	OldValue string `json:"old_value"` // empty for an added controller
	NewValue string `json:"new_value"` // empty for a removed controller
}
