package main

const resumableDirectory = "internal/api/resumable/"

func listResumableGuards() []guard {
	return []guard{
		{
			"resumable: the ID of an earlier process is never withdrawn", resumableDirectory + "completion.go",
			"if state.hasID() {\n\t\t\treturn upload.importVideo", "if false {\n\t\t\treturn upload.importVideo",
			"TestOldDiskKeepsTheRevealedID",
		},
		{
			"resumable: an offset withholds the last byte until the video is durable", resumableDirectory + "upload.go",
			"min(upload.position.Offset, state.SizeBytes-1)", "upload.position.Offset",
			"TestNodeCompletesWithoutItsClient",
		},
		{
			"resumable: a signed URL's key is remembered until it expires", resumableDirectory + "maintenance.go",
			"return getLater(upload.record.ExpiresAt, upload.record.KeyExpiresAt)", "return upload.record.ExpiresAt",
			"TestExpiryErasesBytesAndKeepsTheKeyOfAValidURL",
		},
	}
}
