# Fewer passes per byte

**Question.** On an idle machine, what do the steered real-size mix, the steered small mix and an upload with its demotion cost, and where does that time go?
