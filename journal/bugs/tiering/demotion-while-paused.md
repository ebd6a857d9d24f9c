# `demote` and `import` ignored `pause-demotion`

An independent test of the operator's tools found that both committed stripes while demotion was paused. Only the scheduler read the flag.

A forced demotion now fails with `503`, and names `resume-demotion`. An import succeeds, and its videos stay hot until then, at six times their size.

Test: `TestForcedDemotionFailsWhilePaused`.
