//go:build !race

package diskstore_test

const isRaceBuild = false
