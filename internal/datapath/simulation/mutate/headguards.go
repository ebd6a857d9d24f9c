package main

// listHeadGuards returns the guards of heads and of their backfill.
func listHeadGuards() []guard {
	const storePath = "internal/datapath/localstore/heads.go"
	return []guard{
		{
			"a holder verifies a head before it stores it", storePath,
			"|| head.VerifyPayload(fragment.ID, fragment.Head) != nil", "",
			"TestHolderStoresNoWrongHead",
		},
		{
			"a wrong head costs no fragment", storePath,
			"local.ReplaceTrailers([]videoid.ID{report.ID}, report.Fragment, [][]byte{nil})[0]",
			"local.Blobs.Discard(GetFragmentKey(report.ID, report.Fragment))",
			"TestWrongHeadIsReplacedAndCostsNoFragment",
		},
		{
			"a resolver verifies a head", "internal/datapath/fetch/head.go",
			"machine.startVerification(now)", "machine.finishFetch(now, nil)",
			"TestWrongHeadIsReplacedAndCostsNoFragment",
		},
		{
			"an encoder writes heads only from format version 4", "internal/datapath/replicate/encode.go",
			"AllowsFormat(clustermap.FormatVersion4) {\n\t\t\t\tstripe.KeepHeads", "AllowsFormat(0) {\n\t\t\t\tstripe.KeepHeads",
			"TestNoTrailerChangesBeforeUpgradeIsFinalized",
		},
		{
			"repair writes heads only from format version 4", "internal/datapath/replicate/heads.go",
			"!view.AllowsFormat(clustermap.FormatVersion4)", "false",
			"TestNoTrailerChangesBeforeUpgradeIsFinalized",
		},
		{
			"a start shard stays until its region has the head", "internal/datapath/repair/heads.go",
			"readyIDs = selectVideosWithLocalHeads(ctx, view, readyIDs)", "",
			"TestStartShardsStayUntilTheirRegionHasTheHead",
		},
	}
}
