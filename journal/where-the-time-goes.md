# Where the main job's time goes

**Question.** With 75 tablets of half a core each and a depot of 40M rows, what does the slowest tablet wait for: its link, its own CPU, its disk or the depot?
One machine cannot say. The tablets' shares come to 38 cores and the depot needs 8. Eleven machines of 8 cores are the fewest that give the depot its own and each region's crew one.
