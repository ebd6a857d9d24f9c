//go:build !race

package blobstore_test

const isRaceBuild = false
