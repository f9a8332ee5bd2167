# BALLAST-1: a tablet hides open work that no depot has seen

**Found by** an independent model-run check of [ageing](../ageing.md).

**How it showed.** A tablet logged an open defect and stayed away for seven weeks. It then met a mate, and no depot. From then on no node showed the defect, although `unless` held. It was back once the tablet had reached a depot, so nothing was lost.

**Cause.** Only a full depot judges `unless`, and none had the row. The mate brought the cut-off, and a tablet that hears no depot hides such a period whatever it has written there (`net/src/fleet/leaving.rs`).

**Tests.** `--case BALLAST-1`.
