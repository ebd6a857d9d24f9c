package wire

import "github.com/coralreel/coralreel/internal/core/clustermap"

//go:generate go tool msgp -io=false -tests=false -o uploaddirectory_gen.go

//msgp:limit arrays:1048576
//msgp:replace clustermap.NodeIndex with:int32
//msgp:vartuple RegisterUploadsRequest

// The methods of the directory of waiting uploads.
const (
	RegisterUploads Method[RegisterUploadsRequest, Empty] = 72
	LocateUpload    Method[FindUploadRequest, NodeList]   = 73 // It returns the registered gateway, or no node.
)

// RegisterUploadsRequest names uploads that wait for the cluster on Gateway.
type RegisterUploadsRequest struct {
	Gateway   clustermap.NodeIndex
	KeyHashes []uint64 // The XXH64 of each FindUploadRequest.AttemptKey.
}
