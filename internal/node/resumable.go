package node

import (
	"github.com/coralreel/coralreel/internal/api/gateway"
	"github.com/coralreel/coralreel/internal/api/resumable"
)

// startResumableUploads continues the uploads on this node's disks, and lets the other nodes reach them.
func (process *process) startResumableUploads() resumable.Router {
	dataPath, settings := process.dataPath.Load(), process.configuration.Upload
	return resumable.NewRouter(dataPath.Network, resumable.Start(resumable.Options{
		Cluster: dataPath, Disks: process.store, ChooseMediaType: gateway.ChooseMediaType,
		Lifetime: settings.ResumableLifetime, MaxBytes: settings.ResumableMaxBytes, MaxCount: settings.ResumableMaxCount,
		CallbackURL: settings.CallbackURL, GetCallbackKeys: process.credentials.GetCallbackKeys, CallbackTransport: resumable.NewCallbackTransport(),
		Logger: process.logger, Registerer: process.metrics,
	}))
}
